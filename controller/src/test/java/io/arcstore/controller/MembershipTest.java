package io.arcstore.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Member;
import io.arcstore.model.Placement;
import io.arcstore.model.Position;
import io.arcstore.model.Topology;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerRequest.AddNodes;
import io.arcstore.protocol.ControllerRequest.MemberChange;
import io.arcstore.protocol.ControllerRequest.RemoveNodes;
import io.arcstore.protocol.ControllerRequest.ReplaceNode;
import io.arcstore.protocol.ControllerRequest.SetWeight;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.Response;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class MembershipTest {
    private static final long STORED_BYTES = 6 * 60 * FakeCluster.ARC_BYTES;

    private final FakeCluster cluster = new FakeCluster(6, 1);

    @Test
    void aBalancedIdleClusterCommitsNoEpoch() {
        cluster.runForSeconds(120);

        assertThat(cluster.getTopology().getEpoch()).isEqualTo(1);
    }

    @Test
    void nodesThatJoinTogetherShareOnePlanAndTheBacklogLastsUntilItsEnd() {
        cluster.runForSeconds(5);
        cluster.addNode("n7");
        cluster.runForSeconds(2);
        cluster.addNode("n8");

        cluster.runUntilBacklogIsZero();

        assertThat(cluster.getMovedBytes()).isCloseTo(STORED_BYTES / 4, withinPercentage(5));
        assertThat(cluster.getMovedBytes()).isEqualTo(cluster.getStoredBytes("n7") + cluster.getStoredBytes("n8"));
        assertEveryNodeHoldsItsShare();
        long epoch = cluster.getTopology().getEpoch();
        cluster.runForSeconds(120);
        assertThat(cluster.getTopology().getEpoch()).isEqualTo(epoch);
    }

    @Test
    void aMembershipChangeFinishesDespiteRepeatedFailovers() {
        cluster.addNode("n7");
        for (int round = 0; round < 5; round++) {
            cluster.failOver();
            cluster.runForSeconds(round);
        }

        cluster.runUntilBacklogIsZero();

        assertEveryNodeHoldsItsShare();
    }

    @Test
    void aDryRunPredictsTheMovedBytesAndChangesNothing() {
        RemoveNodes change = new RemoveNodes(List.of("n3"));

        var preview = (ControllerResponse.PlanPreview) cluster.call(new ControllerRequest.ChangeMembers(change, true));

        assertThat(cluster.getTopology().getEpoch()).isEqualTo(1);
        assertThat(preview.storedBytes()).isEqualTo(STORED_BYTES);
        cluster.changeMembers(change);
        cluster.runUntilBacklogIsZero();
        assertThat(preview.moves().stream()
                        .mapToLong(move ->
                                move.usage().byteCount() * move.targetNodes().size())
                        .sum())
                .isCloseTo(cluster.getMovedBytes(), withinPercentage(5));
    }

    @Test
    void removedNodesLoseEveryReplicaAndCannotJoinAgain() {
        RemoveNodes change = new RemoveNodes(List.of("n1", "n2", "n3"));
        cluster.changeMembers(change);
        cluster.runUntilBacklogIsZero();

        assertThat(cluster.getTopology().getCluster().removedNodeIds()).containsExactlyInAnyOrder("n1", "n2", "n3");
        assertThat(cluster.arcs.values())
                .allSatisfy(arc -> assertThat(arc.descriptor.owners()).containsExactlyInAnyOrder("n4", "n5", "n6"));
        assertThat(cluster.changeMembers(change)).isInstanceOf(ControllerResponse.Committed.class);
        assertThat(((Response.ErrorResponse) cluster.addNode("n1")).message()).contains("was removed");
    }

    @Test
    void movesToANodeThatDiesAreSuperseded() {
        cluster.isMigrationSuspended = true;
        cluster.addNode("n7");
        cluster.runUntil(() -> cluster.getTopology().getPlacements().stream().anyMatch(row -> row.move() != null));
        cluster.downNodes.add("n7");
        cluster.isMigrationSuspended = false;

        cluster.runUntil(() -> cluster.getTopology().getPlacements().stream().noneMatch(Placement::isChanging));

        assertThat(cluster.getBacklogRecords()).isOne();
        assertThat(cluster.getStoredBytes("n7")).isZero();
        cluster.downNodes.clear();
        cluster.runUntil(() -> cluster.getStoredBytes("n7") > 0);
    }

    @Test
    void loweringTheFactorJustAfterANodeDiedLeavesNoArcWaitingForIt() {
        cluster.runForSeconds(5);
        cluster.downNodes.add("n2");
        cluster.call(new ControllerRequest.ChangeSettings(null, null, null, 1));

        cluster.runUntilBacklogIsZero();

        assertThat(cluster.history)
                .flatExtracting(Topology::getPlacements)
                .noneMatch(row -> row.getTargetOwners().equals(List.of("n2")));
        assertThat(cluster.getStoredBytes("n2")).isZero();
    }

    @Test
    void loweringTheFactorJustBeforeANodeDiesLeavesNoArcWaitingForIt() {
        cluster.runForSeconds(5);
        cluster.arcs.values().forEach(arc -> arc.isStalled = true);
        cluster.call(new ControllerRequest.ChangeSettings(null, null, null, 1));
        cluster.runUntil(() -> countArcsTargetingOnly("n2") > 0);
        cluster.downNodes.add("n2");

        cluster.runForSeconds(20);

        assertThat(countArcsTargetingOnly("n2")).isZero();
        cluster.arcs.values().forEach(arc -> arc.isStalled = false);
        cluster.runUntilBacklogIsZero();
        assertThat(cluster.getStoredBytes("n2")).isZero();
    }

    @Test
    void aNodeThatStaysDownIsRebuiltAfterTheDelayAndStaysAMember() {
        cluster.call(new ControllerRequest.ChangeSettings(null, null, 60_000L));
        cluster.downNodes.add("n2");

        cluster.runForSeconds(55);
        assertThat(cluster.getMovedBytes()).isZero();

        cluster.runUntil(() -> cluster.arcs.values().stream()
                .noneMatch(arc -> arc.descriptor.owners().contains("n2")));
        assertThat(cluster.getTopology().findMember("n2")).isNotNull();
    }

    @Test
    void anArcWithoutALeaderGetsNoPlacementOperation() {
        cluster.downNodes.addAll(List.of("n2", "n3"));
        cluster.addNode("n7");

        cluster.runUntil(() -> cluster.getStoredBytes("n7") > 0);
        cluster.runForSeconds(60);

        assertThat(cluster.getTopology().getPlacements())
                .filteredOn(row -> row.arc().owners().containsAll(cluster.downNodes))
                .isNotEmpty()
                .noneMatch(Placement::isChanging);
    }

    @Test
    void anOversizedArcIsSplitAndEveryEpochCoversAllPositions() {
        cluster.call(new ControllerRequest.ChangeSettings(null, FakeCluster.ARC_BYTES / 2, null));

        cluster.runUntil(() -> cluster.getTopology().getPlacement(1).arc().splitEpoch() > 0);

        assertThat(cluster.arcs.values()).allMatch(arc -> arc.usage.byteCount() <= FakeCluster.ARC_BYTES / 2);
        cluster.history.forEach(MembershipTest::assertArcsAreContiguous);
    }

    @Test
    void aDelayedCopyOfAChangeCannotUndoALaterOne() {
        var lowering = new ControllerRequest.ChangeSettings(null, null, null, 1, getEpoch());
        cluster.call(lowering);
        assertThat(cluster.call(lowering)).isInstanceOf(ControllerResponse.Committed.class);
        var reweighting = new ControllerRequest.ChangeMembers(new SetWeight("n2", 2), false, getEpoch());
        cluster.call(reweighting);
        cluster.call(new ControllerRequest.ChangeSettings(null, null, null, 3, getEpoch()));
        cluster.call(new ControllerRequest.ChangeMembers(new SetWeight("n2", 1), false, getEpoch()));

        assertStale(lowering);
        assertStale(reweighting);
        assertThat(cluster.getTopology().getSettings().replicationFactor()).isEqualTo(3);
        assertThat(cluster.getTopology().getMember("n2").weight()).isEqualTo(1);
    }

    @Test
    void anAbandonedChangeCannotFollowALaterOneThatHadNoEffect() {
        var abandoned = new ControllerRequest.ChangeMembers(new ReplaceNode("n3", "n2"), false, getEpoch());

        cluster.call(new ControllerRequest.ChangeMembers(new SetWeight("n2", 1), false, getEpoch()));

        assertStale(abandoned);
    }

    @Test
    void removingTheLastNodeOfAZoneIsRefused() {
        FakeCluster zoned = new FakeCluster(6, 3);

        Response response = zoned.changeMembers(new RemoveNodes(List.of("n1", "n4")));

        assertThat(((Response.ErrorResponse) response).message()).contains("too few zones");
        assertThat(zoned.getTopology().getEpoch()).isEqualTo(1);
    }

    @Test
    void removalThatPutsAMajorityOfFiveReplicasIntoOneZoneIsRefused() {
        FakeCluster zoned = new FakeCluster(7, 3);
        zoned.runForSeconds(5);
        zoned.call(new ControllerRequest.ChangeSettings(null, null, null, 5));
        assertThat(zoned.changeMembers(new RemoveNodes(List.of("n6")))).isNotInstanceOf(Response.ErrorResponse.class);

        Response response = zoned.changeMembers(new RemoveNodes(List.of("n5")));

        assertThat(response)
                .isInstanceOfSatisfying(
                        Response.ErrorResponse.class,
                        error -> assertThat(error.message()).contains("3 replicas of each arc instead of 2"));
        assertThat(zoned.changeMembers(new RemoveNodes(List.of("n7")))).isNotInstanceOf(Response.ErrorResponse.class);
    }

    static Stream<Arguments> listImpossibleChanges() {
        return Stream.of(
                Arguments.of(new RemoveNodes(List.of("n1", "n9")), "unknown node n9"),
                Arguments.of(new RemoveNodes(List.of("n1", "n2", "n3", "n4")), "too few nodes: 2"),
                Arguments.of(new RemoveNodes(List.of()), "nodeIds is empty"),
                Arguments.of(new ReplaceNode("n1", "n9"), "unknown node n9"),
                Arguments.of(new ReplaceNode("n1", "n1"), "cannot replace itself"),
                Arguments.of(new SetWeight("n1", Double.NaN), "weight is NaN"),
                Arguments.of(new SetWeight("n1", 0), "weight is 0"),
                Arguments.of(createJoin("other", "n7", "n7:7401"), "belongs to cluster other"),
                Arguments.of(createJoin(null, "n7", "n1:7401"), "in use by node n1"),
                Arguments.of(createJoin(null, "n1", "n7:7401"), "node id n1 is in use"),
                Arguments.of(createJoin(null, "n7", "n7"), "expected HOST:PORT"));
    }

    @ParameterizedTest
    @MethodSource("listImpossibleChanges")
    void anImpossibleChangeIsRefusedAtOnceAndChangesNothing(MemberChange change, String reason) {
        for (boolean isDryRun : List.of(true, false)) {
            var errorResponse =
                    (Response.ErrorResponse) cluster.send(new ControllerRequest.ChangeMembers(change, isDryRun))
                            .getFirst();
            assertThat(errorResponse.code()).isEqualTo(ErrorCode.INVALID_REQUEST);
            assertThat(errorResponse.message()).contains(reason);
        }
        cluster.runForSeconds(1);
        assertThat(cluster.getTopology().getEpoch()).isEqualTo(1);
    }

    private long getEpoch() {
        return cluster.getTopology().getEpoch();
    }

    private void assertStale(ControllerRequest request) {
        assertThat(cluster.call(request))
                .isInstanceOfSatisfying(
                        Response.ErrorResponse.class,
                        error -> assertThat(error.code()).isEqualTo(ErrorCode.CONDITION_FAILED));
    }

    private long countArcsTargetingOnly(String nodeId) {
        return cluster.getTopology().getPlacements().stream()
                .filter(row -> row.getTargetOwners().equals(List.of(nodeId)))
                .count();
    }

    private static AddNodes createJoin(String clusterId, String nodeId, String address) {
        return new AddNodes(clusterId, List.of(new Member(nodeId, address, "z0", nodeId, 1, false)));
    }

    private void assertEveryNodeHoldsItsShare() {
        List<Member> members = cluster.getTopology().getCluster().members();
        for (Member member : members) {
            assertThat(cluster.getStoredBytes(member.id()))
                    .isCloseTo(STORED_BYTES / members.size(), withinPercentage(5));
        }
    }

    private static void assertArcsAreContiguous(Topology topology) {
        Position end = Position.MIN;
        for (var interval : topology.getPlacements().stream()
                .map(row -> row.arc().extent().interval())
                .sorted(Comparator.comparing(interval -> interval.start()))
                .toList()) {
            assertThat(interval.start()).isEqualTo(end);
            end = interval.end();
        }
        assertThat(end).isEqualTo(Position.MAX.getSubtreeEnd());
    }
}
