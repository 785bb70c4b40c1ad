package io.arcstore.model;

import java.util.List;

/**
 * The part of the topology that is not per arc.
 *
 * @param updatedEpoch the epoch that last changed this record
 * @param removedNodeIds identities that may never join again
 * @param drainedNodeIds the nodes named by the drain in force; empty when the cluster is not draining
 */
public record ClusterState(
        long updatedEpoch,
        ClusterSettings settings,
        List<Member> members,
        List<String> removedNodeIds,
        List<String> drainedNodeIds) {
    public boolean isDraining() {
        return !drainedNodeIds.isEmpty();
    }
}
