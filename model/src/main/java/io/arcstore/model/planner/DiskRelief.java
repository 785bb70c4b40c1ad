package io.arcstore.model.planner;

import io.arcstore.model.Arc;
import java.util.Comparator;
import java.util.List;

/**
 * Moves replicas off the nodes that approach their capacity. A node gains replicas only up to a lower share of its capacity
 * than the one at which relief ends, so no replica moves back.
 */
final class DiskRelief {
    private static final double MAX_RECEIVER_SHARE = 0.8;
    private static final double END_SHARE = 0.85;
    private static final double START_SHARE = 0.9;

    private final Layout layout;

    DiskRelief(Layout layout) {
        this.layout = layout;
    }

    /** Returns whether {@code node} may gain {@code byteCount} for the sake of balance. */
    static boolean hasRoom(PlannedNode node, long byteCount) {
        return isBelowShare(node, byteCount, MAX_RECEIVER_SHARE);
    }

    /** Returns whether {@code node} may gain {@code byteCount} that must leave another node. */
    static boolean hasRoomForRepair(PlannedNode node, long byteCount) {
        return isBelowShare(node, byteCount, START_SHARE);
    }

    void relieveNodes() {
        for (PlannedNode donor : layout.eligibleNodes) {
            if (!isBelowShare(donor, 0, START_SHARE)) {
                for (PlannedArc arc : listMovableArcs(donor)) {
                    if (!isBelowShare(donor, 0, END_SHARE)) {
                        relocateReplica(arc, donor);
                    }
                }
            }
        }
    }

    /** Lists the arcs that {@code donor} has not yet received first. */
    private static List<PlannedArc> listMovableArcs(PlannedNode donor) {
        return donor.copysets.stream()
                .flatMap(copyset -> copyset.arcs.stream())
                .filter(arc -> !arc.isSplitting() && arc.getId() != Arc.CONTROLLER_ID)
                .sorted(Comparator.comparing(arc -> isStoredOn(arc, donor)))
                .toList();
    }

    private void relocateReplica(PlannedArc arc, PlannedNode donor) {
        layout.eligibleNodes.stream()
                .filter(node -> hasRoom(node, arc.getBytes()) && arc.copyset.canReplace(donor, node))
                .min(Comparator.comparing((PlannedNode node) -> !isStoredOn(arc, node))
                        .thenComparing(node -> TransferSearch.exceedsPeerLimit(layout, arc.copyset, donor, node, false))
                        .thenComparingDouble(PlannedNode::getDeviation))
                .ifPresent(receiver -> layout.moveReplica(arc, donor, receiver));
    }

    private static boolean isStoredOn(PlannedArc arc, PlannedNode node) {
        return arc.placement.arc().owners().contains(node.getId());
    }

    private static boolean isBelowShare(PlannedNode node, long addedBytes, double share) {
        return node.byteCount + addedBytes < share * node.capacityBytes;
    }
}
