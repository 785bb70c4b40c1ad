package io.arcstore.protocol;

import io.arcstore.model.Position;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the process of a node has measured recently. No decision of the cluster depends on it.
 *
 * @param periods consecutive, the newest first. That one ends now, and none starts before the process.
 * @param readRoots its most frequently read roots, estimated from a sample
 * @param hasArchive whether its topology has an archive, which only that of an administrator shows
 * @param archiveLag null unless the node coordinates an archive
 */
public record NodeTelemetry(
        List<TrafficPeriod> periods,
        NodeDelays delays,
        List<ReadRoot> readRoots,
        List<FeedLag> feedLags,
        boolean hasArchive,
        @Nullable ArchiveLag archiveLag) {
    /** The rate of the read requests for one root. */
    public record ReadRoot(Position root, double readsPerSecond) {}

    public NodeTelemetry withArchiveLag(@Nullable ArchiveLag lag) {
        return new NodeTelemetry(periods, delays, readRoots, feedLags, hasArchive, lag);
    }

    public TrafficPeriod getRecentTraffic() {
        return periods.isEmpty() ? TrafficPeriod.EMPTY : periods.get(0);
    }
}
