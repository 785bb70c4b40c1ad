package io.arcstore.model.planner;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Brings every node near its target size while keeping peer sets small.
 *
 * <p>Balancing starts on a stricter condition than the one on which it ends, so a balanced layout stays as it is under
 * noise. Every move lowers the sum of the squared deviations, so balancing terminates.
 */
final class ByteBalancer {
    private static final double START_EXCESS = 0.03;
    private static final double START_DEFICIT = 0.045;
    private static final double START_MARGIN = 1.6;
    private static final double SETTLE_MARGIN = 1.2;
    private static final int MAX_PEER_REDUCTION_ROUNDS = 8;

    private final Layout layout;

    ByteBalancer(Layout layout) {
        this.layout = layout;
    }

    void balanceNodes() {
        if (layout.getChangeCount() == 0 && layout.eligibleNodes.stream().noneMatch(this::needsBalancing)) {
            return;
        }
        settleNodes();
        // Peer sets shrink only in a plan that moves replicas anyway, so the two goals cannot alternate between plans.
        for (int round = 0; round < MAX_PEER_REDUCTION_ROUNDS && reducePeerSets(); round++) {
            settleNodes();
        }
    }

    private boolean needsBalancing(PlannedNode node) {
        return (node.getDeviation() > START_EXCESS || node.getDeviation() < -START_DEFICIT)
                && searchTransfers(node, START_MARGIN).hasResult();
    }

    /** Always serves the node that is farthest from its target, and repeats until no unsettled node can improve. */
    private void settleNodes() {
        int changeCount;
        do {
            changeCount = layout.getChangeCount();
            List<PlannedNode> candidates = new ArrayList<>(layout.eligibleNodes);
            while (true) {
                PlannedNode worst = null;
                double worstDistance = 0;
                for (PlannedNode node : candidates) {
                    double distance = getDistanceFromSettled(node);
                    if (distance > worstDistance) {
                        worst = node;
                        worstDistance = distance;
                    }
                }
                if (worst == null) {
                    break;
                }
                if (!searchTransfers(worst, SETTLE_MARGIN).applyBest()) {
                    candidates.remove(worst);
                }
            }
        } while (layout.getChangeCount() != changeCount);
    }

    private static double getDistanceFromSettled(PlannedNode node) {
        double deviation = node.getDeviation();
        return Math.max(deviation - TransferSearch.SETTLED_EXCESS, -deviation - TransferSearch.SETTLED_DEFICIT);
    }

    private TransferSearch searchTransfers(PlannedNode node, double margin) {
        TransferSearch search = new TransferSearch(layout, margin);
        boolean isDonor = node.getExcess() > 0;
        for (PlannedNode other : layout.eligibleNodes) {
            PlannedNode donor = isDonor ? node : other;
            PlannedNode receiver = isDonor ? other : node;
            if (search.isPromising(donor, receiver)) {
                for (Copyset copyset : donor.copysets) {
                    if (!copyset.isPinned && copyset.canReplace(donor, receiver)) {
                        search.offerTransfer(copyset, donor, receiver);
                    }
                }
            }
        }
        return search;
    }

    /** Returns whether any replica was moved. */
    private boolean reducePeerSets() {
        int changeCount = layout.getChangeCount();
        for (PlannedNode node : layout.eligibleNodes) {
            List<Copyset> copysets = new ArrayList<>(node.copysets);
            copysets.sort(Comparator.comparingDouble(copyset -> copyset.size));
            for (Copyset copyset : copysets) {
                if (node.peerCount > layout.maxPeerCount && !copyset.isPinned) {
                    leaveCopyset(node, copyset);
                }
            }
        }
        return layout.getChangeCount() != changeCount;
    }

    /** Hands all of {@code copyset} to the node with the fewest peers, if {@code donor} loses a peer by that. */
    private void leaveCopyset(PlannedNode donor, Copyset copyset) {
        if (Arrays.stream(copyset.owners).noneMatch(owner -> TransferSearch.isOnlyLink(copyset, donor, owner))) {
            return;
        }
        layout.eligibleNodes.stream()
                .filter(node -> copyset.canReplace(donor, node)
                        && !TransferSearch.exceedsPeerLimit(layout, copyset, donor, node, true))
                .min(Comparator.comparingLong((PlannedNode node) -> Arrays.stream(copyset.owners)
                                .filter(owner -> owner.index != donor.index && node.sharedArcCounts[owner.index] == 0)
                                .count())
                        .thenComparingInt(node -> node.peerCount))
                .ifPresent(
                        receiver -> List.copyOf(copyset.arcs).forEach(arc -> layout.moveReplica(arc, donor, receiver)));
    }
}
