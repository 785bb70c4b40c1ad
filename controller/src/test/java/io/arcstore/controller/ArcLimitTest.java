package io.arcstore.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Member;
import io.arcstore.model.Position;
import io.arcstore.model.Split;
import io.arcstore.model.Topology;
import io.arcstore.model.TopologyDelta;
import io.arcstore.model.planner.PlanInput;
import io.arcstore.model.planner.Planner;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.Response;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ArcLimitTest {
    @Test
    void theSmallestArcSizeUsesAtMostHalfOfTheLimitAndGrowthStillCompletes() {
        FakeCluster cluster = new FakeCluster(3, 1);

        cluster.call(new ControllerRequest.ChangeSettings(null, 1024L, null));

        for (int second = 0; second < 60; second++) {
            cluster.runForSeconds(1);
            assertThat(cluster.arcs.size()).isLessThanOrEqualTo(500);
        }
        assertThat(cluster.arcs.size()).isGreaterThanOrEqualTo(250);
        cluster.addNode("n4");
        cluster.runUntilBacklogIsZero();
    }

    @Test
    void thePlannerRequestsOnlyTheSplitsThatFit() {
        Topology base = new FakeCluster(3, 1, 3).getTopology();
        Topology nearlyFull = base.apply(draftSplit(base, 1, 980));

        assertThat(Planner.plan(base, PlanInput.ofLoads(Map.of())).splits()).hasSize(3);
        assertThat(Planner.plan(nearlyFull, PlanInput.ofLoads(Map.of())).splits())
                .hasSize(1);
    }

    @Test
    void aDraftCountsPendingSplitsAndDropsOneBeyondTheLimit() {
        Topology base = new FakeCluster(3, 1, 989).getTopology();

        Topology pending = base.apply(draftSplit(base, 1, 6));

        assertThat(draftSplit(pending, 2, 4).placements()).hasSize(1);
        assertThat(draftSplit(pending, 2, 5).placements()).isEmpty();
    }

    @Test
    void aRequestedSplitIsRefusedAtTheLimit() {
        Response response = new FakeCluster(3, 1, 999)
                .call(new ControllerRequest.SplitRoot("sellers/7/orders", new ControllerRequest.Stripes(4)));

        assertRefused(response, "1000 arcs");
    }

    @Test
    void aChangeThatConcentratesTooManyReplicasIsRefused() {
        FakeCluster cluster = new FakeCluster(6, 1, 4000);

        assertRefused(cluster.changeMembers(new ControllerRequest.SetWeight("n1", 1000)), "4001 replicas");
        assertRefused(
                cluster.changeMembers(new ControllerRequest.RemoveNodes(List.of("n4", "n5", "n6"))), "4001 replicas");
        assertRefused(cluster.call(new ControllerRequest.ChangeSettings(null, null, null, 5)), "3334 replicas");
        assertThat(cluster.getTopology().getEpoch()).isEqualTo(1);
    }

    @Test
    void aNodeOfNegligibleWeightAddsNoArc() {
        FakeCluster cluster = new FakeCluster(3, 1);

        cluster.changeMembers(
                new ControllerRequest.AddNodes(null, List.of(new Member("n4", "n4:7401", "z0", "n4", 0.001, false))));
        cluster.runUntilBacklogIsZero();

        assertThat(cluster.arcs.size()).isEqualTo(61);
    }

    private static TopologyDelta draftSplit(Topology base, long arcId, int boundaryCount) {
        List<Position> boundaries = LongStream.rangeClosed(1, boundaryCount)
                .mapToObj(Position::fromHash)
                .toList();
        return ManualPlacementOperations.draftSplit(
                base, arcId, (epoch, firstArcId) -> new Split.RangeSplit(epoch, firstArcId, boundaries));
    }

    private static void assertRefused(Response response, String reason) {
        assertThat(response).isInstanceOfSatisfying(Response.ErrorResponse.class, error -> {
            assertThat(error.code()).isEqualTo(ErrorCode.INVALID_REQUEST);
            assertThat(error.message()).contains(reason);
        });
    }
}
