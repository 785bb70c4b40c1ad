package io.arcstore.controller.split;

import io.arcstore.model.Arc;
import io.arcstore.model.Position;
import io.arcstore.protocol.Scheduler;
import io.arcstore.protocol.StatisticsRequest;
import io.arcstore.protocol.StatisticsResponse.WriteStatistics;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Samples the writes of the hottest arcs, and proposes splits of roots that stay hot. Partitions are never merged and make
 * the reads of their root more expensive, so a burst causes no split, and the partitions of a root are bounded by its size.
 */
final class HotRootDetector {
    private static final long STATISTICS_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long MIN_HOT_NANOS = TimeUnit.SECONDS.toNanos(10);
    /** How many writes a hot root must receive before its first split, unless it overloads one of its nodes. */
    private static final double MIN_HOT_WRITE_COUNT = 50_000;
    /** Longer than the time after a split in which the partitions have no measured rate. */
    private static final long HOT_PERIOD_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(15);
    /** The shares of the partitions are compared only when all have existed for this long. */
    private static final long RATE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(8);

    /** A partition may receive this multiple of an even share of the writes of its root. */
    private static final double SHARE_TOLERANCE = 1.25;
    /** A partition that receives appends is cut at this fraction of the size limit, before it needs a scan. */
    private static final double TAIL_CUT_FILL_RATIO = 0.7;

    /** A root that occurs less often in a sample may be its most frequent one by chance. */
    private static final int MIN_RANKED_OCCURRENCES = 4;

    private static final int BASE_PARTITION_LIMIT = 32;
    private static final int PARTITIONS_PER_SIZE_LIMIT = 4;

    private final Scheduler scheduler;
    private final NodeCaller caller;
    private final Consumer<SplitProposal> proposalConsumer;
    private final Map<Position, HotPeriod> hotPeriods = new TreeMap<>();
    private final Map<Long, SampledArc> sampledArcs = new TreeMap<>();

    HotRootDetector(Scheduler scheduler, NodeCaller caller, Consumer<SplitProposal> proposalConsumer) {
        this.scheduler = scheduler;
        this.caller = caller;
        this.proposalConsumer = proposalConsumer;
    }

    void sampleArcs(LoadSummary summary) {
        hotPeriods.values().removeIf(period -> scheduler.getNanos() - period.lastNanos > HOT_PERIOD_TIMEOUT_NANOS);
        Set<Long> sampledIds = new HashSet<>();
        for (ArcReport report : summary.hottestArcs) {
            sampledIds.add(report.getArc().id());
            requestStatistics(
                    report, (sampled, statistics) -> onWholeArcStatistics(summary, report, sampled, statistics));
        }
        summary.partitionsByRoot.forEach((root, partitions) -> samplePartitions(summary, root, partitions, sampledIds));
        sampledArcs.keySet().retainAll(sampledIds);
    }

    /** Returns the estimated writes per second of the hottest root of each sampled arc of whole roots. */
    Map<Position, Double> getRates() {
        Map<Position, Double> rates = new TreeMap<>();
        for (SampledArc sampled : sampledArcs.values()) {
            if (sampled.hottestRoot != null) {
                rates.put(sampled.hottestRoot, sampled.rootWritesPerSecond);
            }
        }
        return rates;
    }

    private void onWholeArcStatistics(
            LoadSummary summary, ArcReport report, SampledArc sampled, WriteStatistics statistics) {
        Map.Entry<Position, Long> hottest = Collections.max(
                PositionSamples.countOccurrences(statistics.positions().stream()
                                .map(position -> PositionSamples.getRoot(position, summary.rootDepths)))
                        .entrySet(),
                Map.Entry.comparingByValue());
        Position root = hottest.getKey();
        sampled.hottestRoot = hottest.getValue() >= MIN_RANKED_OCCURRENCES ? root : null;
        sampled.rootWritesPerSecond = report.writesPerSecond()
                * hottest.getValue()
                / statistics.positions().size();
        HotPeriod period =
                recordRate(summary, root, sampled.rootWritesPerSecond, 1, summary.hasOverloadedOwner(report.getArc()));
        WritePattern pattern = sampled.addStatistics(statistics);
        if (pattern != null && period != null && period.justifiesSplit()) {
            submitProposal(pattern.proposeSpreading(root, summary.spreadCount, summary.spreadCount));
        }
    }

    private void samplePartitions(
            LoadSummary summary, Position root, List<ArcReport> partitions, Set<Long> sampledIds) {
        double rootRate = LoadSummary.sumWrites(partitions);
        HotPeriod period = recordRate(summary, root, rootRate, partitions.size(), false);
        double partitionLimit = BASE_PARTITION_LIMIT
                + PARTITIONS_PER_SIZE_LIMIT * summary.sizeLimit.computeFillRatio(LoadSummary.sumUsage(partitions));
        boolean canSpread = period != null
                && scheduler.getNanos() - period.partitionCountNanos >= RATE_DELAY_NANOS
                && partitions.size() < partitionLimit;
        for (ArcReport partition : partitions) {
            double shareRatio = canSpread ? summary.spreadCount * partition.writesPerSecond() / rootRate : 0;
            boolean isNearlyFull = summary.sizeLimit.computeFillRatio(partition.getUsage()) > TAIL_CUT_FILL_RATIO
                    && partition.status().isUsageExact();
            if (shareRatio > SHARE_TOLERANCE || (isNearlyFull && partition.writesPerSecond() > 0)) {
                sampledIds.add(partition.getArc().id());
                requestStatistics(partition, (sampled, statistics) -> {
                    WritePattern pattern = sampled.addStatistics(statistics);
                    if (pattern != null) {
                        SplitProposal spreading = shareRatio > SHARE_TOLERANCE
                                ? pattern.proposeSpreading(root, summary.spreadCount, (int) Math.ceil(shareRatio))
                                : null;
                        submitProposal(spreading == null && isNearlyFull ? pattern.proposeTailCut(root) : spreading);
                    }
                });
            }
        }
    }

    /** Returns the current hot period of {@code root}, or null if it is not hot now or cannot be spread. */
    private @Nullable HotPeriod recordRate(
            LoadSummary summary, Position root, double writesPerSecond, int partitionCount, boolean isNodeOverloaded) {
        if (writesPerSecond < summary.hotWritesPerSecond || summary.spreadCount == 1) {
            return null;
        }
        HotPeriod period = hotPeriods.computeIfAbsent(root, _ -> new HotPeriod(scheduler.getNanos()));
        period.extendTo(scheduler.getNanos(), writesPerSecond, partitionCount, isNodeOverloaded);
        return period;
    }

    private void requestStatistics(ArcReport report, BiConsumer<SampledArc, WriteStatistics> callback) {
        Arc arc = report.getArc();
        SampledArc sampled = sampledArcs.compute(
                arc.id(),
                (_, existing) -> existing != null && existing.isSameSource(report) ? existing : new SampledArc(report));
        caller.call(
                report.getLeader(),
                new StatisticsRequest.GetWriteStatistics(arc.id()),
                STATISTICS_TIMEOUT_NANOS,
                response -> {
                    if (response instanceof WriteStatistics statistics
                            && statistics.arc().splitEpoch() == arc.splitEpoch()
                            && !statistics.positions().isEmpty()) {
                        callback.accept(sampled, statistics);
                    }
                });
    }

    private void submitProposal(@Nullable SplitProposal proposal) {
        if (proposal != null) {
            proposalConsumer.accept(proposal);
        }
    }

    /** The statistics of one arc with one extent on one leader. */
    private static final class SampledArc {
        private final ArcReport source;
        private @Nullable WriteStatistics previous;
        private @Nullable Position hottestRoot;
        private double rootWritesPerSecond;

        SampledArc(ArcReport source) {
            this.source = source;
        }

        boolean isSameSource(ArcReport report) {
            return report.getLeader().equals(source.getLeader())
                    && report.getArc().splitEpoch() == source.getArc().splitEpoch();
        }

        @Nullable
        WritePattern addStatistics(WriteStatistics statistics) {
            if (statistics.positions().size() < WritePattern.MIN_SAMPLE_SIZE) {
                return null;
            }
            WriteStatistics earlier = previous;
            previous = statistics;
            return earlier == null ? null : new WritePattern(earlier, statistics);
        }
    }

    /** The time for which a root has been hot, and its writes in that time. Short interruptions do not reset it. */
    private static final class HotPeriod {
        private long lastNanos;
        private long hotNanos;
        private long overloadNanos;
        private double writeCount;
        private int partitionCount;
        /** When {@link #partitionCount} last changed. */
        private long partitionCountNanos;

        HotPeriod(long startNanos) {
            lastNanos = startNanos;
        }

        boolean justifiesSplit() {
            return overloadNanos >= MIN_HOT_NANOS || (hotNanos >= MIN_HOT_NANOS && writeCount >= MIN_HOT_WRITE_COUNT);
        }

        void extendTo(long nowNanos, double writesPerSecond, int newPartitionCount, boolean isNodeOverloaded) {
            long elapsedNanos = Math.min(nowNanos - lastNanos, RootSplitter.INTERVAL_NANOS * 3 / 2);
            lastNanos = nowNanos;
            hotNanos += elapsedNanos;
            overloadNanos += isNodeOverloaded ? elapsedNanos : 0;
            writeCount += writesPerSecond * elapsedNanos / 1e9;
            if (partitionCount != newPartitionCount) {
                partitionCount = newPartitionCount;
                partitionCountNanos = nowNanos;
            }
        }
    }
}
