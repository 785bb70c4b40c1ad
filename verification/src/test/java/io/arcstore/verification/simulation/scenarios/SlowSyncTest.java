package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.Reply;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlowSyncTest extends Scenario {
    private static final int WRITER_COUNT = 8;

    SlowSyncTest() {
        super(ClusterConfig.of(3, 1));
    }

    /** An append waits for up to three syncs of the real log, so 2,100 ms stand for syncs of 700 ms. */
    @ParameterizedTest
    @CsvSource({"n1 n2 n3, 2100", "n1 n2, 2100", "n1 n2 n3, 5000"})
    void slowMajorityServesWithoutElections(String slowIds, long appendMillis) {
        client.setTimeout(20 * SECOND);
        delayAppends(List.of(slowIds.split(" ")), appendMillis);
        writeConcurrently(2);
        long term = getTerm();

        writeConcurrently(10);

        assertThat(getTerm()).isEqualTo(term);
        assertThat(client.awaitJson(PROFILE + 0)).isEqualTo(createValue(9));
    }

    @Test
    void slowOwnerCompletesTheMajorityBesideADeadOne() {
        client.setTimeout(20 * SECOND);
        cluster.getNode("n3").kill();
        delayAppends(List.of("n2"), 5000);
        writeConcurrently(2);
        long term = getTerm();

        writeConcurrently(5);

        assertThat(getTerm()).isEqualTo(term);
    }

    @Test
    void recurringSlowSyncMarksTheDiskAsStalledOnlyOnce() {
        assertThat(isStalledByHang("n2", 1500 * MILLISECOND)).isTrue();

        assertThat(isStalledByHang("n2", 1500 * MILLISECOND)).isFalse();
    }

    @Test
    void hungDiskIsStalledWithinFiveSecondsAlsoAfterSlowSyncs() {
        isStalledByHang("n1", 20 * SECOND);
        cluster.awaitHealthy();

        assertThat(isStalledByHang("n1", 4500 * MILLISECOND)).isTrue();
    }

    @Test
    void fastSyncsRestoreTheShortStallTimeout() {
        isStalledByHang("n2", 1500 * MILLISECOND);
        for (int round = 0; round < 15; round++) {
            writeConcurrently(1);
            cluster.runFor(10 * SECOND);
        }

        assertThat(isStalledByHang("n2", 1500 * MILLISECOND)).isTrue();
    }

    private boolean isStalledByHang(String nodeId, long durationNanos) {
        getDisk(nodeId).setLogHung(true);
        writeConcurrently(1);
        cluster.runFor(durationNanos);
        boolean isStalled = cluster.getNode(nodeId).getProcess().getStatus().isDiskStalled();
        getDisk(nodeId).setLogHung(false);
        cluster.runFor(SECOND);
        return isStalled;
    }

    private void delayAppends(List<String> nodeIds, long millis) {
        for (String nodeId : nodeIds) {
            enableUntilHealed(isSlow -> getDisk(nodeId).setAddedLatency(isSlow ? millis * MILLISECOND : 0));
        }
    }

    private void writeConcurrently(int roundCount) {
        for (int round = 0; round < roundCount; round++) {
            String value = createValue(round);
            IntStream.range(0, WRITER_COUNT)
                    .mapToObj(writer -> client.put(PROFILE + writer, value))
                    .toList()
                    .forEach(Reply::awaitValue);
        }
    }

    private long getTerm() {
        return inspector.findReplica("n1", ARC_ID).getRaft().getTerm();
    }
}
