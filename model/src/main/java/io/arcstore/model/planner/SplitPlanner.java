package io.arcstore.model.planner;

import io.arcstore.model.ClusterSettings;
import io.arcstore.model.Member;
import io.arcstore.model.Position;
import io.arcstore.model.Topology;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;

/** Requests splits at root boundaries, for arcs that are too large or too wide to balance. */
final class SplitPlanner {

    /** An arc is too wide at this multiple of the initial width for the current members. */
    private static final double MAX_WIDTH_RATIO = 1.5;
    /**
     * Bytes above this multiple of the mean density are attributed to one large root. No root boundary divides them, so
     * counting them would halve the arc around that root up to 64 times.
     */
    private static final double MAX_DENSITY_RATIO = 4;

    /** A node below this fraction of the mean weight has a share of less than one arc, so narrower arcs gain nothing. */
    private static final double MIN_WEIGHT_RATIO = 0.01;

    private static final int MAX_CHILD_ARC_COUNT = 16;

    private SplitPlanner() {}

    /** Returns the number of equal arcs that lets {@code members} balance: up to twice as many for unequal weights. */
    static double computeArcCount(List<Member> members, ClusterSettings settings) {
        double minWeight = MIN_WEIGHT_RATIO
                * members.stream().mapToDouble(Member::weight).average().orElse(0);
        DoubleSummaryStatistics weights = members.stream()
                .mapToDouble(Member::weight)
                .filter(weight -> weight >= minWeight)
                .summaryStatistics();
        double nodeCount = Math.min(weights.getSum() / weights.getMin(), 2 * (double) weights.getCount());
        return nodeCount * settings.replicasPerNode() / settings.replicationFactor();
    }

    static List<Plan.SplitRequest> planSplits(Layout layout, Topology topology) {
        ClusterSettings settings = topology.getSettings();
        // Arcs never merge, so a period with one copy must not multiply them.
        double arcCount = computeArcCount(
                layout.getRemainingMembers(),
                settings.withReplicationFactor(
                        Math.max(settings.replicationFactor(), ClusterSettings.DEFAULT.replicationFactor())));
        double totalBytes =
                layout.arcs.stream().mapToDouble(PlannedArc::getBytes).sum();
        long maxArcBytes = ArcLimit.computeMaxArcBytes(topology.getCluster(), totalBytes);
        long spareArcCount = ArcLimit.countSpareArcs(topology);
        List<Plan.SplitRequest> requests = new ArrayList<>();
        for (PlannedArc arc : layout.arcs) {
            if (arc.isSplitting() || arc.placement.move() != null || arc.hasNewOwners()) {
                continue;
            }
            double width = HashRanges.getWidth(arc.getExtent());
            double divisibleBytes = Math.min((double) arc.getBytes(), MAX_DENSITY_RATIO * width * totalBytes);
            double neededArcCount = Math.max(
                    Math.ceil(divisibleBytes / (double) maxArcBytes),
                    width * arcCount > MAX_WIDTH_RATIO ? Math.rint(width * arcCount) : 1);
            int childArcCount = (int) Math.min(neededArcCount, MAX_CHILD_ARC_COUNT);
            if (childArcCount > 1 && childArcCount - 1 <= spareArcCount) {
                requests.add(createRequest(arc, width, childArcCount));
                spareArcCount -= childArcCount - 1;
            }
        }
        return requests;
    }

    private static Plan.SplitRequest createRequest(PlannedArc arc, double width, int childArcCount) {
        double start = HashRanges.toFraction(arc.getExtent().interval().start());
        List<Position> boundaries = new ArrayList<>();
        for (int index = 1; index < childArcCount; index++) {
            boundaries.add(HashRanges.toBoundary(start + width * index / childArcCount));
        }
        return new Plan.SplitRequest(arc.getId(), boundaries);
    }
}
