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
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rolls back some or all of three nodes while the topology stays the same, so that no epoch shows it. */
class RolledBackDisksTest {
    private static final String PROFILE = "users/1/profile";

    private final SimulatedCluster cluster =
            SimulatedCluster.start(Environment.create(1, null), ClusterConfig.of(3, 1));

    @BeforeEach
    void writeOldValue() {
        cluster.awaitHealthy();
        putProfile("\"old\"");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void arcWhoseDisksAreAllBehindTheirWatermarksWaitsForAnOperator(boolean restartsAfterCopy) {
        Map<SimulatedNode, DiskImage> oldDisks = new HashMap<>();
        cluster.getNodes().forEach(node -> oldDisks.put(node, node.copyDisk()));
        if (restartsAfterCopy) {
            cluster.getNodes().forEach(SimulatedNode::kill);
            cluster.getNodes().forEach(SimulatedNode::start);
        }
        putProfile("\"new\"");

        cluster.getNodes().forEach(node -> node.restoreDisk(oldDisks.get(node)));
        startAndAssertUnavailable();
        cluster.getNodes().forEach(SimulatedNode::kill);
        startAndAssertUnavailable();
        cluster.getNodes().forEach(SimulatedNode::cutPower);
        startAndAssertUnavailable();

        cluster.getNodeIds()
                .forEach(nodeId -> cluster.getOperator().callNode(nodeId, new Request.DeclareNodesLost(List.of())));
        assertThat(cluster.createClient().awaitJson(PROFILE)).isEqualTo("\"old\"");
        putProfile("\"accepted\"");
        cluster.runFor(120 * SECOND);
        cluster.getNodes().forEach(SimulatedNode::cutPower);
        cluster.getNodes().forEach(SimulatedNode::start);
        assertThat(cluster.createClient().awaitJson(PROFILE)).isEqualTo("\"accepted\"");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void twoMachineSnapshotsYieldToTheNodeThatSawTheirLaterState(boolean rebootsAfterSnapshot) {
        List<SimulatedNode> restoredNodes = List.of(cluster.getNode("n1"), cluster.getNode("n2"));
        List<Runnable> restorations = restoredNodes.stream()
                .map(SimulatedNode::killAndSnapshotMachine)
                .toList();
        if (rebootsAfterSnapshot) {
            restoredNodes.forEach(SimulatedNode::cutPower);
        }
        restoredNodes.forEach(SimulatedNode::start);
        cluster.awaitHealthy();
        putProfile("\"new\"");
        cluster.getNode("n3").setPaused(true);
        restorations.forEach(Runnable::run);
        Set<String> accusedNodeIds = new TreeSet<>();
        for (SimulatedNode node : restoredNodes) {
            node.start();
            node.getProcess()
                    .getEndpoint()
                    .getRollbackDetector()
                    .setRollbackListener(_ -> accusedNodeIds.add(node.getId()));
        }
        putProfile("\"forked\"");

        cluster.getNode("n3").setPaused(false);
        cluster.runFor(5 * SECOND);

        assertThat(accusedNodeIds).containsExactly("n1", "n2");
        restoredNodes.forEach(node -> node.restoreDisk(DiskImage.EMPTY));
        restoredNodes.forEach(SimulatedNode::start);
        cluster.awaitHealthy();
        assertThat(cluster.createClient().awaitJson(PROFILE)).isEqualTo("\"new\"");
    }

    /** A start with another restart memory begins a lineage, as one after a reboot does. */
    @ParameterizedTest
    @CsvSource({"true, 0", "false, 0", "true, 90", "false, 90"})
    void witnessRemembersTheLaterStateAfterAPowerLoss(boolean usesOtherRestartMemory, int secondsForCheckpoints) {
        SimulatedNode restored = cluster.getNode("n1");
        SimulatedNode witness = cluster.getNode("n2");
        cluster.getNode("n3").kill();
        Runnable restoration = restored.killAndSnapshotMachine();
        if (usesOtherRestartMemory) {
            restored.cutPower();
        }
        restored.start();
        cluster.runFor((5 + secondsForCheckpoints) * SECOND);

        restoration.run();
        witness.cutPower();
        witness.start();
        restored.start();
        Set<String> witnessIds = new TreeSet<>();
        restored.getProcess().getEndpoint().getRollbackDetector().setRollbackListener(witnessIds::add);
        cluster.runFor(10 * SECOND);

        assertThat(witnessIds).containsExactly("n2");
    }

    @Test
    void snapshotsOfAllMachinesStopServingAtTheReportOfALaterEpoch() {
        List<Runnable> restorations = snapshotMachines();
        cluster.getOperator().awaitDrain(List.of("n1"));
        cluster.getOperator().awaitResume();
        putProfile("\"new\"");
        Request report = new Request.ReportHistory(
                cluster.getTopology().getClusterId(), cluster.getTopology().getHistory(), "signature");
        restoreMachines(restorations);

        cluster.getOperator().callNode("n1", new Request.GetNodeStatus()).awaitCompletion();
        cluster.getOperator().callNode("n1", report).awaitCompletion();
        startAndAssertUnavailable();

        SimulatedClient operator = cluster.createClient();
        cluster.getNodeIds()
                .forEach(nodeId -> operator.getProcess()
                        .getRouter()
                        .callNode(nodeId, new Request.DeclareNodesLost(List.of()), SECOND, _ -> {}));
        cluster.runFor(5 * SECOND);
        assertThat(operator.awaitJson(PROFILE)).isEqualTo("\"old\"");
    }

    @Test
    void overrideRaisesTheVersionsOfAnArcThatHasALeader() {
        List<Runnable> restorations = snapshotMachines();
        long lostVersion = putProfile("\"new\"");
        restoreMachines(restorations);

        cluster.getNodeIds()
                .forEach(nodeId -> cluster.getOperator().callNode(nodeId, new Request.DeclareNodesLost(List.of())));
        cluster.runFor(5 * SECOND);

        assertThat(putProfile("\"accepted\""))
                .as("the version after the override")
                .isGreaterThan(lostVersion);
    }

    @Test
    @ExpectedFailure("a read from the past")
    void snapshotsOfAllMachinesServeNoOldDocumentWithoutAWitness() {
        List<Runnable> restorations = snapshotMachines();
        putProfile("\"new\"");
        restoreMachines(restorations);

        startAndAssertUnavailable();
    }

    @Test
    @ExpectedFailure("a read from the past")
    void oldDisksServeNoOldDocumentAfterARebootWithoutAnyEvidence() {
        List<Runnable> restorations = snapshotMachines();
        putProfile("\"new\"");
        restorations.forEach(Runnable::run);
        cluster.getNodes().forEach(SimulatedNode::cutPower);

        startAndAssertUnavailable();
    }

    @Test
    @ExpectedFailure("a read from the past")
    void oneMachineSnapshotAndAnOwnerThatWasDownServeNoOldDocument() {
        restoreOneMachineWhileItsWitnessIsPaused();

        startAndAssertUnavailable();
    }

    /** Only n3 keeps the write of "new", because n1 is down during it and n2 is restored. */
    private void restoreOneMachineWhileItsWitnessIsPaused() {
        cluster.getNode("n1").kill();
        Runnable restoration = cluster.getNode("n2").killAndSnapshotMachine();
        cluster.getNode("n2").start();
        putProfile("\"new\"");
        cluster.getNode("n3").setPaused(true);
        restoration.run();
        cluster.getNode("n1").start();
        cluster.getNode("n2").start();
    }

    private List<Runnable> snapshotMachines() {
        List<Runnable> restorations = cluster.getNodes().stream()
                .map(SimulatedNode::killAndSnapshotMachine)
                .toList();
        cluster.getNodes().forEach(SimulatedNode::start);
        cluster.awaitHealthy();
        return restorations;
    }

    private void restoreMachines(List<Runnable> restorations) {
        restorations.forEach(Runnable::run);
        cluster.getNodes().forEach(SimulatedNode::start);
        cluster.runFor(5 * SECOND);
    }

    private long putProfile(String json) {
        SimulatedClient client = cluster.createClient();
        client.setTimeout(30 * SECOND);
        long version = client.put(PROFILE, json).awaitValue();
        cluster.runFor(SECOND);
        return version;
    }

    private void startAndAssertUnavailable() {
        cluster.getNodes().forEach(SimulatedNode::start);
        cluster.runFor(20 * SECOND);
        assertThat(cluster.createClient().get(PROFILE).awaitCompletion().findErrorCode())
                .as("a read from the past")
                .isEqualTo(ErrorCode.UNAVAILABLE);
    }
}
