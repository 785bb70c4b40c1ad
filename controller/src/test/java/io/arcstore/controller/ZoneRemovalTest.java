package io.arcstore.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Member;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerRequest.AddNodes;
import io.arcstore.protocol.ControllerRequest.RemoveNodes;
import io.arcstore.protocol.ControllerRequest.ReplaceNode;
import io.arcstore.protocol.Response;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ZoneRemovalTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void onlyNodeOfAZoneCanBeReplacedOnceItsReplicasAreRebuilt(int zoneCount) {
        FakeCluster zoned = new FakeCluster(4, zoneCount);
        zoned.call(new ControllerRequest.ChangeSettings(null, null, 60_000L));
        zoned.changeMembers(new AddNodes(null, List.of(FakeCluster.createMember("n5", "mistyped"))));
        zoned.runUntilBacklogIsZero();
        zoned.addNode("n6");
        ReplaceNode change = new ReplaceNode("n5", "n6");
        zoned.downNodes.add("n5");
        zoned.runForSeconds(30);
        Response earlyResponse = zoned.changeMembers(change);

        zoned.runUntil(() -> zoned.getTopology().getPlacements().stream()
                .noneMatch(row -> row.arc().owners().contains("n5")));

        assertThat(zoned.changeMembers(change)).isNotInstanceOf(Response.ErrorResponse.class);
        zoned.runUntil(() -> zoned.getTopology().findMember("n5") == null);
        assertThat(earlyResponse)
                .isInstanceOfSatisfying(
                        Response.ErrorResponse.class,
                        error -> assertThat(error.message()).contains("too few zones", "rebuild delay"));
    }

    @Test
    void failedZoneDoesNotPermitTheRemovalOfALiveOne() {
        FakeCluster zoned = new FakeCluster(3, 1);
        zoned.call(new ControllerRequest.ChangeSettings(null, null, 60_000L));
        zoned.changeMembers(new AddNodes(
                null, List.of(FakeCluster.createMember("n4", "live"), FakeCluster.createMember("n5", "failed"))));
        zoned.runUntilBacklogIsZero();
        zoned.downNodes.add("n5");
        zoned.runUntil(() -> zoned.getTopology().getPlacements().stream()
                .noneMatch(row -> row.getInvolvedNodes().contains("n5")));

        assertThat(zoned.changeMembers(new RemoveNodes(List.of("n4"))))
                .isInstanceOfSatisfying(
                        Response.ErrorResponse.class,
                        error -> assertThat(error.message()).contains("too few zones"));
        assertThat(zoned.changeMembers(new RemoveNodes(List.of("n5")))).isNotInstanceOf(Response.ErrorResponse.class);
    }

    @Test
    void failedFourthZoneDoesNotPermitTheRemovalOfALiveOne() {
        FakeCluster zoned = new FakeCluster(4, 4);
        zoned.addNode("n5");
        zoned.call(new ControllerRequest.ChangeSettings(null, null, 60_000L));
        zoned.runUntilBacklogIsZero();
        zoned.downNodes.add("n4");
        zoned.runUntil(() -> zoned.getTopology().getPlacements().stream()
                .noneMatch(row -> row.getInvolvedNodes().contains("n4")));

        assertThat(zoned.changeMembers(new RemoveNodes(List.of("n3"))))
                .as("the removal of a live zone")
                .isInstanceOf(Response.ErrorResponse.class);
    }

    @Test
    void zoneCanBeRemovedJustAfterItsReplacementsHaveJoined() {
        FakeCluster zoned = new FakeCluster(3, 1);
        zoned.changeMembers(new AddNodes(
                null,
                Stream.of("n4", "n5", "n6")
                        .map(nodeId -> FakeCluster.createMember(nodeId, nodeId))
                        .toList()));

        assertThat(zoned.changeMembers(new RemoveNodes(List.of("n1", "n2", "n3"))))
                .as("the removal of the former zone")
                .isNotInstanceOf(Response.ErrorResponse.class);
    }

    @Test
    void emptyNodeCannotBeRemovedWhileALeavingZoneWaitsForIt() {
        FakeCluster zoned = new FakeCluster(3, 3);
        zoned.downNodes.add("n4");
        zoned.changeMembers(new AddNodes(null, List.of(FakeCluster.createMember("n4", "z3"))));
        zoned.addNode("n5");
        assertThat(zoned.changeMembers(new RemoveNodes(List.of("n3")))).isNotInstanceOf(Response.ErrorResponse.class);

        assertThat(zoned.changeMembers(new RemoveNodes(List.of("n4"))))
                .isInstanceOfSatisfying(
                        Response.ErrorResponse.class,
                        error -> assertThat(error.message()).contains("too few zones"));
    }

    @Test
    void failedZoneDoesNotPermitAMajorityOfFiveReplicasInALiveOne() {
        FakeCluster zoned = new FakeCluster(7, 3);
        zoned.changeMembers(new AddNodes(null, List.of(FakeCluster.createMember("n8", "failed"))));
        zoned.call(new ControllerRequest.ChangeSettings(null, null, 60_000L, 5));
        zoned.changeMembers(new RemoveNodes(List.of("n6")));
        zoned.runUntilBacklogIsZero();
        failNode(zoned, "n8");

        assertThat(zoned.changeMembers(new RemoveNodes(List.of("n5"))))
                .isInstanceOfSatisfying(
                        Response.ErrorResponse.class,
                        error -> assertThat(error.message()).contains("3 replicas of each arc instead of 2"));
        assertThat(zoned.changeMembers(new RemoveNodes(List.of("n8")))).isNotInstanceOf(Response.ErrorResponse.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10})
    void rebuiltZoneStillCountsAsFailedAfterAFailover(int delaySeconds) {
        FakeCluster zoned = new FakeCluster(4, 4);
        zoned.addNode("n5");
        zoned.call(new ControllerRequest.ChangeSettings(null, null, 60_000L));
        zoned.runUntilBacklogIsZero();
        failNode(zoned, "n4");
        zoned.failOver();
        zoned.runForSeconds(delaySeconds);

        assertThat(zoned.changeMembers(new RemoveNodes(List.of("n3"))))
                .isInstanceOfSatisfying(
                        Response.ErrorResponse.class,
                        error -> assertThat(error.message()).contains("too few zones"));
        assertThat(zoned.changeMembers(new RemoveNodes(List.of("n4")))).isNotInstanceOf(Response.ErrorResponse.class);
    }

    @Test
    void failedNodeThatALeavingZoneWaitsForBlocksOnlyItsOwnRemoval() {
        FakeCluster zoned = new FakeCluster(4, 4);
        zoned.addNode("n5");
        zoned.addNode("n6");
        zoned.call(new ControllerRequest.ChangeSettings(null, null, 60_000L));
        zoned.runUntilBacklogIsZero();
        zoned.downNodes.add("n4");
        zoned.runForSeconds(10);
        RemoveNodes removal = new RemoveNodes(List.of("n3"));
        assertThat(zoned.changeMembers(removal)).isNotInstanceOf(Response.ErrorResponse.class);
        failNode(zoned, "n4");

        assertThat(zoned.changeMembers(new RemoveNodes(List.of("n4"))))
                .isInstanceOfSatisfying(
                        Response.ErrorResponse.class,
                        error -> assertThat(error.message()).contains("too few zones"));
        assertThat(zoned.changeMembers(removal)).isNotInstanceOf(Response.ErrorResponse.class);
        assertThat(zoned.changeMembers(new RemoveNodes(List.of("n5")))).isNotInstanceOf(Response.ErrorResponse.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void emptyRunningNodeReplacesAnotherJustAfterAFailover(boolean isDryRun) {
        FakeCluster zoned = new FakeCluster(3, 3);
        zoned.changeMembers(new AddNodes(null, List.of(new Member("n4", "n4:7401", "z2", "n4", 0.001, false))));
        zoned.runUntilBacklogIsZero();
        assertThat(zoned.getTopology().getPlacements())
                .noneMatch(row -> row.getInvolvedNodes().contains("n4"));
        zoned.failOver();

        assertThat(zoned.call(new ControllerRequest.ChangeMembers(new ReplaceNode("n3", "n4"), isDryRun)))
                .isNotInstanceOf(Response.ErrorResponse.class);
    }

    @Test
    void failedNodeDoesNotCountTowardsTheReplicationFactor() {
        FakeCluster cluster = new FakeCluster(4, 1);
        cluster.call(new ControllerRequest.ChangeSettings(null, null, 60_000L));
        failNode(cluster, "n4");

        assertThat(cluster.changeMembers(new RemoveNodes(List.of("n3"))))
                .isInstanceOfSatisfying(
                        Response.ErrorResponse.class,
                        error -> assertThat(error.message()).contains("too few running nodes: 2"));
        assertThat(cluster.changeMembers(new RemoveNodes(List.of("n4")))).isNotInstanceOf(Response.ErrorResponse.class);
        cluster.runUntil(() -> cluster.getTopology().findMember("n4") == null);
    }

    @Test
    void failedNodeCanBeRemovedWhileTooFewNodesRun() {
        FakeCluster cluster = new FakeCluster(4, 1);
        cluster.call(new ControllerRequest.ChangeSettings(null, null, 60_000L));
        failNode(cluster, "n4");
        cluster.downNodes.add("n3");
        cluster.runForSeconds(90);

        assertThat(cluster.changeMembers(new RemoveNodes(List.of("n4")))).isNotInstanceOf(Response.ErrorResponse.class);
        cluster.runUntil(() -> cluster.getTopology().findMember("n4") == null);
    }

    /** Stops a node, and waits until its replicas are rebuilt. */
    private static void failNode(FakeCluster cluster, String nodeId) {
        cluster.downNodes.add(nodeId);
        cluster.runUntil(() -> cluster.getTopology().getPlacements().stream()
                .noneMatch(row -> row.getInvolvedNodes().contains(nodeId)));
    }
}
