package io.arcstore.model.planner;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Places the arcs that byte balancing leaves alone: write-hot arcs and the partitions of split roots. In order of priority,
 * it separates hot arcs, evens out the partitions of each root, and evens out the partitions of all roots. No move worsens a
 * goal of higher priority, so the loop terminates. Partitions are counted, not measured, so their sizes add no noise.
 */
final class HotspotSpreader {
    private final Layout layout;
    private final HotspotRule rule;
    private final double[] excessRates;
    private final int[] partitionCounts;
    private final Map<Long, int[]> partitionCountsByRoot = new HashMap<>();

    HotspotSpreader(Layout layout) {
        this.layout = layout;
        this.rule = layout.writeRule;
        this.excessRates = new double[layout.nodes.size()];
        this.partitionCounts = new int[layout.nodes.size()];
        for (PlannedArc arc : layout.arcs) {
            for (PlannedNode owner : arc.copyset.owners) {
                countReplica(arc, owner, 1);
            }
        }
    }

    void spreadArcs() {
        List<PlannedArc> arcs = layout.arcs.stream()
                .filter(arc -> !arc.isSplitting() && (arc.splitRoot.isPresent() || rule.isHot(arc.load)))
                .sorted(Comparator.comparingLong(PlannedArc::getBytes))
                .toList();
        int changeCount;
        do {
            changeCount = layout.getChangeCount();
            for (PlannedArc arc : arcs) {
                for (PlannedNode donor : arc.copyset.owners) {
                    if (donor.isEligible) {
                        relocateReplica(arc, donor);
                    }
                }
            }
        } while (layout.getChangeCount() != changeCount);
    }

    private void relocateReplica(PlannedArc arc, PlannedNode donor) {
        boolean isHot = rule.isHot(arc.load);
        int[] rootCounts = getRootCounts(arc);
        layout.eligibleNodes.stream()
                .filter(node -> (rule.shouldMove(arc.load, excessRates[donor.index], excessRates[node.index])
                                || shouldSpread(arc, rootCounts, donor, node))
                        && DiskRelief.hasRoom(node, arc.getBytes())
                        && arc.copyset.canReplace(donor, node))
                .min(Comparator.comparing((PlannedNode node) ->
                                TransferSearch.exceedsPeerLimit(layout, arc.copyset, donor, node, true))
                        .thenComparingDouble(node -> isHot ? excessRates[node.index] : 0)
                        .thenComparingInt(node -> rootCounts[node.index])
                        .thenComparingInt(node -> partitionCounts[node.index])
                        .thenComparingDouble(PlannedNode::getDeviation))
                .ifPresent(receiver -> {
                    countReplica(arc, donor, -1);
                    countReplica(arc, receiver, 1);
                    layout.moveReplica(arc, donor, receiver);
                });
    }

    private boolean shouldSpread(PlannedArc arc, int[] rootCounts, PlannedNode donor, PlannedNode receiver) {
        int rootGain = PlannedNode.compareCounts(rootCounts, donor, receiver);
        if (arc.splitRoot.isEmpty()
                || rootGain < 0
                || (rootGain == 0 && PlannedNode.compareCounts(partitionCounts, donor, receiver) <= 0)) {
            return false;
        }
        double rate = rule.getExcessRate(arc.load);
        return rate == 0 || excessRates[receiver.index] <= excessRates[donor.index] - rate;
    }

    private int[] getRootCounts(PlannedArc arc) {
        return arc.splitRoot.isEmpty()
                ? partitionCounts
                : partitionCountsByRoot.computeIfAbsent(arc.splitRoot.get(), root -> new int[partitionCounts.length]);
    }

    private void countReplica(PlannedArc arc, PlannedNode owner, int sign) {
        if (arc.copyset.isPinned) {
            excessRates[owner.index] += sign * rule.getExcessRate(arc.load);
        }
        if (arc.splitRoot.isPresent()) {
            partitionCounts[owner.index] += sign;
            getRootCounts(arc)[owner.index] += sign;
        }
    }
}
