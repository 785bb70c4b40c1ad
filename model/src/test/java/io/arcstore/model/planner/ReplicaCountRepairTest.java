package io.arcstore.model.planner;

import static io.arcstore.model.planner.ClusterModel.createMembers;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Arc;
import io.arcstore.model.Member;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaCountRepairTest {
    private final Random random = new Random(1);

    @ParameterizedTest
    @CsvSource({"1,3,3,1", "1,3,12,3", "1,5,7,1", "3,5,240,1", "3,5,60,3", "5,3,240,4", "5,3,9,3", "3,1,3,1", "3,1,24,3"
    })
    void everyArcGetsTheNewFactorWithLittleExtraCopying(int oldFactor, int newFactor, int nodeCount, int zoneCount) {
        ClusterModel cluster = createCluster(oldFactor, nodeCount, zoneCount);
        cluster.setReplicationFactor(newFactor);

        double movedFraction = cluster.runUntilStable();

        assertThat(movedFraction).isLessThan(Math.max(0, 1 - (double) oldFactor / newFactor) + 0.02);
        assertThat(cluster.getDataArcs()).allMatch(arc -> arc.owners().size() == newFactor);
        assertThat(cluster.getOwners(Arc.CONTROLLER_ID)).hasSizeGreaterThanOrEqualTo(newFactor);
        assertThat(cluster.countLeastDistinct(Member::zone)).isEqualTo(Math.min(newFactor, zoneCount));
        assertThat(cluster.getByteRatios().getMax()).isLessThan(1.05);
        assertThat(cluster.getPeerCounts().getMax()).isLessThanOrEqualTo(16 * Math.max(1, newFactor - 1));
    }

    @Test
    void loweringFromFiveShrinksTheController() {
        ClusterModel cluster = createCluster(5, 9, 3);
        cluster.setReplicationFactor(3);
        cluster.runUntilStable();

        assertThat(cluster.getOwners(Arc.CONTROLLER_ID))
                .map(nodeId -> cluster.getTopology().getMember(nodeId).zone())
                .hasSize(3)
                .doesNotHaveDuplicates();
    }

    @Test
    void loweringToOneCopySplitsNoArc() {
        ClusterModel cluster = createCluster(3, 5, 1);
        int arcCount = cluster.getDataArcs().size();

        cluster.setReplicationFactor(1);
        cluster.runUntilStable();

        assertThat(cluster.getDataArcs()).hasSize(arcCount);
    }

    @Test
    void loweringKeepsNoReplicaOnAnUnreachableNode() {
        ClusterModel cluster = createCluster(3, 3, 1);
        cluster.setReplicationFactor(1);

        cluster.completePlan(planWithUnreachableNode(cluster, "n1"));

        assertThat(cluster.getDataArcs())
                .allMatch(arc -> arc.owners().size() == 1 && !arc.owners().contains("n1"));
    }

    @Test
    void raisingWaitsUntilEnoughNodesAreReachable() {
        ClusterModel cluster = createCluster(1, 3, 1);
        cluster.setReplicationFactor(3);

        cluster.completePlan(planWithUnreachableNode(cluster, "n1"));

        assertThat(cluster.getDataArcs())
                .filteredOn(arc -> !arc.owners().contains("n1"))
                .isNotEmpty()
                .allMatch(arc -> arc.owners().size() == 1);
    }

    private ClusterModel createCluster(int replicationFactor, int nodeCount, int zoneCount) {
        ClusterModel cluster = new ClusterModel(replicationFactor, createMembers(0, nodeCount, zoneCount))
                .fillArcs(1e9 * nodeCount, 0, 0.2, random);
        cluster.runUntilStable();
        return cluster;
    }

    private static Plan planWithUnreachableNode(ClusterModel cluster, String nodeId) {
        return Planner.plan(
                cluster.getTopology(),
                new PlanInput(cluster.loads, Map.of(), Set.of(), Set.of(nodeId), Map.of(), true));
    }
}
