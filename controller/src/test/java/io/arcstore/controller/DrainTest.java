package io.arcstore.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Fence;
import io.arcstore.model.Placement;
import io.arcstore.model.Topology;
import io.arcstore.model.Usage;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse.Blocker;
import io.arcstore.protocol.ControllerResponse.DrainReport;
import io.arcstore.protocol.ControllerResponse.FenceProgress;
import io.arcstore.protocol.ControllerResponse.ResumeRefused;
import io.arcstore.protocol.Response;
import java.util.List;
import org.junit.jupiter.api.Test;

class DrainTest {
    private final FakeCluster cluster = new FakeCluster(6, 1);

    @Test
    void drainFencesExactlyTheArcsOnTheDrainedNodes() {
        cluster.downNodes.add("n2");

        FenceProgress progress = drain("n2");

        assertThat(progress.pendingArcIds()).isEmpty();
        assertThat(progress.fencedArcCount()).isEqualTo(60);
        assertThat(progress.arcCount()).isEqualTo(120);
        assertOnlyArcsOfNodeAreFenced("n2");
    }

    @Test
    void drainReportListsOnlyTheMembersThatDoNotAnswer() {
        FenceProgress progress = drain("n2");
        cluster.disconnectedNodes.add("n3");
        cluster.downNodes.add("n5");

        DrainReport report = (DrainReport) cluster.call(new ControllerRequest.CheckDrain(progress.epoch()));

        assertThat(report.drainedNodeIds()).containsExactly("n2");
        assertThat(report.laggingNodeIds()).containsExactly("n5");
    }

    @Test
    void connectionBrokenByAPastPartitionDoesNotBlockTheResume() {
        drain("n2");
        cluster.disconnectedNodes.add("n3");

        assertThat(cluster.call(
                        new ControllerRequest.Resume(cluster.getTopology().getEpoch())))
                .isInstanceOf(FenceProgress.class);
        assertThat(cluster.disconnectedNodes).isEmpty();
    }

    @Test
    void drainIsIncompleteUntilEveryArcHasReportedItsFenceAlsoAcrossAFailover() {
        cluster.arcs.get(1L).isStalled = true;
        FenceProgress progress = drain("n2");
        assertThat(progress.pendingArcIds()).containsExactly(1L);

        cluster.failOver();
        assertThat(awaitFences(progress).pendingArcIds()).containsExactly(1L);

        cluster.arcs.get(1L).isStalled = false;
        assertThat(awaitFences(progress).pendingArcIds()).isEmpty();
        assertOnlyArcsOfNodeAreFenced("n2");
    }

    @Test
    void drainWaitsForTheChildArcsOfASplitInProgress() {
        FakeArc parent = cluster.arcs.get(1L);
        parent.isStalled = true;
        cluster.call(new ControllerRequest.ChangeSettings(null, FakeCluster.ARC_BYTES / 2, null));
        cluster.runUntil(() -> cluster.getTopology().getPlacement(1).split() != null);
        FenceProgress progress = drain("n2");

        parent.isStalled = false;
        while (!progress.pendingArcIds().isEmpty()) {
            progress = awaitFences(progress);
        }

        assertThat(parent.descriptor.splitEpoch()).isPositive();
        assertThat(cluster.arcs.values())
                .filteredOn(arc -> arc.descriptor.id() != Arc.CONTROLLER_ID
                        && arc.descriptor.owners().contains("n2"))
                .allMatch(arc -> arc.descriptor.fence().isClosed());
    }

    @Test
    void anArcIsFencedBeforeItGainsAReplicaOnADrainedNode() {
        drain("n2");
        cluster.changeMembers(new ControllerRequest.SetWeight("n2", 1.6));
        cluster.runUntilBacklogIsZero();

        assertThat(cluster.getStoredBytes("n2")).isGreaterThan(70 * FakeCluster.ARC_BYTES);
        for (Topology topology : cluster.history) {
            assertThat(topology.getPlacements())
                    .filteredOn(row -> isGaining(row, "n2"))
                    .allMatch(row -> row.arc().fence().isClosed());
        }
    }

    @Test
    void optionalRebalancingStopsDuringADrain() {
        drain("n2");
        cluster.arcs.get(1L).usage = new Usage(1 << 20, 20 * FakeCluster.ARC_BYTES);
        long epoch = cluster.getTopology().getEpoch();

        cluster.runForSeconds(120);
        assertThat(cluster.getTopology().getEpoch()).isEqualTo(epoch);

        assertResumeSucceeds();
        cluster.runUntil(() -> cluster.getMovedBytes() > 0);
    }

    @Test
    void drainOfAnUnknownNodeChangesNothing() {
        Response response =
                cluster.call(new ControllerRequest.Drain(cluster.getTopology().getEpoch(), List.of("n2", "n9")));

        assertThat(response).isEqualTo(Response.ErrorResponse.of(ErrorCode.INVALID_REQUEST, "unknown node n9"));
        assertThat(cluster.getTopology().getCluster().withUpdatedEpoch(1))
                .isEqualTo(cluster.history.getFirst().getCluster());
        assertThat(cluster.getTopology().getDeltaSince(1).placements()).isEmpty();
    }

    @Test
    void resumeNamesEveryPeerThatIsUnreachableOrBehind() {
        drain("n2");
        cluster.downNodes.add("n5");
        cluster.staleEpochs.put("n2", 1L);

        assertThat(getResumeBlockers())
                .satisfiesExactly(
                        blocker -> assertBlocker(blocker, "n2", "on epoch 1; expected epoch"),
                        blocker -> assertBlocker(blocker, "n5", "unreachable"));

        cluster.downNodes.clear();
        cluster.staleEpochs.clear();
        assertResumeSucceeds();
    }

    @Test
    void resumeIsRefusedFromAMembershipChangeUntilItsLastMove() {
        drain("n2");
        cluster.isMigrationSuspended = true;
        cluster.addNode("n7");
        assertThat(getResumeBlockers()).singleElement().satisfies(blocker -> assertBlocker(blocker, "n1", "planning"));

        cluster.runUntil(() -> cluster.getTopology().getPlacements().stream().anyMatch(row -> isGaining(row, "n7")));
        assertThat(getResumeBlockers()).anySatisfy(blocker -> assertBlocker(blocker, "n7", "migration backlog of"));

        cluster.isMigrationSuspended = false;
        cluster.runUntilBacklogIsZero();
        assertResumeSucceeds();
    }

    @Test
    void resumeIsRefusedWhenTheEpochChangesBetweenItsCheckAndItsCommit() {
        drain("n2");
        long checkedEpoch = cluster.getTopology().getEpoch();
        cluster.getTopology().getCluster().members().forEach(m -> cluster.staleEpochs.put(m.id(), checkedEpoch));

        List<Response> responses =
                cluster.send(new ControllerRequest.Resume(cluster.getTopology().getEpoch()));
        cluster.call(new ControllerRequest.ChangeSettings(1L << 20, null, null));
        cluster.runUntil(() -> !responses.isEmpty());

        assertThat(((ResumeRefused) responses.getFirst()).blockers())
                .singleElement()
                .satisfies(blocker -> assertBlocker(blocker, "n1", "the epoch changed from " + checkedEpoch));
        assertThat(cluster.getTopology().getCluster().isDraining()).isTrue();
    }

    @Test
    void resumeSucceedsAlthoughEveryPollMeetsATransferOfSomeLeadership() {
        drain("n2");
        cluster.isLeaderHidden = arcId -> arcId == 1 + cluster.getWallClockMillis() / 100 % 120;

        assertResumeSucceeds();
    }

    @Test
    void resumeIsRefusedWhileAnArcHasNoLeader() {
        drain("n2");
        cluster.isLeaderHidden = arcId -> arcId == 1;

        assertThat(getResumeBlockers()).extracting(Blocker::node).containsExactly("n2", "n3", "n4");
    }

    @Test
    void resumeSucceedsAfterADeadPeerIsReplaced() {
        cluster.downNodes.add("n2");
        drain("n2");
        cluster.addNode("n7");
        cluster.changeMembers(new ControllerRequest.ReplaceNode("n2", "n7"));
        cluster.runUntilBacklogIsZero();

        assertResumeSucceeds();
        assertThat(cluster.getTopology().getCluster().removedNodeIds()).containsExactly("n2");
    }

    @Test
    void resumeCanBeRepeatedAfterAnUnconfirmedCommit() {
        drain("n2");
        cluster.isNextCommitUnconfirmed = true;
        assertThat(((Response.ErrorResponse) cluster.call(new ControllerRequest.Resume(
                                cluster.getTopology().getEpoch())))
                        .code())
                .isEqualTo(ErrorCode.OUTCOME_UNKNOWN);

        cluster.failOver();
        assertResumeSucceeds();
    }

    @Test
    void aDelayedCopyOfADrainOrResumeDoesNotUndoALaterRequest() {
        ControllerRequest firstDrain = new ControllerRequest.Drain(1, List.of("n2"));
        cluster.call(firstDrain);
        ControllerRequest resume =
                new ControllerRequest.Resume(cluster.getTopology().getEpoch());
        cluster.call(resume);

        assertThat(((Response.ErrorResponse) cluster.call(firstDrain)).code()).isEqualTo(ErrorCode.CONDITION_FAILED);
        FenceProgress secondDrain = drain("n5");
        assertThat(((Response.ErrorResponse) cluster.call(resume)).code()).isEqualTo(ErrorCode.CONDITION_FAILED);

        assertThat(awaitFences(secondDrain).isInForce(List.of("n2"))).isFalse();
        assertOnlyArcsOfNodeAreFenced("n5");
    }

    @Test
    void anAbandonedResumeDoesNotEndARepeatedDrain() {
        drain("n2");
        ControllerRequest resume =
                new ControllerRequest.Resume(cluster.getTopology().getEpoch());

        drain("n2");

        assertThat(cluster.call(resume)).hasFieldOrPropertyWithValue("code", ErrorCode.CONDITION_FAILED);
    }

    @Test
    void anAbandonedDrainDoesNotFollowAResumeThatHadNoEffect() {
        long epoch = cluster.getTopology().getEpoch();

        cluster.call(new ControllerRequest.Resume(epoch));

        assertThat(cluster.call(new ControllerRequest.Drain(epoch, List.of("n2"))))
                .hasFieldOrPropertyWithValue("code", ErrorCode.CONDITION_FAILED);
    }

    /** After a recovery of the controller, an arc can hold a fence of an epoch that the topology has lost. */
    @Test
    void resumeOpensTheFenceOfADrainThatTheControllerHasLost() {
        long lostEpoch = cluster.getTopology().getEpoch() + 1;
        FakeArc arc = cluster.arcs.get(1L);
        arc.descriptor = arc.descriptor.withFence(new Fence(lostEpoch, true));
        cluster.runForSeconds(10);

        assertThat(cluster.call(
                        new ControllerRequest.Resume(cluster.getTopology().getEpoch())))
                .isInstanceOf(FenceProgress.class);
        cluster.runForSeconds(10);

        assertThat(arc.descriptor.fence().isClosed())
                .as("the fence is closed after the resume")
                .isFalse();
    }

    private FenceProgress drain(String nodeId) {
        return (FenceProgress)
                cluster.call(new ControllerRequest.Drain(cluster.getTopology().getEpoch(), List.of(nodeId)));
    }

    private FenceProgress awaitFences(FenceProgress previous) {
        return (FenceProgress) cluster.call(new ControllerRequest.AwaitFences(previous.epoch()));
    }

    private List<Blocker> getResumeBlockers() {
        List<Blocker> blockers = ((ResumeRefused) cluster.call(
                        new ControllerRequest.Resume(cluster.getTopology().getEpoch())))
                .blockers();
        assertThat(cluster.getTopology().getCluster().isDraining()).isTrue();
        return blockers;
    }

    private void assertResumeSucceeds() {
        assertThat(cluster.call(
                        new ControllerRequest.Resume(cluster.getTopology().getEpoch())))
                .isInstanceOfSatisfying(FenceProgress.class, progress -> {
                    assertThat(progress.isDraining()).isFalse();
                    assertThat(progress.pendingArcIds()).isEmpty();
                });
        assertThat(cluster.arcs.values())
                .noneMatch(arc -> arc.descriptor.fence().isClosed());
    }

    private void assertOnlyArcsOfNodeAreFenced(String nodeId) {
        assertThat(cluster.arcs.values())
                .extracting(arc -> arc.descriptor)
                .allMatch(arc -> arc.fence().isClosed()
                        == (arc.id() != Arc.CONTROLLER_ID && arc.owners().contains(nodeId)));
    }

    private static void assertBlocker(Blocker blocker, String nodeId, String reason) {
        assertThat(blocker.node()).isEqualTo(nodeId);
        assertThat(blocker.reason()).contains(reason);
    }

    private static boolean isGaining(Placement row, String nodeId) {
        return row.arc().id() != Arc.CONTROLLER_ID
                && row.getTargetOwners().contains(nodeId)
                && !row.arc().owners().contains(nodeId);
    }
}
