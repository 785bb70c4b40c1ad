package io.arcstore.verification.simulation;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Arc;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.DiskImage;
import io.arcstore.verification.simulation.environment.Environment;
import io.arcstore.verification.simulation.environment.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Starts n1 of a grown cluster on a copy from between two boots of the single node. The other members keep running. */
class RestoredFirstDiskTest {
    private static final String PROFILE = "users/1/profile";
    private static final ClusterConfig CONFIG = ClusterConfig.of(1, 1);

    private final SimulatedCluster cluster = SimulatedCluster.initialize(
            Environment.create(1, null), CONFIG.withSettings(CONFIG.settings().withReplicationFactor(1)));

    @Test
    void onlyARebootDelaysTheStartOfASingleNode() {
        SimulatedNode node = cluster.getNode("n1");
        assertThat(measureStartNanos()).isLessThan(SECOND);

        node.kill();
        node.start();
        assertThat(measureStartNanos()).isLessThan(SECOND);

        node.cutPower();
        node.start();
        assertThat(measureStartNanos()).isBetween(5 * SECOND, 9 * SECOND);
    }

    @ParameterizedTest
    @CsvSource({"true,30", "true,31", "true,32", "false,30", "false,33", "false,36", "false,39"})
    void restoredNodeRejoinsWithoutAFork(boolean ownsArcs, int downtimeSeconds) {
        SimulatedNode firstNode = cluster.getNode("n1");
        cluster.createClient().put(PROFILE, "\"old\"").awaitValue();
        firstNode.cutPower();
        DiskImage oldDisk = firstNode.copyDisk();
        firstNode.start();
        cluster.awaitHealthy();
        for (int count = 0; count < 3; count++) {
            cluster.getOperator().addNode(cluster.startSpareNode().getId()).awaitValue();
        }
        cluster.getOperator()
                .callController(new ControllerRequest.ChangeSettings(null, null, null, 3))
                .awaitValue();
        cluster.runFor(30 * SECOND);
        List<String> ownerIds = List.of(ownsArcs ? "n1" : "n4", "n2", "n3");
        for (long arcId : List.of(Arc.CONTROLLER_ID, 1L)) {
            cluster.getOperator().requestMove(arcId, ownerIds).awaitValue();
            cluster.awaitHealthy();
        }
        cluster.createClient().put(PROFILE, "\"new\"").awaitValue();
        firstNode.cutPower();
        firstNode.restoreDisk(oldDisk);
        cluster.runFor(downtimeSeconds * SECOND);

        firstNode.start();
        cluster.runFor(30 * SECOND);

        assertThat(cluster.getNodes())
                .as("nodes that have stopped serving")
                .noneMatch(node ->
                        node.getProcess().getEndpoint().getHistoryGuard().isSuperseded());
        cluster.awaitHealthy();
        assertThat(cluster.createClient().awaitJson(PROFILE)).isEqualTo("\"new\"");
    }

    private long measureStartNanos() {
        long startNanos = cluster.getEnvironment().events().getNanos();
        cluster.awaitHealthy();
        return cluster.getEnvironment().events().getNanos() - startNanos;
    }
}
