package io.arcstore.client;

import io.arcstore.model.Member;
import io.arcstore.model.Topology;
import java.util.List;

/** The newest topology of any reachable member, and one report for each of its members. */
public record ClusterStatus(Topology topology, List<NodeReport> nodes) {
    public long getEpoch() {
        return topology.getEpoch();
    }

    public boolean isDraining() {
        return topology.getCluster().isDraining();
    }

    /** Returns the backlog of the reachable nodes. It is at least 1 for each pending move, split and member removal. */
    public long getBacklogRecords() {
        long pendingArcCount = topology.getPlacements().stream()
                .filter(placement -> placement.move() != null || placement.split() != null)
                .count();
        long leavingCount = topology.getCluster().members().stream()
                .filter(Member::isLeaving)
                .count();
        return Math.max(
                pendingArcCount + leavingCount,
                nodes.stream().mapToLong(NodeReport::getBacklogRecords).sum());
    }
}
