package io.arcstore.model.planner;

import io.arcstore.model.Arc;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Gives each data arc as many owners as the replication factor, after that has changed. */
final class ReplicaCountRepair {
    private final Layout layout;

    ReplicaCountRepair(Layout layout) {
        this.layout = layout;
    }

    /** An arc keeps its owners while it is splitting, or while too few nodes can receive it. */
    void resizeArcs() {
        for (PlannedArc arc : layout.arcs) {
            if (arc.getId() != Arc.CONTROLLER_ID && !arc.isSplitting()) {
                if (arc.copyset.owners.length < layout.replicationFactor) {
                    addOwners(arc);
                }
                while (arc.copyset.owners.length > layout.replicationFactor) {
                    removeOwner(arc);
                }
            }
        }
    }

    private void addOwners(PlannedArc arc) {
        List<PlannedNode> owners = new ArrayList<>(Arrays.asList(arc.copyset.owners));
        List<PlannedNode> candidates = new ArrayList<>(layout.eligibleNodes);
        candidates.removeIf(node -> owners.contains(node) || !DiskRelief.hasRoomForRepair(node, arc.getBytes()));
        if (owners.size() + candidates.size() < layout.replicationFactor) {
            return;
        }
        while (owners.size() < layout.replicationFactor) {
            PlannedNode receiver = Collections.min(
                    candidates,
                    Comparator.comparingInt((PlannedNode node) -> arc.copyset.countConflicts(node, node))
                            .thenComparing(node -> node.getExcess() + arc.size / 2 > 0)
                            .thenComparingLong(node -> countNewPeers(node, owners))
                            .thenComparingDouble(PlannedNode::getDeviation));
            candidates.remove(receiver);
            owners.add(receiver);
            layout.setOwners(arc, owners);
        }
    }

    /** Keeps the nodes that are available and already have the data, so that nothing is copied. */
    private void removeOwner(PlannedArc arc) {
        List<PlannedNode> owners = new ArrayList<>(Arrays.asList(arc.copyset.owners));
        owners.remove(Collections.max(
                owners,
                Comparator.comparing((PlannedNode node) -> !node.isEligible)
                        .thenComparing(node -> !arc.placement.arc().owners().contains(node.getId()))
                        .thenComparingInt(
                                node -> layout.replicationFactor == 1 ? 0 : arc.copyset.countConflicts(node, node))
                        .thenComparingDouble(PlannedNode::getExcess)));
        layout.setOwners(arc, owners);
    }

    private static long countNewPeers(PlannedNode node, List<PlannedNode> owners) {
        return owners.stream()
                .filter(owner -> node.sharedArcCounts[owner.index] == 0)
                .count();
    }
}
