package io.arcstore.model;

import java.util.List;

/**
 * The part of the topology that is not per arc.
 *
 * @param updatedEpoch the epoch that last changed this record
 * @param removedNodeIds identities that may never join again
 * @param drainedNodeIds the nodes named by the drain in force; empty when the cluster is not draining
 * @param isRebalancing set by a change of the members, until the planner finds nothing left to move
 */
public record ClusterState(
        long updatedEpoch,
        ClusterSettings settings,
        List<Member> members,
        List<String> removedNodeIds,
        List<String> drainedNodeIds,
        boolean isRebalancing,
        List<AccessToken> tokens) {
    /** Creates a state in which no change of the members is pending. */
    public ClusterState(
            long updatedEpoch,
            ClusterSettings settings,
            List<Member> members,
            List<String> removedNodeIds,
            List<String> drainedNodeIds) {
        this(updatedEpoch, settings, members, removedNodeIds, drainedNodeIds, false, List.of());
    }

    public boolean isDraining() {
        return !drainedNodeIds.isEmpty();
    }

    public ClusterState withoutTokens() {
        return new ClusterState(
                updatedEpoch, settings, members, removedNodeIds, drainedNodeIds, isRebalancing, List.of());
    }
}
