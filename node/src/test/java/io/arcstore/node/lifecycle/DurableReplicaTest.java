package io.arcstore.node.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.raft.LogPosition;
import io.arcstore.raft.Membership;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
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
}
