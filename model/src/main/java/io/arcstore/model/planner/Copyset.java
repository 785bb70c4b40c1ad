package io.arcstore.model.planner;

import java.util.ArrayList;
import java.util.List;

/** Arcs that have the same owners. The planner searches over copysets, which are far fewer than arcs. */
final class Copyset {
    /** One pair of owners in the same zone costs more than all pairs on the same machine. */
    private static final int ZONE_CONFLICT = 16;

    /** Ordered by node index. */
    final PlannedNode[] owners;
    /** Whether this holds a single arc that byte balancing must not move. */
    final boolean isPinned;
    /** Ordered by descending size. */
    final List<PlannedArc> arcs = new ArrayList<>();

    double size;

    Copyset(List<PlannedNode> owners, boolean isPinned) {
        this.owners = owners.toArray(PlannedNode[]::new);
        this.isPinned = isPinned;
    }

    void addArc(PlannedArc arc) {
        int index = arcs.size();
        while (index > 0 && arcs.get(index - 1).size < arc.size) {
            index--;
        }
        arcs.add(index, arc);
        size += arc.size;
    }

    void removeArc(PlannedArc arc) {
        arcs.remove(arc);
        size -= arc.size;
    }

    PlannedArc getSmallestArc() {
        return arcs.get(arcs.size() - 1);
    }

    boolean hasOwner(PlannedNode node) {
        for (PlannedNode owner : owners) {
            if (owner.index == node.index) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the copyset has a pending split, which forbids any move. */
    boolean isFrozen() {
        return isPinned && getSmallestArc().isSplitting();
    }

    /** Returns whether {@code receiver} can replace {@code donor} without more owners sharing a zone or machine. */
    boolean canReplace(PlannedNode donor, PlannedNode receiver) {
        return receiver.isEligible
                && !hasOwner(receiver)
                && countConflicts(receiver, donor) <= countConflicts(donor, donor);
    }

    /**
     * Scores the zones and machines that {@code node} shares with the owners other than {@code excluded}. An evacuating
     * owner counts too, because it keeps its replica for as long as no suitable node can receive it.
     */
    int countConflicts(PlannedNode node, PlannedNode excluded) {
        int conflicts = 0;
        for (PlannedNode owner : owners) {
            if (owner.index != excluded.index) {
                conflicts += owner.zoneIndex == node.zoneIndex ? ZONE_CONFLICT : 0;
                conflicts += owner.machineIndex == node.machineIndex ? 1 : 0;
            }
        }
        return conflicts;
    }
}
