package io.arcstore.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Arc;
import io.arcstore.model.ClusterSettings;
import io.arcstore.model.ClusterState;
import io.arcstore.model.Extent;
import io.arcstore.model.Fence;
import io.arcstore.model.Interval;
import io.arcstore.model.Member;
import io.arcstore.model.Placement;
import io.arcstore.model.Position;
import io.arcstore.model.Topology;
import io.arcstore.model.TopologyDelta;
import io.arcstore.protocol.ControllerResponse.Blocker;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ResumeBlockersTest {
    @Test
    void fullDiskIsNamedOnlyBesideABacklog() {
        assertThat(findBlockersOfFullNode("cluster", 0)).isEmpty();
        assertThat(findBlockersOfFullNode("cluster", 7))
                .singleElement()
                .extracting(Blocker::reason)
                .asString()
                .contains("backlog of 7 records", "disk is full", "node replace");
    }

    @Test
    void nodeOfAnotherClusterOnTheSameEpochIsABlocker() {
        assertThat(findBlockersOfFullNode("other", 0)).hasSize(1);
    }

    private static List<Blocker> findBlockersOfFullNode(String clusterId, long backlogRecords) {
        List<Member> members = List.of(new Member("n1", "n1:7401", "z1", "n1", 1, false));
        ClusterState state = new ClusterState(1, ClusterSettings.DEFAULT, members, List.of(), List.of());
        List<Placement> rows = List.of(
                createPlacement(Arc.CONTROLLER_ID, Arc.CONTROLLER_EXTENT),
                createPlacement(1, new Extent(new Interval(Position.fromHash(0), Position.MAX), null)));
        Topology topology = Topology.create(new TopologyDelta("cluster", 0, 1, state, rows));
        DiskSpace space = new DiskSpace(0, 100, true, false, false);
        Response.NodeStatus status =
                new Response.NodeStatus("n1", clusterId, 1, 0, List.of(), List.of(), null, 0, null, space);
        return ResumeBlockers.findNodeBlockers(
                topology, List.of(status), new Backlog(Map.of("n1", backlogRecords), false, true));
    }

    private static Placement createPlacement(long arcId, Extent extent) {
        return new Placement(1, Arc.createInitial(arcId, extent, List.of("n1")), "n1", Fence.NONE, null, null);
    }
}
