package io.arcstore.protocol;

import io.arcstore.model.Arc;
import io.arcstore.model.Placement;
import io.arcstore.model.Topology;
import java.util.HashSet;
import java.util.Set;

/** Counts the arcs in which some owner is not known to vote, such that the counts of all nodes add up to about the total. */
public final class UnderreplicatedArcs {
    private UnderreplicatedArcs() {}

    /**
     * Returns the part of the node of {@code status}: the arcs that it leads, and those without a leader of which it is the first
     * reachable owner. Each side of a network partition counts such an arc.
     */
    public static long count(Response.NodeStatus status, Topology topology) {
        long arcCount = 0;
        Set<Long> arcIdsWithLeader = new HashSet<>();
        for (ReplicaStatus replica : status.replicas()) {
            boolean isLeading = !replica.liveVoters().isEmpty();
            if (isLeading || (replica.leader() != null && !status.nodeId().equals(replica.leader()))) {
                arcIdsWithLeader.add(replica.arc().id());
            }
            if (isLeading && !replica.liveVoters().containsAll(replica.arc().owners())) {
                arcCount++;
            }
        }
        return arcCount
                + topology.getPlacements().stream()
                        .map(Placement::arc)
                        .filter(arc -> !arcIdsWithLeader.contains(arc.id()) && isFirstReachableOwner(status, arc))
                        .count();
    }

    private static boolean isFirstReachableOwner(Response.NodeStatus status, Arc arc) {
        int ownIndex = arc.owners().indexOf(status.nodeId());
        return ownIndex >= 0
                && status.unreachablePeerIds().containsAll(arc.owners().subList(0, ownIndex));
    }
}
