package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.client.ClusterStatus;
import io.arcstore.client.NodeReport;
import io.arcstore.model.Arc;
import io.arcstore.model.testing.ExpectedFailure;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.server.health.StatusSummary;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.environment.DiskImage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The replication factor grows from 1 to 3. Then n1 restarts on an old disk copy and n2 on an empty disk, while n3 is current. */
class ReplicationFactorRollbackTest extends Scenario {
    private static final ClusterConfig CONFIG = ClusterConfig.of(6, 1).withOptions(OPTIONS);

    ReplicationFactorRollbackTest() {
        super(CONFIG.withSettings(CONFIG.settings().withReplicationFactor(1)));
    }

    @Test
    void arcServesAfterRollbackToReplicationFactor3() {
        client.put(BILLING, OLD_VALUE).awaitValue();
        increaseReplicationFactor();
        writeAndReplaceDisks(cluster.getNode("n1").copyDisk());

        assertArcServesAllWrites();
    }

    @Test
    @ExpectedFailure("the error of the read")
    void arcServesAfterRollbackToReplicationFactor1() {
        rollBackToReplicationFactor1();
        addRepair(this::acceptLogLoss);

        assertArcServesAllWrites();
    }

    @Test
    void statusReportsLogLossAndOverrideKeepsAllWrites() {
        rollBackToReplicationFactor1();
        assertThat(fetchStatusSummary().arcsWithLogLoss()).containsExactly(ARC_ID);

        acceptLogLoss();

        assertArcServesAllWrites();
    }

    private void rollBackToReplicationFactor1() {
        client.put(BILLING, OLD_VALUE).awaitValue();
        DiskImage oldDisk = cluster.getNode("n1").copyDisk();
        increaseReplicationFactor();
        writeAndReplaceDisks(oldDisk);
    }

    private void increaseReplicationFactor() {
        operator.callController(new ControllerRequest.ChangeSettings(null, null, null, 3))
                .awaitValue();
        cluster.runFor(30 * SECOND);
        moveArc(Arc.CONTROLLER_ID, OTHER_NODES);
        moveArc(ARC_ID, OWNERS);
        cluster.awaitHealthy();
    }

    private void writeAndReplaceDisks(DiskImage oldDisk) {
        client.put(PROFILE, NEW_VALUE).awaitValue();
        cluster.runFor(3 * SECOND);
        cluster.getNode("n1").restoreDisk(oldDisk);
        cluster.getNode("n2").restoreDisk(DiskImage.EMPTY);
        cluster.getNode("n1").start();
        cluster.getNode("n2").start();
        cluster.runFor(60 * SECOND);
    }

    private void acceptLogLoss() {
        cluster.getNodeIds().forEach(nodeId -> callNode(nodeId, new Request.DeclareNodesLost(List.of(), true)));
    }

    private StatusSummary fetchStatusSummary() {
        List<NodeReport> reports = cluster.getNodeIds().stream()
                .map(nodeId -> new NodeReport(
                        cluster.getTopology().getMember(nodeId),
                        callNode(nodeId, new Request.GetNodeStatus()).requireType(Response.NodeStatus.class)))
                .toList();
        return StatusSummary.compute(new ClusterStatus(cluster.getTopology(), reports));
    }

    private void assertArcServesAllWrites() {
        client.setTimeout(30 * SECOND);
        assertThat(awaitErrorCode(client.get(PROFILE)))
                .as("the error of the read")
                .isNull();
        assertThat(client.awaitJson(BILLING)).isEqualTo(OLD_VALUE);
        assertThat(client.awaitJson(PROFILE)).isEqualTo(NEW_VALUE);
        assertThat(awaitErrorCode(client.put(ORDERS, NEW_VALUE))).isNull();
    }
}
