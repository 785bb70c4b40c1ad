package io.arcstore.model.planner;

import io.arcstore.model.Arc;
import java.util.Arrays;
import java.util.Comparator;

/** Chooses the preferred leaders: those of hot arcs on different nodes, and the counts in proportion to weight. */
final class LeaderBalancer {
    private final Layout layout;
    private final HotspotRule rule;
    private final int[] leaderCounts;
    private final double[] excessRates;

    LeaderBalancer(Layout layout) {
        this.layout = layout;
        this.rule = new HotspotRule(
                layout.arcs.stream().map(arc -> arc.load).toList(),
                load -> load.writesPerSecond() + load.readsPerSecond(),
                1,
                layout.nodes.size());
        this.leaderCounts = new int[layout.nodes.size()];
        this.excessRates = new double[layout.nodes.size()];
        layout.arcs.forEach(arc -> countLeader(arc, 1));
    }

    /** Replaces each preferred leader that is evacuating, in maintenance or no owner. */
    void repairLeaders() {
        for (PlannedArc arc : layout.arcs) {
            boolean isOwner = arc.copyset.hasOwner(arc.leader);
            if (!isOwner || arc.leader.isEvacuating || canElectNodeInMaintenance(arc)) {
                Arrays.stream(arc.copyset.owners)
                        .filter(owner -> owner.isEligible || !isOwner)
                        .min(Comparator.comparing((PlannedNode owner) -> !owner.isEligible)
                                .thenComparingDouble(owner -> leaderCounts[owner.index] / owner.member.weight()))
                        .ifPresent(owner -> setLeader(arc, owner));
            }
        }
    }

    void balanceLeaders() {
        boolean hasChanged;
        do {
            hasChanged = false;
            for (PlannedArc arc : layout.arcs) {
                for (PlannedNode owner : arc.copyset.owners) {
                    if (owner.isEligible && arc.leader.isEligible && isBetterLeader(arc, owner)) {
                        setLeader(arc, owner);
                        hasChanged = true;
                    }
                }
            }
        } while (hasChanged);
    }

    /** An owner in maintenance can also win an election while the preferred leader is down. */
    private static boolean canElectNodeInMaintenance(PlannedArc arc) {
        return !arc.leader.isEligible && Arrays.stream(arc.copyset.owners).anyMatch(owner -> owner.isInMaintenance);
    }

    private boolean isBetterLeader(PlannedArc arc, PlannedNode owner) {
        if (arc.getId() == Arc.CONTROLLER_ID) {
            // A new leader of the controller has to measure all rates again.
            return false;
        }
        return rule.isHot(arc.load)
                ? rule.shouldMove(arc.load, excessRates[arc.leader.index], excessRates[owner.index])
                : PlannedNode.compareCounts(leaderCounts, arc.leader, owner) > 0;
    }

    private void setLeader(PlannedArc arc, PlannedNode leader) {
        countLeader(arc, -1);
        arc.leader = leader;
        countLeader(arc, 1);
    }

    private void countLeader(PlannedArc arc, int sign) {
        leaderCounts[arc.leader.index] += sign;
        if (arc.splitRoot.isPresent() || rule.isHot(arc.load)) {
            excessRates[arc.leader.index] += sign * rule.getExcessRate(arc.load);
        }
    }
}
