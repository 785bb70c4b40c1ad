package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.client.ClusterStatus;
import io.arcstore.client.NodeReport;
import io.arcstore.model.AccessToken;
import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Role;
import io.arcstore.protocol.ControllerLog;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.RecoveryRequest;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.raft.RaftMessage;
import io.arcstore.server.health.StatusSummary;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.environment.DiskImage;
import io.arcstore.verification.simulation.environment.MessageHold;
import io.arcstore.verification.simulation.environment.MessageHold.Envelope;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A power cut after which an owner of the controller stays down. */
class PowerCutTest extends PowerCutScenario {
    private static final List<String> LEADER = List.of("n9");

    private boolean hasJoined;

    @ParameterizedTest
    @ValueSource(strings = {"n7", "n9", "n4,n5,n6,n9"})
    void arcWithAllItsOwnersServesWithoutTheController(String missingIds) {
        client.put(PROFILE, OLD_VALUE).awaitValue();
        long epoch = cluster.getTopology().getEpoch();

        cutPower();
        startAllExcept(List.of(missingIds.split(",", -1)));

        assertServed(OLD_VALUE);
        client.put(PROFILE, NEW_VALUE).awaitValue();
        assertThat(inspector.findLeader(Arc.CONTROLLER_ID)).isNull();
        assertThat(cluster.getTopology().getEpoch()).isEqualTo(epoch);
        healCluster();
        cluster.awaitHealthy();
        cluster.waitUntil(
                "no history is provisional", () -> OWNERS.stream().allMatch(id -> getProvisionalEpoch(id) == 0));
    }

    /** A join can arrive after the epoch in which the controller has recorded its recovery. */
    @Test
    void provisionalHistoryEndsWithoutAFurtherEpoch() {
        copyDisks();
        long epoch = cluster.getTopology().getEpoch();

        callNode("n1", new RecoveryRequest.JoinRecovery(epoch, epoch, /* isProvisional= */ true));
        cluster.waitUntil("the history is provisional", () -> getProvisionalEpoch("n1") == epoch);

        cluster.waitUntil("the history is not provisional", () -> getProvisionalEpoch("n1") == 0);
        assertThat(cluster.getTopology().getEpoch()).isEqualTo(epoch);
    }

    @Test
    void arcServesIfTheControllerHasOneRebootedAndOneRunningOwner() {
        client.put(PROFILE, OLD_VALUE).awaitValue();

        cluster.getNode("n9").cutPower();
        restartNodes(List.of("n1", "n2", "n3", "n8"));

        assertServed(OLD_VALUE);
        assertThat(inspector.findLeader(Arc.CONTROLLER_ID)).isNull();
    }

    @Test
    void arcWaitsWithoutAMajorityOfTheController() {
        copyDisks();

        cutPower();
        startAllExcept(List.of("n8", "n9"));

        assertUnavailable();
    }

    @Test
    void overrideContinuesTheControllerAndKeepsTheWritesOfTheOutage() {
        cutPower();
        startAllExcept(LEADER);
        createNewClient().put(PROFILE, NEW_VALUE).awaitValue();

        cluster.getNodeIds().stream()
                .filter(nodeId -> !LEADER.contains(nodeId))
                .forEach(nodeId -> operator.callNode(nodeId, new Request.DeclareNodesLost(LEADER)));
        cluster.waitUntil(
                "the override is recorded",
                () -> cluster.getTopology().getCluster().findLastOverride() != null);

        assertServed(NEW_VALUE);
    }

    @ParameterizedTest
    @CsvSource({"n1,false", "n1,true", "n2,false", "n2,true", "n7,false", "n7,true"})
    void oneOldOrEmptyDiskBesideLaggingOwnersLosesNoWriteAndNoDrain(String nodeId, boolean isEmpty) {
        copyDisks();
        List.of("n3", "n8").forEach(laggingId -> cluster.getNode(laggingId).cutPower());
        client.put(PROFILE, NEW_VALUE).awaitValue();
        operator.awaitDrain(List.of("n1"));

        cutPower();
        restoreCopies(List.of(nodeId));
        if (isEmpty) {
            cluster.getNode(nodeId).restoreDisk(DiskImage.EMPTY);
        }
        startAllExcept(LEADER);

        assertServed(NEW_VALUE);
        assertThat(awaitErrorCode(createNewClient().put(PROFILE, OLD_VALUE))).isEqualTo(ErrorCode.DRAINING);
        healCluster();
        cluster.awaitHealthy();
        assertThat(cluster.getTopology().getCluster().isDraining()).isTrue();
        assertThat(awaitErrorCode(client.put(PROFILE, OLD_VALUE))).isEqualTo(ErrorCode.DRAINING);
        operator.awaitResume();
    }

    @Test
    void oldDiskHasARevocationBeforeItsArcServes() {
        String digest = "a".repeat(64);
        operator.callController(new ControllerRequest.CreateToken(
                        new AccessToken("leaked", digest, Role.WRITE, List.of(), false)))
                .awaitValue();
        copyDisks();
        operator.callController(new ControllerRequest.RevokeToken(digest)).awaitValue();
        cluster.runFor(SECOND);
        cutPower();
        restoreCopies(List.of("n2"));
        MessageHold updates = holdMessagesTo("n2", PeerMessage.TopologyUpdate.class);
        // As a candidate, n2 would get the topology from the owners of the controller.
        holdMessages(envelope -> envelope.senderId().equals("n2") && envelope.carries(RaftMessage.VoteRequest.class));
        startAllExcept(LEADER);

        assertUnavailable();
        updates.release();

        assertServed(OLD_VALUE);
        assertThat(Objects.requireNonNull(inspector.findTopology("n2"))
                        .getCluster()
                        .tokens())
                .singleElement()
                .matches(AccessToken::isRevoked);
    }

    /** n2 has deleted its replica, and votes with an empty one for the move back, of which no running owner of the controller knows. */
    @Test
    void voterThatKnowsOfAMoveMakesTheOldOwnersWait() {
        copyDisks();
        List.of("n3", "n8").forEach(laggingId -> cluster.getNode(laggingId).cutPower());
        moveArc(ARC_ID, OTHER_NODES);
        client.put(PROFILE, NEW_VALUE).awaitValue();
        cluster.runFor(2 * SECOND);
        holdMessages(envelope -> envelope.carries(PeerMessage.SnapshotChunk.class));
        operator.requestMove(ARC_ID, List.of("n2", "n5", "n6")).awaitValue();
        cluster.runFor(60 * SECOND);
        cutPower();
        restoreCopies(List.of("n1", "n7"));
        partitionHosts(List.of("n2"), List.of("n7", "n8"));
        holdMessages(envelope -> envelope.carries(PeerMessage.TopologyUpdate.class));

        startAllExcept(NEW_OWNERS_AND_LEADER);
        cluster.runFor(2 * SERVICE_TIMEOUT_NANOS);

        assertThat(inspector.findLeader(ARC_ID))
                .as("the leader of the former owners")
                .isNull();
    }

    @Test
    void moveInTheStateOfOneControllerOwnerMakesOldDisksWait() {
        copyDisks();
        cluster.getNode("n8").cutPower();
        moveArc(ARC_ID, OTHER_NODES);
        client.put(PROFILE, NEW_VALUE).awaitValue();
        cluster.runFor(SECOND);

        restartOldOwnersWithoutTheNewOnes();

        assertUnavailable();
    }

    /** No running node has flushed the topology, and no epoch is committed later. */
    @Test
    void arcServesAfterAMoveOffTheMissingNodeThatNoTopologyHasStored() {
        moveArc(ARC_ID, List.of("n1", "n2", "n9"));
        copyDisks();
        moveArc(ARC_ID, List.of("n1", "n2", "n4"));
        cluster.runFor(SECOND);

        cutPower();
        startAllExcept(LEADER);

        assertServed(OLD_VALUE);
    }

    @Test
    void moveThatIsOnlyLoggedMakesOldDisksWait() {
        requestMoveWithoutCommitNotice();
        awaitLeader(ARC_ID, "n4");
        createClientOf("n4", "n5", "n6").put(PROFILE, NEW_VALUE).awaitValue();

        restartOldOwnersWithoutTheNewOnes();

        assertUnavailable();
    }

    @Test
    void arcServesAfterAMoveThatIsOnlyLoggedAndHasNotBegun() {
        requestMoveWithoutCommitNotice();

        cutPower();
        startAllExcept(LEADER);

        assertServed(OLD_VALUE);
    }

    /** n7 logs the epoch of the move, and does not learn that it is committed. */
    private void requestMoveWithoutCommitNotice() {
        copyDisks();
        cluster.getNode("n8").cutPower();
        long lastIndex = Objects.requireNonNull(inspector.findReplica("n7", Arc.CONTROLLER_ID))
                .getRaft()
                .getLog()
                .getLastIndex();
        holdMessages(
                envelope -> envelope.message() instanceof PeerMessage.Consensus(long arcId, RaftMessage.Append append)
                        && arcId == Arc.CONTROLLER_ID
                        && append.commitIndex() > lastIndex);
        operator.requestMove(ARC_ID, OTHER_NODES).awaitValue();
    }

    /** n3 still holds the whole range in the parent, which now needs n9, so it cannot vote in the child. */
    @Test
    void statusNamesAChildWhoseOwnerHasMissedItsSplit() {
        copyDisks();
        MessageHold appends = holdMessagesTo("n3", RaftMessage.Append.class);
        // The planner must complete no further move.
        List.of("n5", "n6", "n7", "n8").forEach(nodeId -> holdMessagesTo(nodeId, PeerMessage.SnapshotChunk.class));
        long childId = splitBefore(PROFILE);
        moveArc(ARC_ID, List.of("n4", "n3", "n9"));
        cluster.runFor(SECOND);

        cutPower();
        appends.stopCapturing();
        startAllExcept(LEADER);
        assertUnavailable();

        List<NodeReport> reports = cluster.getTopology().getCluster().members().stream()
                .map(member -> new NodeReport(
                        member,
                        LEADER.contains(member.id())
                                ? null
                                : cluster.getNode(member.id()).getProcess().getStatus()))
                .toList();
        assertThat(StatusSummary.compute(new ClusterStatus(cluster.getTopology(), reports))
                        .awaitedNodesByArc())
                .containsEntry(childId, Set.of("n9"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"n1", "n7"})
    void clientThatHasSeenALaterEpochMakesOldDisksWait(String informedId) {
        Request report = createReportOfALostMove();
        startAllExcept(NEW_OWNERS_AND_LEADER);

        callNode(informedId, report);

        cluster.runFor(SERVICE_TIMEOUT_NANOS);
        assertThat(inspector.findLeader(ARC_ID))
                .as("the leader of the former owners")
                .isNull();
    }

    @Test
    void singleOwnerWaitsForTheController() {
        client.put(PROFILE, OLD_VALUE).awaitValue();
        moveArc(ARC_ID, List.of("n1"));
        cutPower();
        startAllExcept(LEADER);

        assertUnavailable();
        healCluster();
        cluster.awaitHealthy();
        moveArc(ARC_ID, OWNERS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"sender", "receiver", "all"})
    void recoveryContinuesAfterARebootAtEachMessage(String target) {
        copyDisks();
        cluster.getNetwork().addObserver(envelope -> {
            if (isStepOfRecovery(envelope) && --messagesUntilCrash == 0) {
                List<String> nodeIds = switch (target) {
                    case "sender" -> List.of(envelope.senderId());
                    case "receiver" -> List.of(envelope.receiverId());
                    default -> cluster.getNodeIds().subList(0, 8);
                };
                cluster.getEnvironment().events().schedule(0, () -> restartNodes(nodeIds));
            }
        });
        int step = 0;
        do {
            step++;
            cluster.getNode("n3").cutPower();
            SimulatedClient writer = createNewClient();
            writer.put(PROFILE, createValue(step)).awaitValue();
            cutPower();
            restoreCopies(List.of("n2"));
            messagesUntilCrash = step;
            hasJoined = false;
            startAllExcept(LEADER);
            cluster.waitUntil("the arc has a leader", () -> inspector.findLeader(ARC_ID) != null);
            cluster.runFor(SECOND);
            assertServed(createValue(step));
            cluster.waitUntil("all owners vote", () -> OWNERS.stream().allMatch(inspector::isRecovered));
        } while (messagesUntilCrash <= 0);
        messagesUntilCrash = 0;
        assertThat(step).isGreaterThan(10);
    }

    /** Counts the answers of the controller's owners, the joins, and the appends of the new leader. */
    private boolean isStepOfRecovery(Envelope envelope) {
        hasJoined |= hasCall(envelope, RecoveryRequest.JoinRecovery.class);
        return switch (envelope.message()) {
            case PeerMessage.Call call -> call.request() instanceof RecoveryRequest.JoinRecovery;
            case PeerMessage.CallReply reply ->
                reply.response() instanceof ControllerLog || reply.response() instanceof Response.TopologyResult;
            case PeerMessage.Consensus consensus ->
                hasJoined
                        && consensus.arcId() == ARC_ID
                        && !envelope.receiverId().equals("n9");
            default -> false;
        };
    }

    /** Leaves every node stopped, and all but the new owners and n9 on disks from before the move. */
    private Request createReportOfALostMove() {
        copyDisks();
        moveArc(ARC_ID, OTHER_NODES);
        client.put(PROFILE, NEW_VALUE).awaitValue();
        cutPower();
        restoreCopies(List.of("n1", "n2", "n3", "n7", "n8"));
        return new Request.ReportHistory(
                cluster.getTopology().getClusterId(), cluster.getTopology().getHistory());
    }

    private void restartOldOwnersWithoutTheNewOnes() {
        cutPower();
        restoreCopies(OWNERS);
        startAllExcept(NEW_OWNERS_AND_LEADER);
    }

    private long getProvisionalEpoch(String nodeId) {
        return cluster.getNode(nodeId).getProcess().getEndpoint().getProvisionalEpoch();
    }
}
