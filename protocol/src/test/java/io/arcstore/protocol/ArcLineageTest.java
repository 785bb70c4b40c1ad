package io.arcstore.protocol;

import static io.arcstore.raft.RaftHost.RECOVERY_TERM_GAP;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A log is the list of the terms of its entries. */
class ArcLineageTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void noEntryOfTheOwnLogIsExcluded() {
        for (int round = 0; round < 200; round++) {
            List<Long> log = new ArrayList<>(List.of(1L));
            for (int count = 0; count < 20; count++) {
                appendTerms(log, random.nextBoolean(), 1);
            }

            for (int index = 0; index < log.size(); index++) {
                assertThat(isExcluded(log, log.get(index), index)).isFalse();
            }
        }
    }

    @Test
    void everyLostEntryIsExcludedAfterManyElections() {
        for (int round = 0; round < 200; round++) {
            List<Long> lost = new ArrayList<>(List.of(1L));
            appendTerms(lost, random.nextBoolean(), 5);
            List<Long> fork = new ArrayList<>(lost);
            int copiedCount = fork.size();
            lost.add(lost.get(lost.size() - 1));
            appendTerms(lost, random.nextBoolean(), 5);
            appendTerms(fork, true, 30);
            appendTerms(fork, true, 30);

            for (int index = copiedCount; index < lost.size(); index++) {
                assertThat(isExcluded(fork, lost.get(index), index)).isTrue();
            }
            assertThat(createLineage(fork).termStarts()).hasSize(ArcLineage.MAX_TERM_STARTS);
        }
    }

    @Test
    void acceptedLossVoidsOnlyEarlierPositions() {
        ArcLineage first = ArcLineage.EMPTY.withAcceptedLoss(1000);
        ArcLineage second = first.withAcceptedLoss(/* timeMillis= */ 5);

        assertThat(second.excludesPosition(new ArcPosition(1, 0, first.lossStamp(), 9, 9), 1, 1))
                .isFalse();
        assertThat(first.excludesPosition(new ArcPosition(1, 0, second.lossStamp(), 1, 1), 1, 1))
                .isTrue();
    }

    private void appendTerms(List<Long> log, boolean startsWithRecovery, int termCount) {
        for (int count = 0; count < termCount; count++) {
            long term = log.get(log.size() - 1)
                    + (count == 0 && startsWithRecovery
                            ? random.nextLong(RECOVERY_TERM_GAP, 2 * RECOVERY_TERM_GAP)
                            : 1);
            for (int remaining = random.nextInt(1, 6); remaining > 0; remaining--) {
                log.add(term);
            }
        }
    }

    private static boolean isExcluded(List<Long> log, long term, int index) {
        return createLineage(log)
                .excludesPosition(new ArcPosition(1, 0, 0, term, index), log.get(log.size() - 1), log.size() - 1L);
    }

    private static ArcLineage createLineage(List<Long> log) {
        ArcLineage lineage = ArcLineage.EMPTY;
        for (int index = 1; index < log.size(); index++) {
            if (!log.get(index).equals(log.get(index - 1))) {
                lineage = lineage.withTermStart(log.get(index - 1), log.get(index), index);
            }
        }
        return lineage;
    }
}
