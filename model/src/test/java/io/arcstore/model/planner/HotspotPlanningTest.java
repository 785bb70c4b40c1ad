package io.arcstore.model.planner;

import static io.arcstore.model.planner.ClusterModel.createLoad;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Arc;
import io.arcstore.model.Coordinate;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HotspotPlanningTest {
    private static final double SELLER_WRITES_PER_SECOND = 10_500;
    private static final double OTHER_WRITES_PER_SECOND = 24_500;

    private final Random random = new Random(1);

    @ParameterizedTest
    @CsvSource({"12,1,4", "24,1,4", "24,3,4", "24,1,7", "24,1,30", "240,3,4"})
    void noNodeAppliesAThirdOfTheWritesOfASplitRoot(int nodeCount, int zoneCount, int partitionCount) {
        ClusterModel cluster = createCluster(nodeCount, zoneCount);
        List<Long> partitionIds = addSeller(cluster, partitionCount);

        cluster.runUntilStable();

        Collection<Double> shares = cluster.sumByNode(id -> partitionIds.contains(id) ? 1.0 / partitionCount : 0)
                .values();
        assertThat(shares)
                .allMatch(share -> share < 1.0 / 3)
                .filteredOn(share -> share > 0)
                .hasSizeGreaterThanOrEqualTo(12);
        assertThat(cluster.getPeerCounts().getMax()).isLessThanOrEqualTo(32);
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 7, 30})
    void noisyRatesDoNotMakePartitionsOrLeadersOscillate(int partitionCount) {
        ClusterModel cluster = createCluster(12, 1);
        addSeller(cluster, partitionCount);
        cluster.runUntilStable();

        int lateChangeCount = 0;
        for (int round = 0; round < 200; round++) {
            Plan plan = Planner.plan(cluster.getTopology(), PlanInput.ofLoads(cluster.getNoisyLoads(0, 0.2, random)));
            cluster.completePlan(plan);
            lateChangeCount +=
                    round < 100 ? 0 : plan.moves().size() + plan.leaderChanges().size();
        }

        assertThat(lateChangeCount).isZero();
    }

    @Test
    void leadersOfHotPartitionsAreSeparatedWhereReplicasCannotBe() {
        ClusterModel cluster = createCluster(3, 1);
        List<Long> partitionIds = addSeller(cluster, 3);

        cluster.runUntilStable();

        assertThat(partitionIds)
                .extracting(id -> cluster.placements.get(id).preferredLeader())
                .doesNotHaveDuplicates();
    }

    @Test
    void rootBelowTheSplitSizeDoesNotExpelTheOtherArcsOfItsNodes() {
        ClusterModel cluster = new ClusterModel(24, 1).fillArcs(300e6, 1000, 0.1, random);
        cluster.runUntilStable();
        long arcId = cluster.getDataArcs().get(0).id();
        cluster.loads.put(arcId, ClusterModel.createLoad(100e6, SELLER_WRITES_PER_SECOND));

        cluster.runUntilStable();

        assertThat(cluster.sumByNode(id -> 1).values()).allMatch(replicaCount -> replicaCount >= 50);
    }

    private ClusterModel createCluster(int nodeCount, int zoneCount) {
        return new ClusterModel(nodeCount, zoneCount).fillArcs(1e9 * nodeCount, OTHER_WRITES_PER_SECOND, 0.1, random);
    }

    /** Cuts one root into equal partitions that start on the same owners, and returns their ids. */
    private static List<Long> addSeller(ClusterModel cluster, int partitionCount) {
        List<Position> boundaries = IntStream.range(1, partitionCount)
                .mapToObj(index ->
                        PositionCodec.encode(Coordinate.parse("sellers/7/orders/" + index), RootDepths.DEFAULT))
                .collect(Collectors.toCollection(ArrayList::new));
        Arc arc = cluster.getTopology().getArcIndex().findContaining(boundaries.get(0));
        long rootHash = boundaries.get(0).getRootHash();
        boundaries.add(0, Position.fromHash(rootHash));
        boundaries.add(Position.fromHash(rootHash + 1));
        List<Long> ids = cluster.replaceArc(
                arc.id(), ClusterModel.divideInterval(arc.extent().interval(), boundaries));
        List<Long> partitionIds = ids.subList(1, ids.size() - 1);
        partitionIds.forEach(id ->
                cluster.loads.put(id, createLoad(4.5e9 / partitionCount, SELLER_WRITES_PER_SECOND / partitionCount)));
        return partitionIds;
    }
}
