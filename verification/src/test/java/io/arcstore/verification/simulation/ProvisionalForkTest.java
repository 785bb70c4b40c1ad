package io.arcstore.verification.simulation;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.testing.ExpectedFailure;
import io.arcstore.protocol.Request;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.DiskImage;
import io.arcstore.verification.simulation.environment.Environment;
import io.arcstore.verification.simulation.environment.SimulatedNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Every running node starts on an old disk, without n9, an owner of the controller. Arc 1 then serves on n1 to n3, without a witness. */
public class ProvisionalForkTest {
    private static final String PROFILE = "users/1/profile";
    private static final List<String> OLD_OWNERS = List.of("n1", "n2", "n3");
    private static final List<String> RESTORED_NODES = List.of("n1", "n2", "n3", "n7", "n8");
    private static final List<String> NEW_OWNERS = List.of("n4", "n5", "n6");

    private final SimulatedCluster cluster =
            SimulatedCluster.start(Environment.create(1, null), ClusterConfig.of(9, 1));
    private final Map<String, DiskImage> oldDisks = new HashMap<>();

    @Test
    public void clientThatHasSeenALaterEpochStopsTheForkInsteadOfReadingIt() {
        copyDisks();
        cluster.getOperator().requestLeader(1, "n2").awaitValue();
        cluster.createClient().put(PROFILE, "\"new\"").awaitValue();
        SimulatedClient informed = cluster.createClient();
        informed.getProcess().getRouter().adoptTopology(cluster.getTopology());
        startFork();
        OLD_OWNERS.forEach(nodeId -> cluster.getNode(nodeId).kill());
        OLD_OWNERS.forEach(nodeId -> cluster.getNode(nodeId).start());

        assertThat(informed.get(PROFILE).awaitCompletion().findErrorCode())
                .as("the refusal for a client with a later epoch")
                .isEqualTo(ErrorCode.UNAVAILABLE);
        assertForkIsStopped();

        RESTORED_NODES.forEach(
                nodeId -> cluster.getOperator().callNode(nodeId, new Request.DeclareNodesLost(List.of("n9"))));
        assertThat(cluster.createClient().awaitJson(PROFILE)).isEqualTo("\"old\"");
    }

    @Test
    public void forkThatMeetsTheNewOwnersKeepsItsReplicasAndOverwritesNothing() {
        copyDisks();
        long epoch = cluster.getOperator().requestMove(1, NEW_OWNERS).awaitValue();
        cluster.waitUntil(
                "the arc has moved",
                () -> cluster.getTopology().getPlacement(1).arc().moveEpoch() >= epoch);
        cluster.createClient().put(PROFILE, "\"new\"").awaitValue();
        cluster.runFor(60 * SECOND);
        startFork();
        cluster.createClient().put(PROFILE, "\"fork\"").awaitValue();

        cluster.getNodes().forEach(SimulatedNode::start);
        cluster.runFor(30 * SECOND);
        OLD_OWNERS.forEach(nodeId -> cluster.getNode(nodeId).cutPower());
        cluster.getNodes().forEach(SimulatedNode::start);
        cluster.runFor(30 * SECOND);

        for (String nodeId : OLD_OWNERS) {
            assertThat(cluster.getInspector().findReplica(nodeId, 1))
                    .as("the replica of the fork on %s", nodeId)
                    .isNotNull();
            assertThat(Objects.requireNonNull(cluster.getNode(nodeId)
                                    .getProcess()
                                    .getStatus()
                                    .stalenessEvidence())
                            .stopsNode())
                    .isTrue();
        }
        OLD_OWNERS.forEach(nodeId -> cluster.getNode(nodeId).restoreDisk(DiskImage.EMPTY));
        cluster.getNodes().forEach(SimulatedNode::start);
        cluster.awaitHealthy();
        assertThat(cluster.createClient().awaitJson(PROFILE)).isEqualTo("\"new\"");
    }

    @Test
    @ExpectedFailure("the refusal of the stopped fork")
    public void validDiskStopsTheForkIfTheLaterEpochsHaveNotChangedItsArc() {
        copyDisks();
        cluster.getOperator().requestLeader(1, "n2").awaitValue();
        cluster.getOperator().requestLeader(1, "n3").awaitValue();
        cluster.createClient().put(PROFILE, "\"new\"").awaitValue();
        cluster.runFor(60 * SECOND);
        DiskImage validDisk = cluster.getNode("n1").copyDisk();
        startFork();

        cluster.getNode("n1").cutPower();
        cluster.getNode("n1").restoreDisk(validDisk);
        cluster.getNodes().forEach(SimulatedNode::start);
        cluster.runFor(30 * SECOND);

        assertForkIsStopped();
    }

    private void copyDisks() {
        cluster.createClient().put(PROFILE, "\"old\"").awaitValue();
        cluster.runFor(60 * SECOND);
        RESTORED_NODES.forEach(
                nodeId -> oldDisks.put(nodeId, cluster.getNode(nodeId).copyDisk()));
    }

    private void startFork() {
        cluster.getNodes().forEach(SimulatedNode::cutPower);
        oldDisks.forEach((nodeId, image) -> cluster.getNode(nodeId).restoreDisk(image));
        RESTORED_NODES.forEach(nodeId -> cluster.getNode(nodeId).start());
        cluster.runFor(15 * SECOND);
        assertThat(cluster.createClient().awaitJson(PROFILE)).isEqualTo("\"old\"");
    }

    private void assertForkIsStopped() {
        cluster.runFor(5 * SECOND);
        assertThat(cluster.createClient().get(PROFILE).awaitCompletion().findErrorCode())
                .as("the refusal of the stopped fork")
                .isEqualTo(ErrorCode.UNAVAILABLE);
    }
}
