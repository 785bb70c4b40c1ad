package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.client.ClusterStatus;
import io.arcstore.client.NodeReport;
import io.arcstore.model.Topology;
import io.arcstore.protocol.Backlog;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.NodeReadiness;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.StopSafety;
import io.arcstore.protocol.UnderreplicatedArcs;
import io.arcstore.server.health.StatusSummary;
import io.arcstore.verification.simulation.environment.DiskImage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the status, the readiness probe and the metrics show of faults. */
class StatusTest extends Scenario {
    @Test
    void followerOfADeadLeaderIsNotReady() {
        assertThat(computeReadiness("n3").isReady()).isTrue();

        cluster.getNode("n1").kill();
        cluster.getNode("n2").kill();
        cluster.runFor(5 * SECOND);

        assertThat(fetchStatus("n3").replicas()).isNotEmpty().allMatch(replica -> replica.leader() == null);
        assertThat(computeReadiness("n3").isReady()).isFalse();
        assertThat(describeState("n3")).isEqualTo("leaderless");
    }

    @Test
    void nodeWithAStalledDiskIsNeitherReadyNorUp() {
        assertThat(describeState("n3")).isEqualTo("up");

        enableUntilHealed(getDisk("n3")::setLogHung);
        client.put(PROFILE, NEW_VALUE).awaitValue();
        cluster.runFor(6 * SECOND);

        assertThat(computeReadiness("n3").isReady()).isFalse();
        assertThat(describeState("n3")).isEqualTo("stalled");
    }

    @Test
    void ownerWithoutAVoteIsNotReadyWhileItsArcMovesAway() {
        client.put(PROFILE, NEW_VALUE).awaitValue();
        holdMessages(envelope -> envelope.carries(PeerMessage.SnapshotChunk.class));
        operator.requestMove(ARC_ID, List.of("n1", "n2", "n4")).awaitValue();
        cluster.runFor(2 * SECOND);
        assertThat(computeReadiness("n3").isReady()).isTrue();

        restartNodes(List.of("n3"), () -> cluster.getNode("n3").restoreDisk(DiskImage.EMPTY));
        cluster.runFor(3 * SECOND);

        List<Response.NodeStatus> statuses = fetchClusterStatus().getNodeStatuses();
        assertThat(StopSafety.check(cluster.getTopology(), statuses, List.of("n2"))
                        .arcIdsWithoutMajority())
                .contains(ARC_ID);
        assertThat(computeReadiness("n3").isReady()).as("the readiness of n3").isFalse();
    }

    @Test
    void leaderCanStopWhileItsFollowersReachEachOther() {
        assertThat(isSafeToStop("n1")).isTrue();

        assertWriteSucceedsAfterKilling("n1");
    }

    @Test
    void leaderCannotStopWhileItsFollowersArePartitioned() {
        partitionHosts(List.of("n2"), List.of("n3"));
        client.put(PROFILE, OLD_VALUE).awaitValue();
        cluster.runFor(DEMOTION_NANOS + 5 * SECOND);

        assertThat(isSafeToStop("n1")).as("stopping the leader").isFalse();
        assertThat(isSafeToStop("n2")).as("stopping one end of the link").isTrue();
        assertWriteSucceedsAfterKilling("n2");
    }

    @Test
    void idleNodesReportACutLinkAndItsRepair() {
        cluster.runFor(2 * DEMOTION_NANOS);
        partitionHosts(List.of("n2"), List.of("n3"));
        cluster.runFor(8 * SECOND);
        assertThat(isSafeToStop("n1")).isFalse();

        cluster.runFor(2 * DEMOTION_NANOS);
        healCluster();
        cluster.runFor(8 * SECOND);

        assertThat(isSafeToStop("n1")).isTrue();
        assertWriteSucceedsAfterKilling("n1");
    }

    @Test
    void ownerCannotStopWhileTheOtherTargetsOfAMoveArePartitioned() {
        client.put(PROFILE, NEW_VALUE).awaitValue();
        holdMessages(envelope -> envelope.carries(PeerMessage.SnapshotChunk.class));
        operator.requestMove(ARC_ID, List.of("n2", "n3", "n4")).awaitValue();
        cluster.runFor(2 * SECOND);
        assertThat(isSafeToStop("n2")).isTrue();

        partitionHosts(List.of("n3"), List.of("n4"));
        cluster.runFor(8 * SECOND);

        assertThat(isSafeToStop("n2")).isFalse();
    }

    @Test
    void arcCountsOnceAsUnderreplicatedWithAndWithoutALeader() {
        assertThat(sumUnderreplicatedArcs()).isZero();
        cluster.getNode("n1").kill();
        cluster.runFor(5 * SECOND);
        assertThat(sumUnderreplicatedArcs()).as("with two owners").isOne();

        partitionHosts(List.of("n2"), List.of("n3"));
        cluster.runFor(5 * SECOND);
        assertThat(sumUnderreplicatedArcs())
                .as("with two owners that are partitioned")
                .isPositive();

        cluster.getNode("n2").kill();
        cluster.runFor(5 * SECOND);
        assertThat(sumUnderreplicatedArcs()).as("with one owner").isOne();
    }

    @Test
    void sourceOfAMoveStaysReady() {
        operator.requestMove(ARC_ID, List.of("n1", "n2", "n4")).awaitValue();

        for (int step = 0; step < 1000; step++) {
            assertThat(computeReadiness("n3").isReady())
                    .as("the readiness at step %d", step)
                    .isTrue();
            cluster.runFor(SECOND / 1000);
        }
        assertThat(fetchStatus("n3").replicas())
                .noneMatch(replica -> replica.arc().id() == ARC_ID);
    }

    @Test
    void arcWithoutAnyReachableOwnerIsListedAsWaiting() {
        OWNERS.forEach(nodeId -> cluster.getNode(nodeId).kill());

        assertThat(StatusSummary.compute(fetchClusterStatus())
                        .awaitedNodesByArc()
                        .get(ARC_ID))
                .containsExactlyElementsOf(OWNERS);
    }

    @Test
    void metricsAddUpToTheBacklogOfAMoveThatCopiesNothing() {
        for (int id = 0; id < 50; id++) {
            client.put(ORDERS + "/" + id, NEW_VALUE).awaitValue();
        }
        holdMessages(envelope -> envelope.carries(PeerMessage.SnapshotChunk.class));

        operator.requestMove(ARC_ID, List.of("n1", "n2", "n4")).awaitValue();
        cluster.runFor(2 * SECOND);

        assertThat(fetchClusterStatus().getBacklogRecords()).isEqualTo(50);
        assertThat(sumBacklogMetrics())
                .isBetween(50L, 50L + cluster.getNodeIds().size());
    }

    @Test
    void metricsAddUpToTheBacklogOfARebuildOnAnEmptyDisk() {
        for (int id = 0; id < 50; id++) {
            client.put(ORDERS + "/" + id, NEW_VALUE).awaitValue();
        }
        holdMessages(envelope -> envelope.carries(PeerMessage.SnapshotChunk.class));

        restartNodes(List.of("n3"), () -> cluster.getNode("n3").restoreDisk(DiskImage.EMPTY));
        cluster.runFor(3 * SECOND);

        assertThat(fetchClusterStatus().getBacklogRecords()).isEqualTo(50);
        assertThat(sumBacklogMetrics())
                .isBetween(50L, 50L + cluster.getNodeIds().size());

        cluster.getNode("n3").kill();
        cluster.runFor(3 * SECOND);

        assertThat(sumBacklogMetrics()).isZero();
    }

    @Test
    void metricsShowARemovalThatCannotProceed() {
        for (int id = 0; id < 50; id++) {
            client.put(ORDERS + "/" + id, NEW_VALUE).awaitValue();
        }
        cluster.runFor(2 * SECOND);
        cluster.getNode("n2").kill();
        cluster.getNode("n3").kill();

        operator.changeMembers(new ControllerRequest.RemoveNodes(List.of("n3"))).awaitValue();
        cluster.runFor(30 * SECOND);

        assertThat(sumBacklogMetrics()).isPositive();
        assertThat(fetchClusterStatus().getBacklogRecords()).isGreaterThanOrEqualTo(50);
        assertThat(fetchClusterStatus().getBacklog().isExact()).isTrue();

        cluster.getNode("n1").kill();
        assertThat(fetchClusterStatus().getBacklog().isExact())
                .as("without a reachable replica")
                .isFalse();
    }

    @Test
    void backlogHasTheDocumentsOfALeavingNodeForWhichNoMoveIsPlanned() {
        for (int id = 0; id < 50; id++) {
            client.put(ORDERS + "/" + id, NEW_VALUE).awaitValue();
        }
        cluster.runFor(2 * SECOND);
        holdMessages(envelope -> envelope.carries(PeerMessage.SnapshotChunk.class));
        operator.changeMembers(new ControllerRequest.RemoveNodes(List.of("n3"))).awaitValue();
        Topology unplanned = cluster.getTopology();
        assertThat(unplanned.getPlacement(ARC_ID).move()).isNull();
        List<Response.NodeStatus> statuses = fetchClusterStatus().getNodeStatuses();

        assertThat(Backlog.compute(unplanned, statuses).getRecords("n3")).isEqualTo(50);
        assertThat(statuses.stream()
                        .mapToLong(status -> Backlog.computeNodeShare(unplanned, status))
                        .sum())
                .isBetween(50L, 50L + statuses.size());
    }

    private boolean isSafeToStop(String nodeId) {
        return StopSafety.check(cluster.getTopology(), fetchClusterStatus().getNodeStatuses(), List.of(nodeId))
                .isSafe();
    }

    private void assertWriteSucceedsAfterKilling(String nodeId) {
        cluster.getNode(nodeId).kill();
        client.setTimeout(30 * SECOND);
        assertThat(awaitErrorCode(client.put(PROFILE, NEW_VALUE)))
                .as("the error of the write without %s", nodeId)
                .isNull();
    }

    private long sumUnderreplicatedArcs() {
        return fetchClusterStatus().getNodeStatuses().stream()
                .mapToLong(status -> UnderreplicatedArcs.count(status, cluster.getTopology()))
                .sum();
    }

    private long sumBacklogMetrics() {
        return fetchClusterStatus().getNodeStatuses().stream()
                .mapToLong(status -> Backlog.computeNodeShare(cluster.getTopology(), status))
                .sum();
    }

    private NodeReadiness computeReadiness(String nodeId) {
        return NodeReadiness.compute(fetchStatus(nodeId), cluster.getTopology());
    }

    private String describeState(String nodeId) {
        return StatusSummary.describeState(fetchReport(nodeId), cluster.getTopology());
    }

    private ClusterStatus fetchClusterStatus() {
        return new ClusterStatus(
                cluster.getTopology(),
                cluster.getNodeIds().stream().map(this::fetchReport).toList());
    }

    private NodeReport fetchReport(String nodeId) {
        return new NodeReport(cluster.getTopology().getMember(nodeId), fetchStatus(nodeId));
    }

    private Response.NodeStatus fetchStatus(String nodeId) {
        return operator.callNode(nodeId, new Request.GetNodeStatus()).awaitValue() instanceof Response.NodeStatus status
                ? status
                : null;
    }
}
