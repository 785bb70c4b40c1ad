package io.arcstore.verification.simulation;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.Environment;
import org.junit.jupiter.api.Test;

/** Compares the busiest node, the controller's included, of two clusters with one arc per node. */
class ClusterSizeTest {
    private record Load(long messageCount, int peerCount) {}

    private record Loads(Load idle, Load drainAndResume) {}

    @Test
    void messagesAndPeersOfTheBusiestNodeDoNotGrowWithTheCluster() {
        Loads small = measureLoads(100);
        Loads large = measureLoads(500);

        assertBounded(small.idle(), large.idle());
        assertBounded(small.drainAndResume(), large.drainAndResume());
    }

    /** The relays of the small cluster do not yet send at their highest rate. */
    private static void assertBounded(Load small, Load large) {
        assertThat(large.peerCount()).isPositive().isLessThanOrEqualTo(small.peerCount());
        assertThat(large.messageCount()).isLessThan(small.messageCount() * 3 / 2);
    }

    private static Loads measureLoads(int nodeCount) {
        SimulatedCluster cluster =
                SimulatedCluster.start(Environment.create(1, null), ClusterConfig.of(nodeCount, nodeCount));
        cluster.runFor(15 * SECOND);
        return new Loads(measureLoad(cluster, () -> cluster.runFor(6 * SECOND)), measureLoad(cluster, () -> {
            long endNanos = cluster.getEnvironment().events().getNanos() + 2 * SECOND;
            cluster.getOperator().awaitDrain(cluster.getNodeIds());
            cluster.getOperator().awaitResume();
            long remainingNanos = endNanos - cluster.getEnvironment().events().getNanos();
            assertThat(remainingNanos).isPositive();
            cluster.runFor(remainingNanos);
        }));
    }

    private static Load measureLoad(SimulatedCluster cluster, Runnable phase) {
        PeerTraffic traffic = new PeerTraffic();
        cluster.getNetwork().addObserver(traffic::countMessage);
        phase.run();
        return new Load(traffic.summarizeMessageCounts().getMax(), traffic.getMaxPeerCount());
    }
}
