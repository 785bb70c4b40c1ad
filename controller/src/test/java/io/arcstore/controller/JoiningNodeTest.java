package io.arcstore.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.arcstore.protocol.ControllerRequest;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a growth counts as complete while a member is down. */
class JoiningNodeTest {
    private final FakeCluster cluster = new FakeCluster(6, 1);

    @Test
    void growthDuringADrainWaitsForAJoiningNodeThatIsDown() {
        cluster.call(new ControllerRequest.Drain(cluster.getTopology().getEpoch(), List.of("n1")));
        cluster.isMigrationSuspended = true;
        cluster.addNode("n7");
        cluster.runForSeconds(10);
        cluster.downNodes.add("n7");
        cluster.runForSeconds(20);
        cluster.isMigrationSuspended = false;
        cluster.runForSeconds(40);

        assertThat(cluster.getBacklogRecords()).isPositive();

        cluster.downNodes.clear();
        cluster.runUntilBacklogIsZero();

        assertThat(cluster.getStoredBytes("n7")).isCloseTo(6 * 60 * FakeCluster.ARC_BYTES / 7, withinPercentage(5));
    }

    @Test
    void removalOfAJoiningNodeThatIsDownEndsTheGrowth() {
        cluster.downNodes.add("n7");
        cluster.addNode("n7");
        cluster.runForSeconds(40);

        assertThat(cluster.getBacklogRecords()).isPositive();

        cluster.changeMembers(new ControllerRequest.RemoveNodes(List.of("n7")));
        cluster.runUntilBacklogIsZero();

        assertThat(cluster.getTopology().findMember("n7")).isNull();
    }

    @Test
    void growthWaitsAcrossAFailoverForAJoiningNodeThatOwnsOneArc() {
        cluster.arcs.values().forEach(arc -> arc.isStalled = true);
        cluster.addNode("n7");
        cluster.runForSeconds(10);
        long movingArcId = cluster.getTopology().getPlacements().stream()
                .filter(row -> row.getTargetOwners().contains("n7"))
                .mapToLong(row -> row.arc().id())
                .max()
                .orElseThrow();
        cluster.arcs.get(movingArcId).isStalled = false;
        cluster.runUntil(() ->
                cluster.getTopology().getPlacement(movingArcId).arc().owners().contains("n7"));
        cluster.downNodes.add("n7");
        cluster.failOver();
        cluster.runForSeconds(30);
        cluster.arcs.values().forEach(arc -> arc.isStalled = false);
        cluster.runForSeconds(60);

        assertThat(cluster.getBacklogRecords()).as("backlog after the failover").isPositive();
    }

    @Test
    void removalCompletesBesideARebuiltMemberAfterAFailover() {
        cluster.call(new ControllerRequest.ChangeSettings(null, null, 300_000L));
        cluster.downNodes.add("n6");
        cluster.runForSeconds(310);
        cluster.runUntilBacklogIsZero();
        cluster.failOver();

        cluster.changeMembers(new ControllerRequest.RemoveNodes(List.of("n5")));
        cluster.runUntil(() -> cluster.getTopology().findMember("n5") == null);
        cluster.runForSeconds(60);

        assertThat(cluster.getBacklogRecords()).as("backlog after the removal").isZero();
    }

    @Test
    void nodeOfACompletedGrowthDoesNotDelayTheNextOne() {
        cluster.addNode("n7");
        cluster.runUntilBacklogIsZero();
        cluster.downNodes.add("n7");

        cluster.addNode("n8");
        cluster.runUntilBacklogIsZero();

        assertThat(cluster.getStoredBytes("n8")).isPositive();
    }

    @Test
    void growthCompletesWhileAnOlderMemberIsDown() {
        cluster.downNodes.add("n3");
        cluster.runForSeconds(20);

        cluster.addNode("n7");
        cluster.runUntilBacklogIsZero();

        assertThat(cluster.getStoredBytes("n7")).isPositive();
        assertThat(cluster.getStoredBytes("n3")).isPositive();
    }

    @ParameterizedTest
    @ValueSource(doubles = {2, 0.5})
    void backlogIsZeroOnlyOnceAReweightedNodeThatWasDownHasItsShare(double weight) {
        cluster.downNodes.add("n6");
        cluster.runForSeconds(20);
        cluster.changeMembers(new ControllerRequest.SetWeight("n6", weight));
        cluster.runForSeconds(60);

        cluster.downNodes.clear();
        cluster.runUntilBacklogIsZero();

        assertThat(cluster.getStoredBytes("n6"))
                .isCloseTo((long) (6 * 60 * FakeCluster.ARC_BYTES * weight / (5 + weight)), withinPercentage(10));
    }
}
