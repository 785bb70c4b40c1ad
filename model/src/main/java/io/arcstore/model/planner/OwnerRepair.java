package io.arcstore.model.planner;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** Changes the owners that must change whatever the balance: evacuating nodes, and shared zones or machines. */
final class OwnerRepair {
    private static final int LARGE_CLUSTER_NODE_COUNT = 50;

    private final Layout layout;

    OwnerRepair(Layout layout) {
        this.layout = layout;
    }

    /** Empties the evacuating nodes. A replica stays if its arc is splitting or no node can receive it. */
    void evacuateNodes(Map<String, String> replacements) {
        for (PlannedNode donor : layout.nodes) {
            String successorId = replacements.get(donor.getId());
            if (donor.isEvacuating && successorId != null) {
                handOverReplicas(donor, layout.getNode(successorId));
            }
        }
        for (PlannedNode donor : layout.nodes) {
            // The successor inherits the peers, so the replicas of a replaced node wait for it unless it has failed.
            String successorId = replacements.get(donor.getId());
            if (donor.isEvacuating && (successorId == null || !isAvoided(layout.getNode(successorId)))) {
                List.copyOf(donor.copysets)
                        .forEach(copyset -> replaceOwner(copyset, donor, findMaxConflicts(copyset, donor)));
            }
        }
    }

    /** Replaces owners that share a zone or machine wherever another node shares less. */
    void separateOwners() {
        int changeCount;
        do {
            changeCount = layout.getChangeCount();
            for (PlannedNode node : layout.nodes) {
                List.copyOf(node.copysets).forEach(this::separateOwners);
            }
        } while (layout.getChangeCount() != changeCount);
    }

    /** Shrinks the controller's arc to what the remaining members allow, and gives it its target size if {@code canRebalance}. */
    void resizeController(boolean canRebalance) {
        PlannedArc arc = layout.arcs.get(0);
        int nodeCount = layout.getRemainingMembers().size();
        int maxCount = nodeCount >= 5 ? 5 : nodeCount >= 3 ? 3 : 1;
        boolean isLarge = layout.replicationFactor == 5 || nodeCount >= LARGE_CLUSTER_NODE_COUNT;
        int targetCount = Math.min(maxCount, isLarge ? 5 : 3);
        List<PlannedNode> owners = new ArrayList<>(Arrays.asList(arc.copyset.owners));
        int keptCount = canRebalance ? targetCount : maxCount;
        if (owners.size() > keptCount) {
            owners.sort(Comparator.comparing((PlannedNode node) -> node.isEvacuating)
                    .thenComparing(node -> !node.isEligible));
            layout.setOwners(arc, owners.subList(0, keptCount));
        } else if (canRebalance && owners.size() < targetCount && layout.eligibleNodes.size() >= targetCount) {
            while (owners.size() < targetCount) {
                Copyset copyset = arc.copyset;
                owners.add(layout.eligibleNodes.stream()
                        .filter(node -> !copyset.hasOwner(node))
                        .min(Comparator.comparingInt(node -> copyset.countConflicts(node, node)))
                        .orElseThrow());
                layout.setOwners(arc, owners);
            }
        }
    }

    /** A donor that has not failed keeps its replica until a node that is down or full can take it, if any other would share a zone or machine. */
    private int findMaxConflicts(Copyset copyset, PlannedNode donor) {
        if (donor.isFailed) {
            return Integer.MAX_VALUE;
        }
        return Math.max(
                copyset.countConflicts(donor, donor),
                layout.nodes.stream()
                        .filter(node -> !node.member.isLeaving() && !copyset.hasOwner(node))
                        .mapToInt(node -> copyset.countConflicts(node, donor))
                        .min()
                        .orElse(Integer.MAX_VALUE));
    }

    private static boolean isAvoided(PlannedNode node) {
        return !node.isEligible && !node.isEvacuating;
    }

    private void handOverReplicas(PlannedNode donor, PlannedNode successor) {
        for (Copyset copyset : List.copyOf(donor.copysets)) {
            if (!copyset.isFrozen() && copyset.canReplace(donor, successor)) {
                for (PlannedArc arc : List.copyOf(copyset.arcs)) {
                    if (DiskRelief.hasRoomForRepair(successor, arc.getBytes())) {
                        layout.moveReplica(arc, donor, successor);
                    }
                }
            }
        }
    }

    private void separateOwners(Copyset copyset) {
        List<PlannedNode> donors = new ArrayList<>(Arrays.asList(copyset.owners));
        donors.sort(Comparator.comparingDouble(node -> -node.getExcess()));
        for (PlannedNode donor : donors) {
            int conflicts = copyset.countConflicts(donor, donor);
            if (conflicts > 0) {
                replaceOwner(copyset, donor, conflicts - 1);
            }
        }
    }

    /** Moves all replicas of {@code donor} in {@code copyset} to the nodes with the fewest conflicts. */
    private void replaceOwner(Copyset copyset, PlannedNode donor, int maxConflicts) {
        if (copyset.arcs.isEmpty() || copyset.isFrozen()) {
            return;
        }
        List<PlannedNode> receivers = new ArrayList<>();
        int leastConflicts = maxConflicts;
        for (PlannedNode node : layout.eligibleNodes) {
            int conflicts = copyset.countConflicts(node, donor);
            if (conflicts <= leastConflicts
                    && !copyset.hasOwner(node)
                    && DiskRelief.hasRoomForRepair(
                            node, copyset.getSmallestArc().getBytes())) {
                if (conflicts < leastConflicts) {
                    receivers.clear();
                    leastConflicts = conflicts;
                }
                receivers.add(node);
            }
        }
        while (!receivers.isEmpty() && !copyset.arcs.isEmpty()) {
            TransferSearch search = new TransferSearch(layout, TransferSearch.MANDATORY);
            for (PlannedNode receiver : receivers) {
                if (search.isPromising(donor, receiver)) {
                    search.offerTransfer(copyset, donor, receiver);
                }
            }
            if (!search.applyBest()) {
                return;
            }
        }
    }
}
