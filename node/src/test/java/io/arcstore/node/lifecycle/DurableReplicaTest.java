package io.arcstore.node.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.node.wal.WalRecord;
import io.arcstore.raft.Entry;
import io.arcstore.raft.LogPosition;
import io.arcstore.raft.LogSlice;
import io.arcstore.raft.Membership;
import io.arcstore.raft.RaftLog;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DurableReplicaTest {
    @ParameterizedTest
    @CsvSource({"1, 1", "3, 0"})
    void entriesOfASingleVoterAreAppendedAsTheOnlyCopy(int voterCount, int expectedAppendCount) {
        ModelDisk disk = new ModelDisk(List.of(), Map.of(1L, new LogPosition(1, 1)), null);
        ModelProcess process = new ModelProcess(disk, new AtomicLong()::incrementAndGet);
        DurableReplica replica = process.openReplicas.get(1L);
        replica.getLog()
                .attachToState(
                        1,
                        1,
                        Membership.createInitial(1, List.of("n1", "n2", "n3").subList(0, voterCount)));

        replica.appendEntries(replica.getLog().getSlice(1, 0), () -> {});
        process.log.flush();

        assertThat(disk.getOnlyCopyAppendCount()).isEqualTo(expectedAppendCount);
    }

    /** The state machine that covered the gap was deleted for a snapshot, which a crash has interrupted. */
    @Test
    void replicaWithoutAStateKeepsTheEntriesAfterALogGap() {
        ModelDisk disk = new ModelDisk(List.of(), Map.of(1L, new LogPosition(1, 1)), null);
        ModelProcess process = new ModelProcess(disk, new AtomicLong()::incrementAndGet);
        for (long index = 1; index < 4; index++) {
            List<Entry> entries = List.of(new Entry(1, 0, new byte[0], null));
            process.log.append(new WalRecord.EntriesAppended(
                    process.openReplicas.get(1L).getId(), new LogSlice(index, 1, entries, index, 1)));
        }
        int gapIndex = (int) disk.getWrittenBytes() + 1;
        process.log.flush();
        List<byte[]> records = IntStream.range(0, (int) disk.getWrittenBytes())
                .mapToObj(index -> index == gapIndex ? null : disk.readRecord(index))
                .toList();

        ModelProcess restarted =
                new ModelProcess(new ModelDisk(records, Map.of(), null), new AtomicLong()::incrementAndGet);

        assertThat(restarted.lifecycle.listReplicas().getFirst().getLog())
                .returns(3L, RaftLog::getBaseIndex)
                .returns(4L, RaftLog::getLastIndex);
    }
}
