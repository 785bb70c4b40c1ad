package io.arcstore.protocol;

import io.arcstore.model.Arc;
import io.arcstore.model.Usage;
import io.arcstore.model.format.OptionalField;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The state of one replica, as its own node sees it.
 *
 * @param lastSplitChildren the other arcs that the last split of {@code arc} created, as they were then
 * @param isVoter false while the replica recovers after a restart, or catches up as a learner
 * @param isUsageExact false while the store is still measuring the arc
 * @param liveVoters on a leader that has committed in its term, the reachable nodes that currently vote; else empty
 * @param awaitedNodes while the arc cannot elect a leader, the unreachable nodes that it waits for
 * @param readCount reads served by this replica instance
 * @param writeCount mutations applied by this replica instance
 * @param isDamaged whether some of its documents are unreadable
 * @param isUnrepairable whether no other owner has an intact copy of some of those
 * @param isBlockedByLogLoss whether the arc has no leader because a majority of its owners has lost log entries
 * @param isBlockedByOldCopies whether the arc has no leader because each owner has an old copy of its disk, or an empty one
 * @param isCatchingUp whether the replica still has to receive a snapshot or committed entries, or cannot know yet
 * @param laggingFollowerIds on a leader, the followers to which it has yet to send a backlog, or whose progress it does not know
 * @param snapshotReceiverIds on a leader, the reachable followers that need a snapshot
 */
public record ReplicaStatus(
        Arc arc,
        List<Arc> lastSplitChildren,
        @Nullable String leader,
        boolean isVoter,
        Usage usage,
        boolean isUsageExact,
        List<String> liveVoters,
        List<String> awaitedNodes,
        long readCount,
        long writeCount,
        @OptionalField(11) boolean isDamaged,
        @OptionalField(12) boolean isUnrepairable,
        @OptionalField(13) boolean isBlockedByLogLoss,
        @OptionalField(17) boolean isBlockedByOldCopies,
        @OptionalField(41) boolean isCatchingUp,
        @OptionalField(42) List<String> laggingFollowerIds,
        @OptionalField(43) List<String> snapshotReceiverIds) {
    /** Returns by arc id the nodes whose replica is behind, according to itself or to a leader. */
    static Map<Long, Set<String>> findLaggingNodeIds(Collection<Response.NodeStatus> statuses) {
        Map<Long, Set<String>> nodeIdsByArcId = new HashMap<>();
        for (Response.NodeStatus status : statuses) {
            for (ReplicaStatus replica : status.replicas()) {
                Set<String> nodeIds =
                        nodeIdsByArcId.computeIfAbsent(replica.arc().id(), arcId -> new HashSet<>());
                nodeIds.addAll(replica.laggingFollowerIds());
                if (replica.isCatchingUp()) {
                    nodeIds.add(status.nodeId());
                }
            }
        }
        return nodeIdsByArcId;
    }
}
