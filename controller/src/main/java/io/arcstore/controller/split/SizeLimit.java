package io.arcstore.controller.split;

import io.arcstore.model.Topology;
import io.arcstore.model.Usage;
import io.arcstore.model.planner.ArcLimit;
import io.arcstore.model.planner.Planner;

/** The size above which a root, or a partition of one, is split. */
public record SizeLimit(long maxBytes, double maxPaddedBytes) {
    /** Copying, compacting and scanning cost time per document, so small documents count as this large. */
    private static final long MIN_DOCUMENT_BYTES = 256;

    private static final double MEAN_ARC_RATIO = 2;

    /** Where every node holds every arc, a split spreads nothing, and only the maximum size of an arc applies. */
    static SizeLimit create(Topology topology, long totalBytes, double meanPaddedArcBytes) {
        boolean canSpread =
                topology.getCluster().members().size() > topology.getSettings().replicationFactor();
        return new SizeLimit(
                ArcLimit.computeMaxArcBytes(topology.getCluster(), (double) totalBytes),
                canSpread
                        ? Math.max(Planner.MIN_ROOT_SPLIT_BYTES, MEAN_ARC_RATIO * meanPaddedArcBytes)
                        : Double.POSITIVE_INFINITY);
    }

    public static long getPaddedBytes(Usage usage) {
        return Math.max(usage.byteCount(), MIN_DOCUMENT_BYTES * usage.documentCount());
    }

    /** Returns {@code usage} as a multiple of the limit. */
    double computeFillRatio(Usage usage) {
        return Math.max(
                (double) usage.byteCount() / (double) maxBytes, (double) getPaddedBytes(usage) / maxPaddedBytes);
    }
}
