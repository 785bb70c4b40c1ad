package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.controller.MemberTree;
import io.arcstore.model.Arc;
import io.arcstore.model.Placement;
import io.arcstore.node.port.NodeOptions;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.environment.MessageHold;
import io.arcstore.verification.simulation.environment.MessageHold.Envelope;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Faults of the relays in a binary tree of 20 members, which is as deep as that of 1,000. Durations are simulated time. */
class RelayFaultTest extends Scenario {
    private static final int FAN_OUT = 2;

    private final MemberTree tree =
            new MemberTree(cluster.getTopology().getCluster().members(), FAN_OUT);
    private final List<String> controllerIds =
            cluster.getTopology().getPlacement(Arc.CONTROLLER_ID).arc().owners();
    private final String leafId =
            cluster.getTopology().getCluster().members().getLast().id();
    /** The parent of the leaf first. */
    private final List<String> relayIds = tree.listAncestors(leafId);

    private final String topId = relayIds.getLast();

    enum Fault {
        PAUSE,
        ISOLATION,
        KILL
    }

    RelayFaultTest() {
        super(ClusterConfig.of(20, 20)
                .withOptions(new NodeOptions(
                        1 << 20, 2048, 1 << 16, 1 << 16, MAX_DEDUPLICATION_ENTRIES, DEMOTION_NANOS, FAN_OUT)));
    }

    @ParameterizedTest
    @EnumSource
    void drainAndRefusedResumeNameOnlyTheFailedRelay(Fault fault) {
        Set<String> calledIds = recordCalls(Request.GetNodeStatus.class, Envelope::receiverId);
        injectFault(fault, topId);
        long startNanos = getNanos();

        operator.awaitDrain(cluster.getNodeIds());
        Response report = operator.callController(
                        new ControllerRequest.CheckDrain(cluster.getTopology().getEpoch()))
                .awaitValue();

        assertThat(getNanos() - startNanos).isLessThan(5 * SECOND);
        assertThat(report.requireType(ControllerResponse.DrainReport.class).laggingNodeIds())
                .containsExactly(topId);
        assertThat(awaitBlockers(operator.requestResume())).containsExactly(topId);
        assertThat(calledIds).containsExactly(topId);
        healAndResume();
    }

    @ParameterizedTest
    @EnumSource
    void refusedResumeNamesOnlyTheRelaysWhenAllAncestorsOfANodeHaveJustFailed(Fault fault) {
        operator.awaitDrain(List.of(leafId));
        relayIds.forEach(relayId -> injectFault(fault, relayId));

        assertThat(awaitBlockers(operator.requestResume())).hasSize(3).hasSameElementsAs(relayIds);
        healAndResume();
    }

    @Test
    void resumeSucceedsWhileARelayIsCutOffFromAllButTheController() {
        operator.awaitDrain(List.of(leafId));
        List<String> otherIds = new ArrayList<>(cluster.getNodeIds());
        otherIds.removeAll(controllerIds);
        partitionHosts(List.of(topId), otherIds);

        assertThat(operator.requestResume().awaitValue()).isInstanceOf(ControllerResponse.FenceProgress.class);
        assertThat(cluster.getTopology().getCluster().isDraining()).isFalse();
    }

    @Test
    void drainAndResumeSucceedWhileARelayAnswersButHasNoTimers() {
        enableUntilHealed(getLoop(topId)::setClockFrozen);
        long startNanos = getNanos();

        operator.awaitDrain(List.of(relayIds.getFirst()));

        assertThat(getNanos() - startNanos).isLessThan(5 * SECOND);
        operator.awaitResume();
    }

    @Test
    void epochIsPushedToEveryNodeThatCannotFetchIt() {
        holdMessages(envelope -> envelope.carries(PeerMessage.TopologyQuery.class));

        rebuildWithoutDelay();
        cluster.runFor(SECOND / 10);

        assertThat(cluster.getNodeIds())
                .map(nodeId ->
                        Objects.requireNonNull(inspector.findTopology(nodeId)).getEpoch())
                .containsOnly(cluster.getTopology().getEpoch());
    }

    @Test
    void delayedAnswerToAnEarlierPollDoesNotPassAResume() {
        operator.awaitDrain(List.of(leafId));
        MessageHold hold = holdMessages(
                envelope -> envelope.senderId().equals(leafId) && envelope.carries(PeerMessage.StatusBatch.class));
        operator.callController(
                        new ControllerRequest.CheckDrain(cluster.getTopology().getEpoch()))
                .awaitValue();
        assertThat(hold.getHeldMessages()).isNotEmpty();
        injectFault(Fault.PAUSE, leafId);

        Reply<Response> resume = operator.requestResume();
        cluster.runFor(SECOND / 4);
        hold.release();

        assertThat(awaitBlockers(resume)).containsExactly(leafId);
        healAndResume();
    }

    @ParameterizedTest
    @EnumSource
    void descendantsOfAFailedRelayAreNotRebuiltAndReturnToIt(Fault fault) {
        rebuildWithoutDelay();
        List<Placement> before = List.copyOf(cluster.getTopology().getPlacements());
        injectFault(fault, topId);
        cluster.runFor(30 * SECOND);
        assertThat(findFormerOwners(before)).containsExactly(topId);

        healCluster();
        cluster.runFor(5 * SECOND);
        Set<String> senderIds = recordCalls(ControllerRequest.SubmitReports.class, Envelope::senderId);
        cluster.runFor(5 * SECOND);
        assertThat(senderIds).contains(topId).doesNotContainAnyElementsOf(tree.listChildren(topId));
    }

    @Test
    void descendantsOfARelayThatIsCutOffFromOnlyTheControllerAreNotRebuilt() {
        rebuildWithoutDelay();
        List<Placement> before = List.copyOf(cluster.getTopology().getPlacements());
        partitionHosts(List.of(topId), controllerIds);
        cluster.runFor(30 * SECOND);

        assertThat(findFormerOwners(before)).containsExactly(topId);
    }

    @Test
    void onlyTheTopTwoLevelsCallAControllerWithoutAQuorum() {
        Set<String> senderIds = recordCalls(ControllerRequest.SubmitReports.class, Envelope::senderId);
        controllerIds.subList(0, 2).forEach(nodeId -> injectFault(Fault.KILL, nodeId));
        cluster.runFor(30 * SECOND);

        assertThat(senderIds)
                .contains(topId)
                .allMatch(nodeId -> tree.listAncestors(nodeId).size() <= 1 || controllerIds.contains(nodeId));
    }

    @Test
    void nodeThatWasRemovedWhileStoppedLearnsOfItsRemoval() {
        injectFault(Fault.KILL, leafId);
        operator.changeMembers(new ControllerRequest.RemoveNodes(List.of(leafId)))
                .awaitValue();
        cluster.waitUntil("the node is removed", () -> cluster.getTopology().findMember(leafId) == null);

        cluster.getNode(leafId).start();
        cluster.runFor(3 * SECOND);

        assertThat(Objects.requireNonNull(inspector.findTopology(leafId))
                        .getCluster()
                        .removedNodeIds())
                .contains(leafId);
    }

    private void injectFault(Fault fault, String nodeId) {
        switch (fault) {
            case PAUSE -> enableUntilHealed(cluster.getNode(nodeId)::setPaused);
            case ISOLATION -> isolateNodes(nodeId);
            case KILL -> cluster.getNode(nodeId).kill();
        }
    }

    private void rebuildWithoutDelay() {
        operator.callController(new ControllerRequest.ChangeSettings(null, null, 1000L))
                .awaitValue()
                .requireType(ControllerResponse.Committed.class);
    }

    private void healAndResume() {
        healCluster();
        operator.awaitResume();
    }

    /** Returns the nodes that have lost, or are ordered to give up, a replica that they had in {@code before}. */
    private Set<String> findFormerOwners(List<Placement> before) {
        Set<String> nodeIds = new TreeSet<>();
        for (Placement row : before) {
            List<String> targetIds =
                    cluster.getTopology().getPlacement(row.arc().id()).getTargetOwners();
            row.arc().owners().stream()
                    .filter(ownerId -> !targetIds.contains(ownerId))
                    .forEach(nodeIds::add);
        }
        return nodeIds;
    }

    /** Returns a set that receives one endpoint of each later call between nodes with a {@code requestType}. */
    private Set<String> recordCalls(Class<?> requestType, Function<Envelope, String> endpoint) {
        Set<String> nodeIds = new TreeSet<>();
        cluster.getNetwork().addObserver(envelope -> {
            if (hasCall(envelope, requestType)) {
                nodeIds.add(endpoint.apply(envelope));
            }
        });
        return nodeIds;
    }

    private static List<String> awaitBlockers(Reply<Response> resume) {
        return resume.awaitValue().requireType(ControllerResponse.ResumeRefused.class).blockers().stream()
                .map(ControllerResponse.Blocker::node)
                .toList();
    }
}
