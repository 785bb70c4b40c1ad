package io.arcstore.verification.simulation;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.History;
import io.arcstore.model.Topology;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.NodeReadiness;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.routing.Router;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.DiskImage;
import io.arcstore.verification.simulation.environment.Environment;
import io.arcstore.verification.simulation.environment.SimulatedNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rolls back every disk of an earlier controller (P8). The controller and arc 1 start on n1 to n3; n4 to n6 are members too. */
class ForkedHistoryTest {
    private static final String PROFILE = "users/1/profile";
    private static final List<String> OLD_NODES = List.of("n1", "n2", "n3");
    private static final List<String> NEW_NODES = List.of("n4", "n5", "n6");

    private final SimulatedCluster cluster =
            SimulatedCluster.start(Environment.create(1, null), ClusterConfig.of(6, 1));
    private final Map<String, DiskImage> oldDisks = new HashMap<>();

    @BeforeEach
    void copyDisks() {
        moveArc(Arc.CONTROLLER_ID, OLD_NODES);
        cluster.createClient().put(PROFILE, "\"old\"").awaitValue();
        cluster.runFor(SECOND);
        OLD_NODES.forEach(nodeId -> oldDisks.put(nodeId, cluster.getNode(nodeId).copyDisk()));
        moveArc(1, NEW_NODES);
        cluster.createClient().put(PROFILE, "\"new\"").awaitValue();
    }

    @Test
    void controllerContinuesFromTheTopologyThatTheOtherMembersRemember() {
        long epoch = cluster.getTopology().getEpoch();

        restoreOldDisks();
        cluster.awaitHealthy();
        moveArc(1, OLD_NODES);

        assertThat(cluster.getTopology().getCluster().recoveries().getLast().epoch())
                .isEqualTo(epoch + 1);
        assertThat(cluster.createClient().awaitJson(PROFILE)).isEqualTo("\"new\"");
    }

    @Test
    void epochThatAClientHasSeenPreventsTheRecovery() {
        moveArc(Arc.CONTROLLER_ID, NEW_NODES);
        SimulatedClient informed = cluster.createClient();
        informed.awaitJson(PROFILE);
        setNewNodesPaused(true);
        cutPowerOfOldNodes();

        restoreOldDisks();
        informed.get(PROFILE).awaitCompletion();
        cluster.runFor(30 * SECOND);

        assertThat(cluster.createClient().get(PROFILE).awaitCompletion().findErrorCode())
                .isEqualTo(ErrorCode.UNAVAILABLE);
        setNewNodesPaused(false);
        assertThat(informed.awaitJson(PROFILE)).isEqualTo("\"new\"");
        cluster.awaitHealthy();
    }

    @Test
    void reportOfALaterEpochSurvivesRebootsUntilAnOverride() {
        Request report = createReportOfHistoryAfterCopy();
        restoreOldDisks();
        sendFromOperator(report);

        assertUnavailableAfterRebootsOfOldNodes();

        SimulatedClient client = cluster.createClient();
        client.get(PROFILE).awaitCompletion();
        callEveryNode(client, new Request.DeclareNodesLost(List.of()));
        assertThat(client.awaitJson(PROFILE)).isEqualTo("\"old\"");
        cutPowerOfOldNodes();
        OLD_NODES.forEach(nodeId -> cluster.getNode(nodeId).start());
        cluster.runFor(30 * SECOND);
        assertThat(cluster.createClient().awaitJson(PROFILE)).isEqualTo("\"old\"");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void forkRemembersTheValidHistoryAfterReboots(boolean isReportedByClient) {
        Request report = createReportOfHistoryAfterCopy();
        restoreOldDisks();
        cluster.runFor(30 * SECOND);
        assertThat(cluster.createClient().awaitJson(PROFILE)).isEqualTo("\"old\"");
        if (isReportedByClient) {
            sendFromOperator(report);
        } else {
            setNewNodesPaused(false);
            cluster.runFor(30 * SECOND);
            setNewNodesPaused(true);
        }

        assertUnavailableAfterRebootsOfOldNodes();
    }

    @Test
    void reportToAMemberThatMissedTheRecoveryStopsTheFork() {
        moveArc(1, OLD_NODES);
        cluster.runFor(60 * SECOND);
        cluster.getNodes().forEach(node -> oldDisks.put(node.getId(), node.copyDisk()));
        moveArc(Arc.CONTROLLER_ID, NEW_NODES);
        Request report = new Request.ReportHistory(
                cluster.getTopology().getClusterId(), cluster.getTopology().getHistory());
        cluster.getNodes().forEach(SimulatedNode::cutPower);
        cluster.getNodes().forEach(node -> node.restoreDisk(oldDisks.get(node.getId())));
        SimulatedNode informed = cluster.getNode("n6");
        informed.start();
        sendFromOperator(report);
        informed.cutPower();
        OLD_NODES.forEach(nodeId -> cluster.getNode(nodeId).start());
        cluster.runFor(30 * SECOND);
        SimulatedClient forked = cluster.createClient();
        forked.awaitJson(PROFILE);

        informed.start();
        cluster.runFor(30 * SECOND);

        assertThat(forked.get(PROFILE).awaitCompletion().findErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void proofAgainstAForkSurvivesARebootBeforeTheControllerRecordsIt() {
        Topology topology = cluster.getTopology();
        History fork = new History(2, List.of(new History.Recovery(2, 1, 1, 1, false)));
        cutPowerOfOldNodes();
        cluster.getOperator()
                .callNode(
                        "n4", new Request.ReportHistory(topology.getClusterId(), fork, null, /* isSuperseded= */ true))
                .awaitValue()
                .requireType(Response.Done.class);
        cluster.getNodes().forEach(SimulatedNode::cutPower);
        cluster.getNodes().forEach(SimulatedNode::start);
        cluster.awaitHealthy();

        sendFromOperator(new Request.ReportHistory(topology.getClusterId(), fork));

        assertThat(cluster.createClient().awaitJson(PROFILE)).isEqualTo("\"new\"");
    }

    @Test
    void epochInTheWatermarkPreventsTheRecoveryAlsoAfterARestartAndAReboot() {
        moveArc(Arc.CONTROLLER_ID, NEW_NODES);
        setNewNodesPaused(true);
        restoreOldDisks();
        // The third disk has no evidence against it, as if its node had been down since the copy.
        cluster.getNode("n3").cutPower();
        cluster.getNode("n3").restoreDisk(oldDisks.get("n3"));

        for (Consumer<SimulatedNode> stop :
                List.<Consumer<SimulatedNode>>of(SimulatedNode::kill, SimulatedNode::cutPower, SimulatedNode::kill)) {
            OLD_NODES.forEach(nodeId -> cluster.getNode(nodeId).start());
            cluster.runFor(20 * SECOND);
            assertThat(cluster.createClient().get(PROFILE).awaitCompletion().findErrorCode())
                    .isEqualTo(ErrorCode.UNAVAILABLE);
            OLD_NODES.forEach(nodeId -> stop.accept(cluster.getNode(nodeId)));
        }

        OLD_NODES.forEach(nodeId -> cluster.getNode(nodeId).start());
        setNewNodesPaused(false);
        cluster.awaitHealthy();
        assertThat(cluster.createClient().awaitJson(PROFILE)).isEqualTo("\"new\"");
    }

    @Test
    void forkKeepsItsDocumentsAndStopsServingWhenItMeetsTheValidHistory() {
        removeNodes(cluster.createClient(), OLD_NODES);
        long validEpoch = cluster.getTopology().getEpoch();
        SimulatedClient informed = cluster.createClient();
        informed.awaitJson(PROFILE);
        setNewNodesPaused(true);
        cutPowerOfOldNodes();
        restoreOldDisks();
        SimulatedClient forked = cluster.createClient();
        forked.setTimeout(30 * SECOND);
        forked.put(PROFILE, "\"forked\"").awaitValue();
        Map<String, Topology> rivalsByNodeId = new TreeMap<>();
        cluster.getNodes()
                .forEach(node -> node.getProcess()
                        .getEndpoint()
                        .getHistoryGuard()
                        .setRivalListener(rival -> rivalsByNodeId.put(node.getId(), rival)));

        setNewNodesPaused(false);
        cluster.runFor(30 * SECOND);

        assertThat(rivalsByNodeId)
                .containsOnlyKeys(OLD_NODES)
                .allSatisfy((_, rival) -> assertThat(rival.getEpoch()).isGreaterThanOrEqualTo(validEpoch));
        OLD_NODES.forEach(nodeId -> cluster.getOperator().callNode(nodeId, new Request.DeclareNodesLost(List.of())));
        cluster.runFor(30 * SECOND);
        assertThat(rivalsByNodeId).as("the override is refused").containsOnlyKeys(OLD_NODES);
        assertThat(OLD_NODES).allMatch(nodeId -> cluster.getInspector().findReplica(nodeId, 1) != null);
        for (String nodeId : OLD_NODES) {
            assertThat(cluster.getNode(nodeId)
                            .getProcess()
                            .getEndpoint()
                            .getHistoryGuard()
                            .isSuperseded())
                    .isTrue();
        }
        assertThat(forked.awaitJson(PROFILE)).isEqualTo("\"new\"");
        assertThat(informed.awaitJson(PROFILE)).isEqualTo("\"new\"");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lateNodeOfAForkYieldsAfterTheOthersHaveLeft(boolean hasValidLeader) {
        removeNodes(cluster.createClient(), OLD_NODES);
        NEW_NODES.forEach(nodeId -> cluster.getNode(nodeId).kill());
        cutPowerOfOldNodes();
        restoreOldDisks();
        cluster.runFor(30 * SECOND);
        assertThat(cluster.createClient().awaitJson(PROFILE)).isEqualTo("\"old\"");
        cluster.getNode("n3").kill();
        (hasValidLeader ? NEW_NODES : List.of("n4"))
                .forEach(nodeId -> cluster.getNode(nodeId).start());
        cluster.runFor(30 * SECOND);
        for (String nodeId : List.of("n1", "n2")) {
            assertThat(isRivalProven(nodeId)).isTrue();
            cluster.getNode(nodeId).restoreDisk(DiskImage.EMPTY);
        }

        cluster.getNode("n3").start();
        cluster.runFor(30 * SECOND);
        // A removed node fetches the topology at an announcement, which the simulator does not send.
        cluster.getNode("n3")
                .getProcess()
                .getEndpoint()
                .adoptTopology(cluster.getInspector().findTopology("n4").getDeltaSince(0));

        assertThat(isRivalProven("n3")).isTrue();
    }

    @Test
    void forkOnFormerOwnersOfTheControllerStopsBothSidesUntilAnOperatorChoosesOne() {
        moveArc(Arc.CONTROLLER_ID, NEW_NODES);
        SimulatedClient informed = cluster.createClient();
        informed.awaitJson(PROFILE);
        setNewNodesPaused(true);
        cutPowerOfOldNodes();
        restoreOldDisks();
        cluster.runFor(30 * SECOND);
        assertThat(cluster.createClient().awaitJson(PROFILE)).isEqualTo("\"old\"");

        setNewNodesPaused(false);
        cluster.runFor(30 * SECOND);

        assertThat(cluster.getNodeIds()).noneMatch(this::isRivalProven);
        assertThat(informed.get(PROFILE).awaitCompletion().findErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
        OLD_NODES.forEach(nodeId -> cluster.getNode(nodeId).kill());
        cluster.runFor(30 * SECOND);
        callEveryNode(informed, new Request.DeclareNodesLost(List.of()));
        OLD_NODES.forEach(nodeId -> cluster.getNode(nodeId).start());
        cluster.runFor(30 * SECOND);
        assertThat(OLD_NODES).allMatch(this::isRivalProven);
        assertThat(informed.awaitJson(PROFILE)).isEqualTo("\"new\"");
    }

    @Test
    void forkOfAColdCopyStopsAtAClientsReportAlsoAfterItHasMovedItsController() {
        cluster.getNodes().forEach(SimulatedNode::cutPower);
        cluster.getNodes().forEach(node -> oldDisks.put(node.getId(), node.copyDisk()));
        cluster.getNodes().forEach(SimulatedNode::start);
        cluster.awaitHealthy();
        SimulatedClient informed = cluster.createClient();
        informed.put(PROFILE, "\"newest\"").awaitValue();
        informed.getProcess().getLoop().setPaused(true);
        cluster.getNodes().forEach(SimulatedNode::cutPower);
        cluster.getNodes().forEach(node -> node.restoreDisk(oldDisks.get(node.getId())));
        cluster.getNodes().forEach(SimulatedNode::start);
        cluster.runFor(30 * SECOND);
        SimulatedClient forked = cluster.createClient();
        assertThat(forked.awaitJson(PROFILE)).isEqualTo("\"new\"");
        removeNodes(forked, OLD_NODES);
        assertThat(cluster.getInspector()
                        .findTopology("n4")
                        .getPlacement(Arc.CONTROLLER_ID)
                        .arc()
                        .owners())
                .containsExactlyInAnyOrderElementsOf(NEW_NODES);

        informed.getProcess().getLoop().setPaused(false);
        informed.get(PROFILE).awaitCompletion();
        cluster.runFor(30 * SECOND);

        assertThat(forked.get(PROFILE).awaitCompletion().findErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void removedNodeWithAnEarlierOverrideStopsNoOtherNode() {
        List<String> survivorIds = List.of("n1", "n2", "n3", "n4", "n5");
        cluster.getNodes().forEach(node -> oldDisks.put(node.getId(), node.copyDisk()));
        callEveryNode(cluster.createClient(), new Request.DeclareNodesLost(List.of()));
        cluster.awaitHealthy();
        cluster.getNodes().forEach(SimulatedNode::cutPower);
        survivorIds.forEach(nodeId -> cluster.getNode(nodeId).restoreDisk(oldDisks.get(nodeId)));
        survivorIds.forEach(nodeId -> cluster.getNode(nodeId).start());
        cluster.runFor(10 * SECOND);
        SimulatedClient client = cluster.createClient();
        client.get(PROFILE).awaitCompletion();
        callEveryNode(client, new Request.DeclareNodesLost(List.of("n6")));
        client.awaitJson(PROFILE);
        removeNodes(client, List.of("n6"));

        cluster.getNode("n6").start();
        cluster.runFor(30 * SECOND);

        assertThat(client.awaitJson(PROFILE)).isEqualTo("\"new\"");
    }

    @Test
    void overrideIsFinalForAClientThatHasSeenAnOverrideUnderAFastClock() {
        History.Recovery recovery = new History.Recovery(2, 1, 1, TimeUnit.DAYS.toMillis(100 * 365), true);
        Request report = new Request.ReportHistory(
                cluster.getTopology().getClusterId(),
                new History(recovery.getFirstUnusedNumber() + 5, List.of(recovery)));
        SimulatedClient client = cluster.createClient();
        callEveryNode(client, report);
        callEveryNode(client, new Request.DeclareNodesLost(List.of()));

        callEveryNode(client, report);

        assertThat(client.awaitJson(PROFILE)).isEqualTo("\"new\"");
    }

    @Test
    void clientThatHasSeenARecoveryStopsAForkOfSnapshotsUntilAnOperatorChoosesIt() {
        List<Runnable> restorations = cluster.getNodes().stream()
                .map(SimulatedNode::killAndSnapshotMachine)
                .toList();
        cluster.getNodes().forEach(SimulatedNode::cutPower);
        cluster.getNodes().forEach(SimulatedNode::start);
        cluster.awaitHealthy();
        SimulatedClient informed = cluster.createClient();
        informed.put(PROFILE, "\"newest\"").awaitValue();
        History validHistory = cluster.getTopology().getHistory();
        informed.getProcess().getLoop().setPaused(true);
        cluster.getNodes().forEach(SimulatedNode::kill);
        restorations.forEach(Runnable::run);
        cluster.getNodes().forEach(SimulatedNode::start);
        cluster.runFor(10 * SECOND);
        SimulatedClient forked = cluster.createClient();
        forked.awaitJson(PROFILE);
        Router router = forked.getProcess().getRouter();
        router.callController(
                new ControllerRequest.ChangeMembers(new ControllerRequest.SetWeight("n6", 2), false),
                5 * SECOND,
                _ -> {});
        router.callController(
                new ControllerRequest.SplitRoot("sellers/1", new ControllerRequest.Stripes(2)), 5 * SECOND, _ -> {});
        cluster.runFor(10 * SECOND);
        assertThat(cluster.getInspector().findTopology("n1"))
                .matches(fork -> fork.getHistory().divergesFrom(validHistory));

        informed.getProcess().getLoop().setPaused(false);
        informed.get(PROFILE).awaitCompletion();
        cluster.runFor(30 * SECOND);

        for (SimulatedClient client : List.of(informed, forked)) {
            assertThat(client.get(PROFILE).awaitCompletion().findErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
        }
        callEveryNode(forked, new Request.DeclareNodesLost(List.of()));
        assertThat(informed.awaitJson(PROFILE)).isEqualTo("\"new\"");
    }

    @Test
    void clientThatHasSeenALaterEpochGetsNoAnswerFromAForkThatIgnoresItsReports() {
        moveArc(1, OLD_NODES);
        cluster.runFor(60 * SECOND);
        cluster.getNodes().forEach(node -> oldDisks.put(node.getId(), node.copyDisk()));
        moveArc(Arc.CONTROLLER_ID, NEW_NODES);
        SimulatedClient reader = cluster.createClient();
        SimulatedClient writer = cluster.createClient();
        writer.put(PROFILE, "\"newest\"").awaitValue();
        reader.awaitJson(PROFILE);

        cluster.getNetwork().holdMessages(envelope -> envelope.message() instanceof Request.ReportHistory);
        cluster.getNodes().forEach(SimulatedNode::cutPower);
        cluster.getNodes().forEach(node -> node.restoreDisk(oldDisks.get(node.getId())));
        cluster.getNodes().forEach(SimulatedNode::start);
        cluster.runFor(30 * SECOND);
        assertThat(cluster.createClient().awaitJson(PROFILE)).isEqualTo("\"new\"");
        // The first call finds its connection reset. The second connects again, without a request for the topology.
        for (SimulatedClient client : List.of(reader, writer, reader, writer)) {
            callEveryNode(client, new Request.GetNodeStatus());
        }

        assertThat(reader.get(PROFILE).awaitCompletion().findErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(writer.put(PROFILE, "\"forked\"").awaitCompletion().findErrorCode())
                .isIn(ErrorCode.UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN);
    }

    @Test
    void operatorOverridesAReportedHistoryWhateverItsTime() {
        History.Recovery recovery = new History.Recovery(1, 1, 1, Long.MAX_VALUE, true);
        SimulatedClient client = cluster.createClient();
        callEveryNode(
                client,
                new Request.ReportHistory(
                        cluster.getTopology().getClusterId(), new History(1, List.of(recovery)), null));
        assertThat(client.get(PROFILE).awaitCompletion().findErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);

        callEveryNode(client, new Request.DeclareNodesLost(List.of()));

        assertThat(client.awaitJson(PROFILE)).isEqualTo("\"new\"");
    }

    @Test
    void nodeIsNotReadyWhileHistoriesConflict() {
        History rival = new History(2, List.of(new History.Recovery(2, 1, 1, 1, true)));
        SimulatedClient client = cluster.createClient();
        assertThat(cluster.getNodeIds()).allMatch(this::isReady);

        callEveryNode(client, new Request.ReportHistory(cluster.getTopology().getClusterId(), rival));

        assertThat(cluster.getNodeIds()).noneMatch(this::isReady);
        callEveryNode(client, new Request.DeclareNodesLost(List.of()));
        cluster.awaitHealthy();
        assertThat(cluster.getNodeIds()).allMatch(this::isReady);
    }

    /** Continues the valid history on the new nodes, and then makes all nodes unreachable. */
    private Request createReportOfHistoryAfterCopy() {
        moveArc(Arc.CONTROLLER_ID, NEW_NODES);
        Topology valid = cluster.getTopology();
        setNewNodesPaused(true);
        cutPowerOfOldNodes();
        return new Request.ReportHistory(valid.getClusterId(), valid.getHistory());
    }

    private void assertUnavailableAfterRebootsOfOldNodes() {
        for (int count = 0; count < 2; count++) {
            cutPowerOfOldNodes();
            OLD_NODES.forEach(nodeId -> cluster.getNode(nodeId).start());
            cluster.runFor(30 * SECOND);
            assertThat(cluster.createClient().get(PROFILE).awaitCompletion().findErrorCode())
                    .isEqualTo(ErrorCode.UNAVAILABLE);
        }
    }

    private void sendFromOperator(Request request) {
        cluster.getNodeIds().forEach(nodeId -> cluster.getOperator().callNode(nodeId, request));
        cluster.runFor(2 * SECOND);
    }

    private boolean isReady(String nodeId) {
        Response.NodeStatus status = cluster.getOperator()
                .callNode(nodeId, new Request.GetNodeStatus())
                .awaitValue()
                .requireType(Response.NodeStatus.class);
        return NodeReadiness.compute(status, cluster.getTopology()).isReady();
    }

    private boolean isRivalProven(String nodeId) {
        return cluster.getNode(nodeId)
                .getProcess()
                .getEndpoint()
                .getHistoryGuard()
                .isRivalProven();
    }

    /** The client of {@code cluster.getOperator()} stays on the first history. */
    private void removeNodes(SimulatedClient client, List<String> nodeIds) {
        client.getProcess()
                .getRouter()
                .callController(
                        new ControllerRequest.ChangeMembers(new ControllerRequest.RemoveNodes(nodeIds), false),
                        5 * SECOND,
                        _ -> {});
        cluster.runFor(60 * SECOND);
        assertThat(cluster.getInspector().findTopology("n4").getCluster().removedNodeIds())
                .containsAll(nodeIds);
    }

    private void callEveryNode(SimulatedClient client, Request request) {
        cluster.getNodeIds()
                .forEach(nodeId -> client.getProcess().getRouter().callNode(nodeId, request, SECOND, _ -> {}));
        cluster.runFor(2 * SECOND);
    }

    /** Destroys the evidence in their watermarks. */
    private void cutPowerOfOldNodes() {
        OLD_NODES.forEach(nodeId -> cluster.getNode(nodeId).cutPower());
    }

    private void restoreOldDisks() {
        OLD_NODES.forEach(nodeId -> cluster.getNode(nodeId).restoreDisk(oldDisks.get(nodeId)));
        OLD_NODES.forEach(nodeId -> cluster.getNode(nodeId).start());
    }

    private void setNewNodesPaused(boolean isPaused) {
        NEW_NODES.forEach(nodeId -> cluster.getNode(nodeId).setPaused(isPaused));
    }

    private void moveArc(long arcId, List<String> targetOwners) {
        cluster.getOperator().requestMove(arcId, targetOwners).awaitValue();
        cluster.awaitHealthy();
    }
}
