package io.arcstore.model.planner;

import static io.arcstore.model.planner.ClusterModel.createMember;
import static io.arcstore.model.planner.ClusterModel.createMembers;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Arc;
import io.arcstore.model.Member;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RebalancingTest {
    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 4})
    void growingFrom240To260MovesAtMost8Percent(int zoneCount) {
        ClusterModel cluster = new ClusterModel(240, zoneCount).fillLikeCustomer(random);

        cluster.members.addAll(createMembers(240, 260, zoneCount));

        assertThat(cluster.runUntilStable()).isBetween(0.07, 0.08);
        assertThat(cluster.getByteRatios().getMax()).isLessThan(1.03);
        assertThat(cluster.getLeaderRatios().getMax()).isLessThan(1.1);
        assertThat(cluster.getPeerCounts().getMax()).isLessThanOrEqualTo(32);
        assertThat(cluster.countLeastDistinct(Member::zone)).isEqualTo(Math.min(3, zoneCount));
    }

    @ParameterizedTest
    @CsvSource({"3e8,0.01", "3e8,0.2", "1e10,0.05", "1e10,0.5"})
    void growingFrom12To13MovesAtMost5PercentAboveTheMinimum(double totalBytes, double spread) {
        for (int trial = 0; trial < 20; trial++) {
            ClusterModel cluster = new ClusterModel(12, 1).fillArcs(totalBytes, 5000, spread, random);
            cluster.runUntilStable();

            cluster.members.add(createMember(12, 1, 1));

            assertThat(cluster.runUntilStable()).isLessThanOrEqualTo(1.05 / 13);
            assertBalanced(cluster);
        }
    }

    @ParameterizedTest
    @CsvSource({"60,1", "60,4", "240,4"})
    void peerSetsStayBoundedOver50RandomChanges(int nodeCount, int zoneCount) {
        ClusterModel cluster = new ClusterModel(nodeCount, zoneCount).fillLikeCustomer(random);

        for (int step = 0; step < 50; step++) {
            cluster.changeMembers(step, zoneCount, random);
            cluster.runUntilStable();

            assertThat(cluster.getPeerCounts().getMax()).isLessThanOrEqualTo(32);
            assertThat(cluster.members).noneMatch(Member::isLeaving);
        }
        assertBalanced(cluster);
        assertThat(cluster.countLeastDistinct(Member::zone)).isEqualTo(Math.min(3, zoneCount));
    }

    @ParameterizedTest
    @ValueSource(ints = {7, 9, 13, 24})
    void removingOneNodeMovesOnlyItsOwnBytes(int nodeCount) {
        for (int index = 0; index < nodeCount; index++) {
            ClusterModel cluster = new ClusterModel(nodeCount, 1).fillArcs(1e9, 0, 0.1, random);
            cluster.runUntilStable();
            double minimumBytes = cluster.sumByNode(cluster::getBytes).get("n" + index);

            cluster.updateMember("n" + index, 1, true);

            assertThat(cluster.completePlan(cluster.createPlan()) / minimumBytes)
                    .isBetween(1.0, 1.02);
            assertThat(cluster.runUntilStable()).isZero();
            assertBalanced(cluster);
        }
    }

    @Test
    void balancingKeepsTheLeaderOfTheController() {
        ClusterModel cluster = createFilledCluster();
        String leaderId = cluster.placements.get(Arc.CONTROLLER_ID).preferredLeader();

        cluster.updateMember(leaderId, 0.3, false);
        cluster.runUntilStable();

        assertThat(cluster.placements.get(Arc.CONTROLLER_ID).preferredLeader()).isEqualTo(leaderId);
    }

    @Test
    void committedPlanLeavesNothingToMove() {
        ClusterModel cluster = createFilledCluster();
        cluster.members.addAll(createMembers(24, 27, 1));
        Plan plan = cluster.createPlan();

        cluster.commitPlan(plan);

        assertThat(plan.moves()).isNotEmpty();
        assertThat(cluster.createPlan().moves()).isEmpty();
        assertThat(cluster.createPlan().leaderChanges()).isEmpty();
    }

    @Test
    void noisyReportsCauseNoMoves() {
        ClusterModel cluster = createFilledCluster();

        for (int trial = 0; trial < 50; trial++) {
            PlanInput input = PlanInput.ofLoads(cluster.getNoisyLoads(0.03, 0.5, random));

            assertThat(Planner.plan(cluster.getTopology(), input).isEmpty()).isTrue();
        }
    }

    @Test
    void bytesAndLeadersFollowANewWeight() {
        ClusterModel cluster = createFilledCluster();

        cluster.updateMember("n5", 2, false);
        cluster.runUntilStable();

        assertBalanced(cluster);
        assertThat(cluster.getLeaderRatios().getMin()).isGreaterThan(0.85);
    }

    @Test
    void removingThreeOfSixNodesEmptiesThemAndMovesTheController() {
        ClusterModel cluster = new ClusterModel(6, 1).fillArcs(1e9, 0, 0.2, random);
        List<String> removedIds = cluster.getOwners(Arc.CONTROLLER_ID);

        removedIds.forEach(nodeId -> cluster.updateMember(nodeId, 1, true));
        cluster.runUntilStable();

        assertThat(cluster.members).hasSize(3);
        assertThat(cluster.getOwners(Arc.CONTROLLER_ID)).hasSize(3).doesNotContainAnyElementsOf(removedIds);
    }

    @Test
    void replacementInheritsExactlyTheReplicasOfTheOldNode() {
        ClusterModel cluster = createFilledCluster();
        long expectedBytes = cluster.sumByNode(cluster::getBytes).get("n3").longValue();
        cluster.updateMember("n3", 1, true);
        cluster.members.add(createMember(24, 1, 1));

        Plan plan = Planner.plan(
                cluster.getTopology(),
                new PlanInput(cluster.loads, Map.of(), Set.of(), Set.of(), Map.of("n3", "n24"), true));

        assertThat(plan.moves()).allMatch(move -> move.targetOwners().contains("n24"));
        assertThat(cluster.completePlan(plan)).isEqualTo(expectedBytes).isEqualTo(plan.movedBytes());
    }

    @Test
    void failedNodeIsRebuiltWithoutUsingAvoidedNodesEvenWhenRebalancingIsOff() {
        ClusterModel cluster = createFilledCluster();
        Map<String, Double> bytesBefore = cluster.sumByNode(cluster::getBytes);

        long copiedBytes = cluster.completePlan(Planner.plan(
                cluster.getTopology(),
                new PlanInput(cluster.loads, Map.of(), Set.of("n1"), Set.of("n2"), Map.of(), false)));

        assertThat(copiedBytes).isEqualTo(bytesBefore.get("n1").longValue());
        assertThat(cluster.sumByNode(cluster::getBytes))
                .containsEntry("n1", 0.0)
                .containsEntry("n2", bytesBefore.get("n2"));
    }

    @Test
    void removalWaitsWhileTheRestOfItsZoneIsDown() {
        for (Set<String> failedIds : List.of(Set.<String>of(), Set.of("n4"))) {
            ClusterModel cluster = new ClusterModel(6, 3);
            cluster.updateMember("n1", 1, true);
            double replicaCount = cluster.sumByNode(arcId -> 1).get("n1");

            cluster.completePlan(Planner.plan(
                    cluster.getTopology(),
                    new PlanInput(cluster.loads, Map.of(), failedIds, Set.of("n1", "n4"), Map.of(), true)));
            assertThat(cluster.sumByNode(arcId -> 1)).containsEntry("n1", replicaCount);

            cluster.runUntilStable();
            assertThat(cluster.countLeastDistinct(Member::zone)).isEqualTo(3);
            assertThat(cluster.getDataArcs()).noneMatch(arc -> arc.owners().contains("n1"));
        }
    }

    private ClusterModel createFilledCluster() {
        ClusterModel cluster = new ClusterModel(24, 1).fillArcs(1e10, 20_000, 0.2, random);
        cluster.runUntilStable();
        return cluster;
    }

    private static void assertBalanced(ClusterModel cluster) {
        assertThat(cluster.getByteRatios().getMin()).isGreaterThan(0.95);
        assertThat(cluster.getByteRatios().getMax()).isLessThan(1.05);
    }
}
