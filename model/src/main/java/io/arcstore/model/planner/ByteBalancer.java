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
    /** Bounds the search among nodes that are not peers and deviate in the same direction, which rarely win it. */
    private static final int MAX_UNRELATED_CANDIDATES = 32;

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

    /** Always serves the node with the highest priority, and repeats until no unsettled node can improve. */
    private void settleNodes() {
        int changeCount;
        do {
            changeCount = layout.getChangeCount();
            List<PlannedNode> candidates = new ArrayList<>(layout.eligibleNodes);
            while (true) {
                PlannedNode worst = null;
                double highestPriority = 0;
                for (PlannedNode node : candidates) {
                    double priority = getPriority(node);
                    if (priority > highestPriority) {
                        worst = node;
                        highestPriority = priority;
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

    /**
     * Returns a positive value for an unsettled node. Donors come first: if a receiver filled up from settled nodes,
     * the remaining donors would have to refill those nodes, and the same bytes would move twice.
     */
    private static double getPriority(PlannedNode node) {
        double deviation = node.getDeviation();
        return deviation > TransferSearch.SETTLED_EXCESS ? 1 + deviation : -deviation - TransferSearch.SETTLED_DEFICIT;
    }

    private TransferSearch searchTransfers(PlannedNode node, double margin) {
        TransferSearch search = new TransferSearch(layout, margin);
        boolean isDonor = node.getExcess() > 0;
        int unrelatedCount = 0;
        for (PlannedNode other : layout.eligibleNodes) {
            PlannedNode donor = isDonor ? node : other;
            PlannedNode receiver = isDonor ? other : node;
            if (!search.isPromising(donor, receiver)) {
                continue;
            }
            boolean isUnrelated = node.sharedArcCounts[other.index] == 0 && (other.getExcess() > 0) == isDonor;
            if (isUnrelated && ++unrelatedCount > MAX_UNRELATED_CANDIDATES) {
                continue;
            }
            for (Copyset copyset : donor.copysets) {
                if (!copyset.isPinned && copyset.canReplace(donor, receiver)) {
                    search.offerTransfer(copyset, donor, receiver);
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
        long byteCount = copyset.arcs.stream().mapToLong(PlannedArc::getBytes).sum();
        layout.eligibleNodes.stream()
                .filter(node -> copyset.canReplace(donor, node)
                        && DiskRelief.hasRoom(node, byteCount)
                        && !TransferSearch.exceedsPeerLimit(layout, copyset, donor, node, true))
                .min(Comparator.comparingLong((PlannedNode node) -> Arrays.stream(copyset.owners)
                                .filter(owner -> owner.index != donor.index && node.sharedArcCounts[owner.index] == 0)
                                .count())
                        .thenComparingInt(node -> node.peerCount))
                .ifPresent(
                        receiver -> List.copyOf(copyset.arcs).forEach(arc -> layout.moveReplica(arc, donor, receiver)));
    }
}
