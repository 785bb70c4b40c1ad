package io.arcstore.model;

import java.util.List;
import java.util.function.Predicate;

/**
 * Decides what a node with the topology {@code own} does about a divergent history.
 *
 * <p>Two runs from the same disks can happen in either order, so growth, removals and moves of the controller do not show which side
 * is the fork. A node stops serving unless it has evidence for its own side, and gives up its stores only on proof against it. See
 * journal/symmetric-histories.md.
 */
public final class HistoryConflicts {
    /** The controller proposes an epoch only after it has committed the previous one. */
    private static final long MAX_UNCOMMITTED_EPOCHS = 1;

    private HistoryConflicts() {}

    /**
     * Returns whether a client that has seen {@code reported} stops a node on {@code own}. Only an override or a recorded proof
     * answers a report, because a fork of snapshots can grow and move its controller like the valid history.
     */
    public static boolean isDisputedByReport(Topology own, History reported) {
        History history = own.getHistory();
        // An override skips the epochs in its evidence. They decide only whether the node waits: the client stays with
        // its history.
        boolean isOverriddenLater = history.hasOverrideOutside(reported) && history.epoch() >= reported.epoch();
        return history.divergesFrom(reported) && !history.overrides(reported) && !isOverriddenLater;
    }

    /**
     * Returns whether the node {@code ownId} ignores the divergent topology {@code rival} of the node {@code senderId}. An operator
     * has then chosen {@code own} and removed the sender, whereas {@code rival} has not removed {@code ownId}.
     */
    public static boolean isSenderDismissed(Topology own, String ownId, Topology rival, String senderId) {
        return own.getHistory().hasOverrideOutside(rival.getHistory())
                && own.getCluster().removedNodeIds().contains(senderId)
                && !rival.getCluster().removedNodeIds().contains(ownId);
    }

    /** Returns whether a node with the topology {@code rival} stops the node. */
    public static boolean isDisputed(Topology own, Topology rival) {
        History history = own.getHistory();
        History rivalHistory = rival.getHistory();
        return history.divergesFrom(rivalHistory)
                && !history.overrides(rivalHistory)
                && !isSuperseded(/* own= */ rival, /* rival= */ own);
    }

    /**
     * Returns whether {@code rival} overrides {@code own}, or is proven to have run first.
     *
     * <p>The proof is {@link #hasMovedControllerAfterCopy}, which assumes that no machine was restored together with its watermark.
     * No node can check that, so the proof applies only to a controller on one restored disk, and to one on nodes that {@code rival}
     * has removed.
     */
    public static boolean isSuperseded(Topology own, Topology rival) {
        History history = own.getHistory();
        History rivalHistory = rival.getHistory();
        if (rivalHistory.overrides(history)) {
            return true;
        }
        return history.divergesFrom(rivalHistory)
                && !history.hasOverrideOutside(rivalHistory)
                && !history.hasSuperseded(rivalHistory)
                && hasMovedControllerAfterCopy(rival, history)
                && !hasRemovedController(own, rival)
                && (hasRemovedController(rival, own) || hasReplicatedController(rival, own));
    }

    /**
     * Returns whether {@code other} has booted on a copy of the disks of {@code topology}, which has since moved its controller.
     *
     * <p>A controller that boots on copied disks records a recovery before it commits a new epoch. Only one uncommitted epoch from the
     * copy can precede that. So a history that has passed the first recovery of {@code other} by more did not start on a copy.
     */
    private static boolean hasMovedControllerAfterCopy(Topology topology, History other) {
        History history = topology.getHistory();
        long forkEpoch = other.getFirstRecoveryEpochOutside(history);
        return history.getFirstRecoveryEpochOutside(other) - forkEpoch > MAX_UNCOMMITTED_EPOCHS
                && forkEpoch <= getController(topology).moveEpoch();
    }

    /** Returns whether {@code other} has its controller on one member of {@code grown}, whose own has a majority elsewhere. */
    private static boolean hasReplicatedController(Topology grown, Topology other) {
        List<String> ownerIds = getController(other).owners();
        return ownerIds.size() == 1
                && grown.findMember(ownerIds.get(0)) != null
                && hasMajority(getController(grown), nodeId -> !ownerIds.contains(nodeId));
    }

    private static boolean hasRemovedController(Topology remover, Topology other) {
        return hasMajority(getController(other), remover.getCluster().removedNodeIds()::contains);
    }

    private static boolean hasMajority(Arc arc, Predicate<String> ownerFilter) {
        return 2 * arc.owners().stream().filter(ownerFilter).count()
                > arc.owners().size();
    }

    private static Arc getController(Topology topology) {
        return topology.getPlacement(Arc.CONTROLLER_ID).arc();
    }
}
