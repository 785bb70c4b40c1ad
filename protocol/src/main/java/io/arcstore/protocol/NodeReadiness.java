package io.arcstore.protocol;

import io.arcstore.model.Topology;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Whether a member takes part in all its arcs. Its readiness probe, its metrics and the cluster's status all show this.
 *
 * @param recoveringReplicaCount the owned arcs in which it does not vote: also the controller's, but none that a move is copying
 * @param leaderlessReplicaCount its owned replicas that have no reachable leader
 */
public record NodeReadiness(long recoveringReplicaCount, long leaderlessReplicaCount, boolean isDiskStalled) {
    /** Takes the owned arcs from {@code topology}, because a node with an empty disk has no replicas to report. */
    public static NodeReadiness compute(Response.NodeStatus status, Topology topology) {
        String nodeId = status.nodeId();
        Set<Long> votingArcIds = status.replicas().stream()
                .filter(ReplicaStatus::isVoter)
                .map(replica -> replica.arc().id())
                .collect(Collectors.toSet());
        return new NodeReadiness(
                topology.getPlacements().stream()
                        .filter(row -> row.arc().owners().contains(nodeId)
                                && row.getTargetOwners().contains(nodeId))
                        .filter(row -> !votingArcIds.contains(row.arc().id()))
                        .count(),
                status.replicas().stream()
                        .filter(replica -> replica.leader() == null
                                && replica.arc().owners().contains(nodeId))
                        .count(),
                status.isDiskStalled());
    }

    public boolean isReady() {
        return recoveringReplicaCount == 0 && leaderlessReplicaCount == 0 && !isDiskStalled;
    }
}
