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

    /** Returns whether a client that has seen {@code reported} stops the node. */
    public static boolean isDisputedByReport(Topology own, History reported) {
        History history = own.getHistory();
        if (!history.divergesFrom(reported) || history.overrides(reported)) {
            return false;
        }
        if (reported.hasOverrideOutside(history)) {
            // The epochs decide only whether the node waits. The client uses neither override in place of the other.
            return reported.overrides(history) || reported.epoch() > history.epoch();
        }
        long forkEpoch = reported.getFirstRecoveryEpochOutside(history);
        return history.getFirstRecoveryEpochOutside(reported) < forkEpoch
                || getController(own).moveEpoch() < forkEpoch;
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
     * Returns whether an operator has chosen {@code rival}, or the controller of {@code own} runs on nodes that had handed it over.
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
        if (rivalHistory.getFirstRecoveryEpochOutside(history) < forkEpoch || hasRemovedController(own, rival)) {
            return false;
        }
        Arc controller = getController(own);
        Arc rivalController = getController(rival);
        boolean isHandedOver = controller.moveEpoch() < Math.min(forkEpoch, rivalController.moveEpoch())
                && hasMajority(rivalController, nodeId -> !controller.owners().contains(nodeId));
        return hasRemovedController(rival, own) || (isHandedOver && hasMajority(controller, witnessIds::contains));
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
