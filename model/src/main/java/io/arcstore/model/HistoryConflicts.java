package io.arcstore.model;

import java.util.Set;
import java.util.function.Predicate;

/**
 * Decides what a node with the topology {@code own} does about a divergent history.
 *
 * <p>Recoveries alone do not show which side is the fork: a recovery on old disks beside a running cluster leaves the same two
 * histories as restored machines beside a cluster that had a power cut. So a node stops serving unless it has evidence for its own
 * side, and gives up its stores only on proof against it.
 */
public final class HistoryConflicts {
    private HistoryConflicts() {}

    /**
     * Returns whether a client that has seen {@code reported} stops a node on {@code own}. Nothing in a topology refutes a report,
     * because a fork can grow and move its controller like the valid history.
     */
    public static boolean isDisputedByReport(History own, History reported) {
        // An override skips the epochs in its evidence. They decide only whether the node waits: the client stays with
        // its history.
        boolean isOverriddenLater = own.hasOverrideOutside(reported) && own.epoch() >= reported.epoch();
        return own.divergesFrom(reported) && !own.overrides(reported) && !isOverriddenLater;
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
                && !isSuperseded(
                        /* own= */ rival,
                        /* rival= */ own,
                        Set.copyOf(getController(rival).owners()));
    }

    /**
     * Returns whether {@code rival} overrides {@code own}, or the controller of {@code own} runs on nodes that had handed it over.
     * Such nodes took part in {@code rival}, so their disks have gone back.
     *
     * @param witnessIds nodes that are running on the history of {@code own}
     */
    public static boolean isSuperseded(Topology own, Topology rival, Set<String> witnessIds) {
        History history = own.getHistory();
        History rivalHistory = rival.getHistory();
        if (!history.divergesFrom(rivalHistory) || history.hasOverrideOutside(rivalHistory)) {
            return false;
        }
        if (rivalHistory.overrides(history)) {
            return true;
        }
        long forkEpoch = history.getFirstRecoveryEpochOutside(rivalHistory);
        long rivalForkEpoch = rivalHistory.getFirstRecoveryEpochOutside(history);
        if (rivalForkEpoch < forkEpoch || history.hasSuperseded(rivalHistory) || hasRemovedController(own, rival)) {
            return false;
        }
        Arc controller = getController(own);
        Arc rivalController = getController(rival);
        boolean hasOriginalOwners = controller.moveEpoch() < Math.min(forkEpoch, rivalController.moveEpoch());
        if (hasRemovedController(rival, own)) {
            // A fork can remove later owners while they are down, so that needs a rival which went on without a
            // recovery.
            return hasOriginalOwners || (forkEpoch < rivalForkEpoch && forkEpoch <= rivalController.moveEpoch());
        }
        return hasOriginalOwners
                && hasMajority(
                        controller,
                        nodeId -> rival.findMember(nodeId) != null
                                || rival.getCluster().removedNodeIds().contains(nodeId))
                && hasMajority(rivalController, nodeId -> !controller.owners().contains(nodeId))
                && hasMajority(controller, witnessIds::contains);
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
