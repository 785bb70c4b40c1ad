package io.arcstore.controller.split;

import io.arcstore.model.Arc;
import io.arcstore.model.Position;
import io.arcstore.model.RootDepths;
import io.arcstore.model.Topology;
import io.arcstore.model.Usage;
import io.arcstore.model.planner.HashRanges;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/** The few arcs that may hold a giant root, and the thresholds for this cluster. It is computed on a worker thread. */
public final class LoadSummary {
    /** How many of the hottest arcs, and of the densest, are sampled. */
    static final int CANDIDATE_COUNT = 10;
    /** The fewest partitions that keep each node below a third of the writes of a root. Each one adds nodes to its reads. */
    private static final int MAX_SPREAD_COUNT = 4;

    private static final double MIN_HOT_WRITES_PER_SECOND = 100;
    /** A root is hot from this fraction of the writes that a mean node applies. */
    private static final double HOT_NODE_FRACTION = 0.75;

    // A node is overloaded from this many applied writes per second, if that is also this multiple of a mean node's.
    private static final double MIN_OVERLOAD_WRITES_PER_SECOND = 500;
    private static final double OVERLOAD_NODE_RATIO = 1.4;

    private static final double MIN_EXCESS_BYTES = 64 << 10;
    private static final double MIN_EXCESS_FRACTION = 0.1;

    final RootDepths rootDepths;
    final SizeLimit sizeLimit;
    final double hotWritesPerSecond;
    /** Over how many partitions the writes of a hot root are spread. */
    final int spreadCount;

    /** The partitions of each split root. */
    final Map<Position, List<ArcReport>> partitionsByRoot = new TreeMap<>();
    /** The arcs of whole roots with the most writes. */
    final List<ArcReport> hottestArcs;
    /** The arcs of whole roots with the most bytes beyond their share of the hash space. */
    final List<ArcReport> densestArcs;

    private final double bytesPerWidth;
    private final double overloadWritesPerSecond;
    private final Map<String, Double> writesPerSecondByNode = new HashMap<>();

    public LoadSummary(Topology topology, List<ArcReport> reports) {
        rootDepths = topology.getSettings().rootDepths();
        List<ArcReport> wholeArcs = new ArrayList<>();
        for (ArcReport report : reports) {
            Arc arc = report.getArc();
            arc.owners().forEach(nodeId -> writesPerSecondByNode.merge(nodeId, report.writesPerSecond(), Double::sum));
            if (arc.id() != Arc.CONTROLLER_ID
                    && arc.splitEpoch() == topology.getPlacement(arc.id()).arc().splitEpoch()) {
                HashRanges.findBoundaryInsideRoot(arc.extent())
                        .map(boundary -> partitionsByRoot.computeIfAbsent(
                                PositionSamples.getRoot(boundary, rootDepths), root -> new ArrayList<>()))
                        .orElse(wholeArcs)
                        .add(report);
            }
        }
        double disjointGroupCount = (double) topology.getCluster().members().size()
                / topology.getSettings().replicationFactor();
        spreadCount = Math.clamp((int) disjointGroupCount, 1, MAX_SPREAD_COUNT);
        double meanNodeWritesPerSecond = sumWrites(reports) / disjointGroupCount;
        hotWritesPerSecond = Math.max(MIN_HOT_WRITES_PER_SECOND, HOT_NODE_FRACTION * meanNodeWritesPerSecond);
        overloadWritesPerSecond =
                Math.max(MIN_OVERLOAD_WRITES_PER_SECOND, OVERLOAD_NODE_RATIO * meanNodeWritesPerSecond);

        Usage total = sumUsage(wholeArcs);
        double totalWidth =
                wholeArcs.stream().mapToDouble(LoadSummary::getWidth).sum();
        bytesPerWidth = totalWidth == 0 ? 0 : total.byteCount() / totalWidth;
        sizeLimit = SizeLimit.create(
                topology,
                sumUsage(reports).byteCount(),
                (double) SizeLimit.getPaddedBytes(total) / Math.max(1, wholeArcs.size()));
        hottestArcs = selectCandidates(wholeArcs, report -> report.writesPerSecond() > 0, ArcReport::writesPerSecond);
        densestArcs = selectCandidates(wholeArcs, this::isDense, this::getExcessBytes);
    }

    static double sumWrites(List<ArcReport> reports) {
        return reports.stream().mapToDouble(ArcReport::writesPerSecond).sum();
    }

    static Usage sumUsage(List<ArcReport> reports) {
        return reports.stream().map(ArcReport::getUsage).reduce(Usage.ZERO, Usage::add);
    }

    boolean hasOverloadedOwner(Arc arc) {
        return arc.owners().stream()
                .anyMatch(nodeId -> writesPerSecondByNode.getOrDefault(nodeId, 0.0) >= overloadWritesPerSecond);
    }

    /** Small roots are spread evenly by their hashes, so these bytes belong to large ones. */
    double getExcessBytes(ArcReport report) {
        return getExcessBytes(report.getArc(), report.getUsage());
    }

    double getExcessBytes(Arc arc, Usage usage) {
        return usage.byteCount() - bytesPerWidth * HashRanges.getWidth(arc.extent());
    }

    private boolean isDense(ArcReport report) {
        return sizeLimit.computeFillRatio(report.getUsage()) > 1
                || getExcessBytes(report)
                        > Math.max(
                                MIN_EXCESS_BYTES,
                                MIN_EXCESS_FRACTION * report.getUsage().byteCount());
    }

    private static double getWidth(ArcReport report) {
        return HashRanges.getWidth(report.getArc().extent());
    }

    private static List<ArcReport> selectCandidates(
            List<ArcReport> reports, Predicate<ArcReport> filter, ToDoubleFunction<ArcReport> score) {
        return reports.stream()
                .filter(filter)
                .sorted(Comparator.comparingDouble(score).reversed())
                .limit(CANDIDATE_COUNT)
                .toList();
    }
}
