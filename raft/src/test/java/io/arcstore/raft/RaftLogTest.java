package io.arcstore.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RaftLogTest {
    private static final int ENTRY_BYTES = new Entry(1, 1, new byte[1000], null).getByteCount();
    private static final Membership MEMBERSHIP = Membership.createInitial(1, List.of("n1"));

    private final RaftLog log = new RaftLog();

    @Test
    void replayHoldsOnlyTheUnappliedCommandsAndTheRetainedOnes() {
        for (int previousIndex = 0; previousIndex < 100; previousIndex += 10) {
            replaySlice(previousIndex, 10, 1, 95);
            assertThat(LongStream.rangeClosed(1, log.getLastIndex())
                            .filter(index -> log.getEntry(index).command().length > 0))
                    .hasSize(previousIndex < 90 ? 3 : 8);
        }
        log.attachToState(95, 1, MEMBERSHIP);

        assertThat(log.getBaseIndex()).isEqualTo(92);
        assertThat(log.getSlice(92, Long.MAX_VALUE).entries())
                .hasSize(8)
                .allMatch(entry -> entry.command().length == 1000);
    }

    @Test
    void sliceThatAnInterruptedCheckpointRepeatedKeepsTheLaterEntries() {
        replaySlice(0, 100, 1, 95);
        replaySlice(20, 10, 1, 95);
        log.attachToState(95, 1, MEMBERSHIP);

        assertThat(log.getLastIndex()).isEqualTo(100);
    }

    @Test
    void conflictAmongDiscardedCommandsStillTruncatesTheLog() {
        replaySlice(0, 100, 1, 95);
        replaySlice(20, 10, 2, 95);
        log.attachToState(95, 2, MEMBERSHIP);

        assertThat(log.getBaseIndex()).isEqualTo(95);
        assertThat(log.getLastIndex()).isEqualTo(95);
    }

    private void replaySlice(long previousIndex, int entryCount, long term, long appliedIndex) {
        List<Entry> entries = Collections.nCopies(entryCount, new Entry(term, 1, new byte[1000], null));
        log.replay(new LogSlice(previousIndex, previousIndex == 0 ? 0 : 1, entries, 0, term));
        log.discardAppliedCommands(appliedIndex, 3L * ENTRY_BYTES);
    }
}
