package io.arcstore.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RaftLogTest {
    private static final int ENTRY_BYTES = new Entry(1, 1, new byte[1000], null).getByteCount();
    private static final Membership MEMBERSHIP = Membership.createInitial(1, List.of("n1"));

    private final RaftLog log = new RaftLog();

    @Test
    void replayHoldsOnlyTheUnappliedCommandsAndTheRetainedOnes() {
        for (int previousIndex = 0; previousIndex < 100; previousIndex += 10) {
            replaySlice(previousIndex, 10, 1, 95);
            assertThat(log.getLastIndex() - log.getBaseIndex()).isEqualTo(previousIndex < 90 ? 3 : 8);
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
    void conflictBelowTheAppliedIndexStillTruncatesTheLog() {
        log.replay(createSlice(0, 100, 1, 20), 95);
        log.compactReplayed(95, 0);
        replaySlice(20, 10, 2, 95);
        log.attachToState(95, 2, MEMBERSHIP);

        assertThat(log.getBaseIndex()).isEqualTo(95);
        assertThat(log.getLastIndex()).isEqualTo(95);
    }

    @Test
    void unloadedCommandsAreReadFromTheSliceThatStoredThemLast() {
        List<LogSlice> disk = new ArrayList<>(List.of(createSlice(0, 40, 1, 0), createSlice(30, 5, 2, 0)));
        for (int address = 0; address < disk.size(); address++) {
            log.replay(disk.get(address), 0);
            log.unloadCommands(disk.get(address), address, stored -> disk.get((int) stored));
        }
        List<Entry> expected = new ArrayList<>(disk.get(0).entries().subList(0, 30));
        expected.addAll(disk.get(1).entries());

        assertThat(log.getUnloadedBytes(10)).isEqualTo(25L * ENTRY_BYTES);
        assertThat(log.findLastAffecting(1, 0, 100)).isEqualTo(35);
        assertThat(log.getSlice(0, Long.MAX_VALUE).entries()).isEqualTo(expected);
        log.loadCommands();
        disk.clear();
        assertThat(log.getUnloadedBytes(0)).isZero();
        assertThat(log.getSlice(0, Long.MAX_VALUE).entries()).isEqualTo(expected);
    }

    @Test
    void keysOfTheLastCompactedEntriesAreSearchedUntilAReset() {
        log.attachToState(0, 0, MEMBERSHIP);
        for (long key = 1; key <= 100; key++) {
            log.append(new Entry(1, key, new byte[1], null));
        }
        log.commitTo(100);
        log.compactTo(99);

        RecentKeys keys = log.copyRecentKeys(50, 1000);
        assertThat(keys.findAffectingBound(100, 80)).isEqualTo(100);
        assertThat(keys.findAffectingBound(90, 80)).isEqualTo(90);
        assertThat(keys.findAffectingBound(79, 80)).isEqualTo(80);
        assertThat(keys.findAffectingBound(5, 0)).isEqualTo(99 - 32);
        assertThat(keys.findAffectingBound(Entry.ALL_KEYS, 80)).isEqualTo(100);
        assertThat(log.copyRecentKeys(10, 1000).findAffectingBound(5, 0)).isEqualTo(90);
        assertThat(log.copyRecentKeys(10, 4).findAffectingBound(5, 0)).isEqualTo(96);
        assertThat(keys.isCopyOf(log)).isTrue();

        log.reset(200, 1);
        assertThat(keys.isCopyOf(log)).isFalse();
        assertThat(log.copyRecentKeys(50, 1000).findAffectingBound(5, 190)).isEqualTo(200);
    }

    private void replaySlice(long previousIndex, int entryCount, long term, long appliedIndex) {
        log.replay(createSlice(previousIndex, entryCount, term, previousIndex + entryCount), appliedIndex);
        log.compactReplayed(appliedIndex, 3L * ENTRY_BYTES);
    }

    private static LogSlice createSlice(long previousIndex, int entryCount, long term, long commitIndex) {
        List<Entry> entries = Stream.generate(() -> new Entry(term, 1, new byte[1000], null))
                .limit(entryCount)
                .toList();
        return new LogSlice(previousIndex, previousIndex == 0 ? 0 : 1, entries, commitIndex, term);
    }
}
