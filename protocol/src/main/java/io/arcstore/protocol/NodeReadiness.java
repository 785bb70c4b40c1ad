package io.arcstore.protocol;

import io.arcstore.model.Topology;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Whether a member takes part in all its arcs. Its readiness probe, its metrics and the cluster's status all show this.
 *
 * @param recoveringReplicaCount the owned arcs in which it does not vote: also the controller's and those that are moving away, but none that a move is copying to it
 * @param leaderlessReplicaCount the owned arcs in which it reaches no leader, also those of which it has no replica
 * @param hasHistoryConflict whether it serves no document because another history conflicts with its own
 */
public record NodeReadiness(
        long recoveringReplicaCount, long leaderlessReplicaCount, boolean isDiskStalled, boolean hasHistoryConflict) {
    /** Takes the owned arcs from {@code topology}, because a node with an empty disk has no replicas to report. */
    public static NodeReadiness compute(Response.NodeStatus status, Topology topology) {
        String nodeId = status.nodeId();
        Set<Long> votingArcIds = status.replicas().stream()
                .filter(ReplicaStatus::isVoter)
                .map(replica -> replica.arc().id())
                .collect(Collectors.toSet());
        Set<Long> reportedArcIds =
                status.replicas().stream().map(replica -> replica.arc().id()).collect(Collectors.toSet());
        // A replica applies its own removal before the topology shows it.
        Set<Long> releasedArcIds = status.replicas().stream()
                .filter(replica -> !replica.arc().owners().contains(nodeId))
                .map(replica -> replica.arc().id())
                .collect(Collectors.toSet());
        List<Long> recoveringArcIds = topology.getPlacements().stream()
                .filter(row -> row.arc().owners().contains(nodeId)
                        && (row.getTargetOwners().contains(nodeId)
                                || !releasedArcIds.contains(row.arc().id())))
                .map(row -> row.arc().id())
                .filter(arcId -> !votingArcIds.contains(arcId))
                .toList();
        long missingCount = recoveringArcIds.stream()
                .filter(arcId -> !reportedArcIds.contains(arcId))
                .count();
        long leaderlessCount = status.replicas().stream()
                .filter(replica ->
                        replica.leader() == null && replica.arc().owners().contains(nodeId))
                .count();
        StalenessEvidence evidence = status.stalenessEvidence();
        return new NodeReadiness(
                recoveringArcIds.size(),
                missingCount + leaderlessCount,
                status.isDiskStalled(),
                evidence != null && evidence.stopsNode());
    }

    public boolean isReady() {
        return recoveringReplicaCount == 0 && leaderlessReplicaCount == 0 && !isDiskStalled && !hasHistoryConflict;
    }
}
