package io.arcstore.model.planner;

import static io.arcstore.model.planner.ClusterModel.createMember;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Member;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DiskReliefTest {
    private static final long NODE_BYTES = 2_500_000_000L;

    private final Random random = new Random(1);
    private final ClusterModel cluster = new ClusterModel(12, 1).fillArcs(4.0 * NODE_BYTES, 0, 0.2, random);

    @BeforeEach
    void balanceCluster() {
        cluster.runUntilStable();
    }

    @Test
    void removalWaitsForSpaceInItsZoneInsteadOfMergingZones() {
        ClusterModel zoned = new ClusterModel(6, 3).fillArcs(2.0 * NODE_BYTES, 0, 0.2, random);
        zoned.runUntilStable();
        zoned.capacityBytes.put("n0", (long) (1.5 * NODE_BYTES));
        zoned.updateMember("n3", 1, true);

        zoned.runUntilStable();
        assertThat(zoned.countLeastDistinct(Member::zone)).isEqualTo(3);

        zoned.capacityBytes.remove("n0");
        zoned.runUntilStable();
        assertThat(zoned.getDataArcs()).noneMatch(arc -> arc.owners().contains("n3"));
    }

    @Test
    void fillingNodeLosesReplicasAndNoiseInItsCapacityMovesNoneBack() {
        cluster.capacityBytes.put("n3", NODE_BYTES);

        cluster.runUntilStable();

        assertThat(getStoredBytes("n3") / NODE_BYTES).isBetween(0.8, 0.85);
        for (int report = 0; report < 20; report++) {
            cluster.capacityBytes.put("n3", (long) (NODE_BYTES * random.nextDouble(0.96, 1.04)));
            assertThat(cluster.createPlan().moves()).isEmpty();
        }
    }

    @Test
    void nodeGetsItsShareBackWhenItsDiskHasRoomAgain() {
        cluster.capacityBytes.put("n3", 0L);
        cluster.runUntilStable();
        assertThat(getStoredBytes("n3")).isZero();

        cluster.capacityBytes.put("n3", 2 * NODE_BYTES);
        cluster.runUntilStable();

        assertThat(getStoredBytes("n3") / NODE_BYTES).isBetween(0.95, 1.05);
    }

    @Test
    void newNodeWithASmallDiskGetsOnlyWhatFits() {
        cluster.members.add(createMember(12, 1, 1));
        cluster.capacityBytes.put("n12", NODE_BYTES / 2);

        cluster.completePlan(cluster.createPlan());

        assertThat(getStoredBytes("n12") / NODE_BYTES).isBetween(0.35, 0.4);
    }

    @Test
    void pendingMovesToADiskThatFillsAreCancelled() {
        cluster.members.add(createMember(12, 1, 1));
        Plan growth = cluster.createPlan();
        cluster.commitPlan(growth);

        cluster.capacityBytes.put("n12", 0L);
        cluster.commitPlan(cluster.createPlan());

        assertThat(getStoredBytes("n12")).isZero();
        // Balancing may move a few arcs between the other nodes.
        assertThat(cluster.getDataArcs())
                .filteredOn(arc -> !arc.owners().containsAll(cluster.getOwners(arc.id())))
                .hasSizeLessThan(growth.moves().size() / 10);
    }

    @Test
    void removalFillsNoDiskAndWaitsWithWhatDoesNotFit() {
        long capacityBytes = (long) (1.17 * NODE_BYTES);
        cluster.members.forEach(member -> cluster.capacityBytes.put(member.id(), capacityBytes));

        cluster.updateMember("n3", 1, true);
        cluster.runUntilStable();

        assertThat(getStoredBytes("n3") / NODE_BYTES).isBetween(0.3, 0.7);
        assertThat(cluster.sumByNode(cluster::getBytes).values()).allMatch(bytes -> bytes < 0.9 * capacityBytes);
    }

    @Test
    void nothingMovesWhenEveryDiskIsFull() {
        cluster.members.forEach(member -> cluster.capacityBytes.put(member.id(), NODE_BYTES));

        assertThat(cluster.createPlan().moves()).isEmpty();
    }

    private double getStoredBytes(String nodeId) {
        return cluster.sumByNode(cluster::getBytes).get(nodeId);
    }
}
