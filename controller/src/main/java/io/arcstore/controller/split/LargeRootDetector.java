package io.arcstore.controller.split;

import io.arcstore.model.Arc;
import io.arcstore.model.Position;
import io.arcstore.model.Usage;
import io.arcstore.protocol.Scheduler;
import io.arcstore.protocol.StatisticsRequest;
import io.arcstore.protocol.StatisticsResponse.SizeStatistics;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/**
 * Has arcs scanned for their largest root, one at a time in the whole cluster, and proposes range splits of roots and
 * partitions above the {@link SizeLimit}. An arc is scanned again only when its root may have doubled, halved or reached
 * the limit, so the scans of a growing root read a small multiple of its size.
 */
final class LargeRootDetector {
    static final int MAX_PARTITIONS_PER_SPLIT = 16;

    private static final long STATISTICS_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(120);
    /** The pause after a scan, as a multiple of its duration, unless the next arc is above the limit. */
    private static final int PAUSE_RATIO = 10;
    /** New partitions are at most this fraction of the limit. */
    private static final double PARTITION_FILL_RATIO = 0.7;

    private static final double MIN_RESCAN_FILL_GROWTH = 0.05;

    private final Scheduler scheduler;
    private final NodeCaller caller;
    private final Consumer<SplitProposal> proposalConsumer;
    private final Map<Long, ScannedArc> scannedArcs = new TreeMap<>();
    private boolean isScanning;
    private long pauseEndNanos;

    LargeRootDetector(Scheduler scheduler, NodeCaller caller, Consumer<SplitProposal> proposalConsumer) {
        this.scheduler = scheduler;
        this.caller = caller;
        this.proposalConsumer = proposalConsumer;
        this.pauseEndNanos = scheduler.getNanos();
    }

    void sampleArcs(LoadSummary summary) {
        ToDoubleFunction<ArcReport> fillRatio = report -> summary.sizeLimit.computeFillRatio(report.getUsage());
        List<ArcReport> candidates = new ArrayList<>(summary.densestArcs);
        summary.partitionsByRoot.values().stream()
                .flatMap(List::stream)
                .filter(partition -> fillRatio.applyAsDouble(partition) > 1)
                .forEach(candidates::add);
        Map<Long, Long> splitEpochs =
                candidates.stream().map(ArcReport::getArc).collect(Collectors.toMap(Arc::id, Arc::splitEpoch));
        scannedArcs
                .values()
                .removeIf(scanned -> !Objects.equals(
                        splitEpochs.get(scanned.statistics.arc().id()),
                        scanned.statistics.arc().splitEpoch()));
        scannedArcs.values().forEach(scanned -> proposeSplit(summary.sizeLimit, scanned.statistics));

        boolean isPaused = scheduler.getNanos() - pauseEndNanos < 0;
        candidates.stream()
                .filter(report -> report.status().isUsageExact() && needsScan(summary, report))
                .max(Comparator.comparingDouble(fillRatio))
                .filter(report -> !isPaused || fillRatio.applyAsDouble(report) > 1)
                .ifPresent(report -> requestScan(report, statistics -> {
                    scannedArcs.put(
                            statistics.arc().id(),
                            new ScannedArc(
                                    statistics, summary.getExcessBytes(statistics.arc(), statistics.arcUsage())));
                    proposeSplit(summary.sizeLimit, statistics);
                }));
    }

    /** Starts a scan unless one is running. {@code callback} runs only if it succeeds. */
    void requestScan(ArcReport report, Consumer<SizeStatistics> callback) {
        if (isScanning) {
            return;
        }
        isScanning = true;
        long startNanos = scheduler.getNanos();
        Arc arc = report.getArc();
        caller.call(
                report.chooseScanNode(),
                new StatisticsRequest.GetSizeStatistics(arc.id()),
                STATISTICS_TIMEOUT_NANOS,
                response -> {
                    isScanning = false;
                    pauseEndNanos = scheduler.getNanos() + PAUSE_RATIO * (scheduler.getNanos() - startNanos);
                    if (response instanceof SizeStatistics statistics
                            && statistics.arc().splitEpoch() == arc.splitEpoch()) {
                        callback.accept(statistics);
                    }
                });
    }

    /** Returns the size of the largest root of each scanned arc, extrapolated by the growth of the arc since. */
    Map<Position, Usage> estimateSizes(LoadSummary summary) {
        Map<Position, Usage> sizes = new TreeMap<>();
        for (ArcReport report : summary.densestArcs) {
            ScannedArc scanned = scannedArcs.get(report.getArc().id());
            if (scanned != null && scanned.statistics.root() != null) {
                double growth = scanned.estimateGrowth(summary.getExcessBytes(report));
                Usage usage = scanned.statistics.rootUsage();
                sizes.put(
                        scanned.statistics.root(),
                        new Usage(Math.round(growth * usage.documentCount()), Math.round(growth * usage.byteCount())));
            }
        }
        return sizes;
    }

    private boolean needsScan(LoadSummary summary, ArcReport report) {
        ScannedArc scanned = scannedArcs.get(report.getArc().id());
        if (scanned == null) {
            return true;
        }
        SizeLimit limit = summary.sizeLimit;
        double growth = scanned.estimateGrowth(summary.getExcessBytes(report));
        double fillGrowth =
                limit.computeFillRatio(report.getUsage()) - limit.computeFillRatio(scanned.statistics.arcUsage());
        double rootFillRatio = limit.computeFillRatio(scanned.statistics.rootUsage());
        return growth > 2
                || growth < 0.5
                || (rootFillRatio <= 1 && fillGrowth > Math.max(MIN_RESCAN_FILL_GROWTH, 1 - rootFillRatio));
    }

    private void proposeSplit(SizeLimit limit, SizeStatistics statistics) {
        double fillRatio = limit.computeFillRatio(statistics.rootUsage());
        if (fillRatio > 1) {
            createProposal(statistics, (int) Math.ceil(fillRatio / PARTITION_FILL_RATIO))
                    .ifPresent(proposalConsumer);
        }
    }

    /** Proposes to cut the sampled root into equal partitions, unless it has only one document in the arc. */
    static Optional<SplitProposal> createProposal(SizeStatistics statistics, int partitionCount) {
        List<Position> boundaries = PositionSamples.findQuantiles(
                statistics.positions(), Math.min(partitionCount, MAX_PARTITIONS_PER_SPLIT));
        return statistics.root() == null || boundaries.isEmpty()
                ? Optional.empty()
                : Optional.of(SplitProposal.ofRanges(statistics.arc(), statistics.root(), boundaries));
    }

    private record ScannedArc(SizeStatistics statistics, double excessBytes) {
        /** Returns the factor by which the root has grown, if it accounts for the whole change of the excess. */
        double estimateGrowth(double currentExcessBytes) {
            return Math.max(
                    0,
                    1
                            + (currentExcessBytes - excessBytes)
                                    / (double)
                                            Math.max(1, statistics.rootUsage().byteCount()));
        }
    }
}
