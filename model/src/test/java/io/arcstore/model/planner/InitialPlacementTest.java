package io.arcstore.model.planner;

import static io.arcstore.model.planner.ClusterModel.createMember;
import static io.arcstore.model.planner.ClusterModel.createMembers;
import static io.arcstore.model.planner.ClusterModel.createSettings;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.model.Arc;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.Member;
import io.arcstore.model.Position;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class InitialPlacementTest {
    @ParameterizedTest
    @CsvSource({
        "1,1,1,1",
        "1,2,1,1",
        "1,4,2,3",
        "3,3,1,3",
        "3,4,1,3",
        "3,6,3,3",
        "3,6,2,3",
        "3,13,1,3",
        "3,24,4,3",
        "3,25,4,3",
        "3,26,1,3",
        "3,240,3,5",
        "3,260,4,5",
        "5,5,1,5",
        "5,9,3,5",
        "5,20,5,5"
    })
    void arcsCoverAllPositionsAndAreBalanced(int factor, int nodeCount, int zoneCount, int controllerCount) {
        ClusterModel cluster = new ClusterModel(factor, createMembers(0, nodeCount, zoneCount));

        Position expectedStart = Position.MIN;
        for (Arc arc : cluster.getDataArcs()) {
            assertThat(arc.extent().interval().start()).isEqualTo(expectedStart);
            assertThat(arc.extent().interval().isEmpty()).isFalse();
            assertThat(arc.owners()).hasSize(factor).doesNotHaveDuplicates();
            expectedStart = arc.extent().interval().end();
        }
        assertThat(expectedStart).isEqualTo(Position.MAX);
        assertThat(cluster.getOwners(Arc.CONTROLLER_ID))
                .hasSize(controllerCount)
                .doesNotHaveDuplicates();
        assertThat(cluster.countLeastDistinct(Member::zone)).isEqualTo(Math.min(factor, zoneCount));
        assertThat(cluster.sumByNode(id -> 1).values()).allMatch(count -> count >= 48 && count <= 96);
        assertThat(cluster.getWidthRatios().getMax()).isLessThan(1.02);
        assertThat(cluster.getLeaderRatios().getMax()).isLessThan(1.15);
        assertThat(cluster.getPeerCounts().getMax()).isLessThanOrEqualTo(20);
        assertThat(cluster.createPlan().isEmpty()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"24,4", "25,4", "240,4", "260,4", "260,1", "1000,4"})
    void peerCountDoesNotDependOnTheNodeCount(int nodeCount, int zoneCount) {
        ClusterModel cluster = new ClusterModel(3, createMembers(0, nodeCount, zoneCount));

        assertThat(cluster.getPeerCounts().getAverage()).isLessThan(8.5);
        assertThat(cluster.countLeastDistinct(Member::zone)).isEqualTo(Math.min(3, zoneCount));
    }

    @Test
    void hashWidthFollowsWeight() {
        ClusterModel cluster = new ClusterModel(
                3,
                IntStream.range(0, 14)
                        .mapToObj(index -> createMember(index, 1, 1 + index % 4 * 0.7))
                        .toList());

        assertThat(cluster.getWidthRatios().getMin()).isGreaterThan(0.97);
        assertThat(cluster.getWidthRatios().getMax()).isLessThan(1.03);
    }

    @ParameterizedTest
    @CsvSource({"1,3", "1,4", "3,4"})
    void ownersAreOnDistinctMachines(int zoneCount, int machineCount) {
        List<Member> members = IntStream.range(0, 12)
                .mapToObj(index -> new Member(
                        "n" + index, "a" + index, "z" + index % zoneCount, "m" + index % machineCount, 1, false))
                .toList();

        assertThat(new ClusterModel(3, members).countLeastDistinct(Member::machine))
                .isEqualTo(3);
    }

    @Test
    void invalidMembersAreRefusedWithTheCause() {
        assertRefused(3, createMembers(0, 2, 1), "too few nodes");
        assertRefused(2, createMembers(0, 3, 1), "replication factor is 2");
        assertRefused(1, List.of(createMember(0, 1, 1), createMember(0, 1, 1)), "duplicate node id n0");
        Member sameAddress = new Member("other", "host0:1", "z", "m", 1, false);
        assertRefused(1, List.of(createMember(0, 1, 1), sameAddress), "duplicate address host0:1");
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, -1, Double.NaN, Double.POSITIVE_INFINITY})
    void invalidWeightIsRefused(double weight) {
        assertRefused(1, List.of(createMember(0, 1, weight)), "weight of node n0");
    }

    private static void assertRefused(int factor, List<Member> members, String expectedMessage) {
        assertThatThrownBy(() -> InitialPlacement.create("cluster", createSettings(factor), members))
                .isInstanceOf(ArcstoreException.class)
                .hasMessageContaining(expectedMessage);
    }
}
