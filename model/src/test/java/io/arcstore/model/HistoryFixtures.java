package io.arcstore.model;

import io.arcstore.model.History.Recovery;
import java.util.List;
import java.util.stream.Stream;

/** Creates topologies with a controller and one data arc on the same owners. */
final class HistoryFixtures {
    private HistoryFixtures() {}

    static Topology createTopology(
            long epoch,
            List<String> memberIds,
            List<String> ownerIds,
            long moveEpoch,
            List<String> removedNodeIds,
            List<Recovery> recoveries) {
        List<Member> members = memberIds.stream()
                .map(id -> new Member(id, id + ":7000", id, id, 1, false))
                .toList();
        ClusterState cluster = new ClusterState(1, ClusterSettings.DEFAULT, members, removedNodeIds, List.of());
        for (Recovery recovery : recoveries) {
            cluster = cluster.withRecovery(recovery);
        }
        List<Placement> placements = Stream.of(
                        Arc.createInitial(Arc.CONTROLLER_ID, Arc.CONTROLLER_EXTENT, ownerIds)
                                .withOwners(ownerIds, moveEpoch),
                        Arc.createInitial(1, new Extent(new Interval(Position.MIN, Position.MAX), null), ownerIds))
                .map(arc -> new Placement(moveEpoch, arc, ownerIds.get(0), Fence.NONE, null, null))
                .toList();
        return Topology.create(
                new TopologyDelta("cluster", 0, Math.max(epoch, cluster.updatedEpoch()), cluster, placements));
    }
}
