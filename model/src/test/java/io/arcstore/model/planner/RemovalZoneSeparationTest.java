package io.arcstore.model.planner;

import static io.arcstore.model.planner.ClusterModel.createMembers;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Member;
import io.arcstore.model.Topology;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No move that is planned during a removal raises the number of replicas in the fullest zone of its arc. */
class RemovalZoneSeparationTest {
    private static final int SEED_COUNT = 30;
    private static final double NODE_BYTES = 1e9;

    @Test
    void removalFromTwoZonesWaitsForTheNodeThatIsDown() {
        ClusterModel cluster = new ClusterModel(6, 3);
        cluster.updateMember("n0", 1, true);
        cluster.updateMember("n1", 1, true);

        completeCheckedPlan(cluster, Set.of("n3"), "n3 is down");

        assertThat(cluster.sumByNode(arcId -> 1)).containsEntry("n1", 0.0);
        assertRemovalCompletes(cluster, "n3 is up");
    }

    @Test
    void removalFromTwoZonesWaitsForTheNodeThatIsFull() {
        ClusterModel cluster = new ClusterModel(6, 3).fillArcs(2 * NODE_BYTES, 0, 0.2, new Random(1));
        cluster.runUntilStable();
        cluster.capacityBytes.put("n3", (long) (1.3 * NODE_BYTES));
        cluster.updateMember("n0", 1, true);
        cluster.updateMember("n1", 1, true);

        completeCheckedPlan(cluster, Set.of(), "n3 is full");

        assertRemovalCompletes(cluster, "n3 has space");
    }

    @ParameterizedTest
    @CsvSource({"3,2", "3,3", "3,4", "5,2", "5,3", "5,5"})
    void randomRemovalsWithDownAndFullNodesKeepZonesSeparate(int replicationFactor, int zoneCount) {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Random random = new Random(seed);
            int nodeCount = replicationFactor + 3 + random.nextInt(8);
            ClusterModel cluster = new ClusterModel(replicationFactor, createMembers(0, nodeCount, zoneCount))
                    .fillArcs(NODE_BYTES * nodeCount / replicationFactor, 0, 0.2, random);
            cluster.runUntilStable();

            for (int round = 0; round < 4; round++) {
                removeRandomMembers(cluster, replicationFactor, random);
                Set<String> downNodeIds = new HashSet<>();
                cluster.capacityBytes.clear();
                for (Member member : cluster.members) {
                    switch (random.nextInt(6)) {
                        case 0 -> downNodeIds.add(member.id());
                        case 1 -> cluster.capacityBytes.put(member.id(), (long) (NODE_BYTES * random.nextDouble(1, 2)));
                        default -> {}
                    }
                }
                completeCheckedPlan(cluster, downNodeIds, "seed " + seed + ", round " + round);
            }

            assertRemovalCompletes(cluster, "seed " + seed + " without faults");
        }
    }

    /** Marks up to two members as leaving, but none whose removal would force more replicas into a zone. */
    private static void removeRandomMembers(ClusterModel cluster, int replicationFactor, Random random) {
        int zoneLimit = computeZoneLimit(cluster, replicationFactor);
        for (int attempt = 0; attempt < 2; attempt++) {
            Member member = cluster.members.get(random.nextInt(cluster.members.size()));
            cluster.updateMember(member.id(), 1, true);
            if (computeZoneLimit(cluster, replicationFactor) > zoneLimit) {
                cluster.updateMember(member.id(), 1, false);
            }
        }
    }

    /** Returns the fewest replicas in the fullest zone that the staying members allow, or the maximum integer if they are too few. */
    private static int computeZoneLimit(ClusterModel cluster, int replicationFactor) {
        Collection<Long> zoneSizes = countByZone(
                cluster.members.stream().filter(member -> !member.isLeaving()).toList());
        return IntStream.rangeClosed(1, replicationFactor)
                .filter(limit -> zoneSizes.stream()
                                .mapToLong(size -> Math.min(size, limit))
                                .sum()
                        >= replicationFactor)
                .findFirst()
                .orElse(Integer.MAX_VALUE);
    }

    private static void assertRemovalCompletes(ClusterModel cluster, String description) {
        cluster.capacityBytes.clear();
        completeCheckedPlan(cluster, Set.of(), description);
        cluster.runUntilStable();
        assertThat(cluster.members).as(description).noneMatch(Member::isLeaving);
    }

    private static void completeCheckedPlan(ClusterModel cluster, Set<String> downNodeIds, String description) {
        Topology topology = cluster.getTopology();
        Plan plan = Planner.plan(
                topology, new PlanInput(cluster.loads, cluster.capacityBytes, Set.of(), downNodeIds, Map.of(), true));
        for (Plan.OwnerChange move : plan.moves()) {
            List<String> owners = cluster.getOwners(move.arcId());
            assertThat(countReplicasInFullestZone(topology, move.targetOwners()))
                    .as("%s: arc %d from %s to %s", description, move.arcId(), owners, move.targetOwners())
                    .isLessThanOrEqualTo(countReplicasInFullestZone(topology, owners));
        }
        cluster.completePlan(plan);
    }

    private static long countReplicasInFullestZone(Topology topology, List<String> owners) {
        return Collections.max(
                countByZone(owners.stream().map(topology::getMember).toList()));
    }

    private static Collection<Long> countByZone(List<Member> members) {
        return members.stream()
                .collect(Collectors.groupingBy(Member::zone, Collectors.counting()))
                .values();
    }
}
