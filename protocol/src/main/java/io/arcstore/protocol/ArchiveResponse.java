package io.arcstore.protocol;

import io.arcstore.model.Feature;
import io.arcstore.model.Since;
import io.arcstore.model.format.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An answer to an {@link ArchiveRequest}. */
public sealed interface ArchiveResponse extends Response {
    /** {@code retentionSeconds} is the one that the archive was last written with, or 0. */
    @Tag(9401)
    @Since(Feature.ARCHIVES)
    record Destination(long archiveId, long retentionSeconds) implements ArchiveResponse {}

    /**
     * What the newest manifest has, as far as the coordinating node knows it.
     *
     * @param createdEpoch that of the {@link io.arcstore.model.ArchiveSettings} that the node follows
     * @param restorablePeriods ascending
     * @param isRestorable whether the last period is the one that grows
     * @param lagSeconds the age of the last restorable time, or of the start of the node's work if it knows none
     * @param lastBase the newest complete base, or null
     * @param pendingBase the base that is being written, or null
     * @param failure why the writing of changes, that of the base or the deletion fails now, or null
     * @param caughtUpAgeNanos the periods have every change that was acknowledged this long ago, by a monotonic clock; the maximum if unknown
     */
    @Tag(9402)
    @Since(Feature.ARCHIVES)
    record Progress(
            long createdEpoch,
            List<Period> restorablePeriods,
            boolean isRestorable,
            long lagSeconds,
            @Nullable BaseSummary lastBase,
            @Nullable BaseSummary pendingBase,
            @Nullable String failure,
            long caughtUpAgeNanos)
            implements ArchiveResponse {}

    /** Commit times. {@code endSecond} is exclusive. */
    record Period(long firstSecond, long endSecond) {}

    record BaseSummary(long firstSecond, long endSecond, long documentCount, long jsonBytes) {}

    /** The files are durable. One of a base has no object if it has no record. */
    @Tag(9403)
    @Since(Feature.ARCHIVES)
    record WrittenFiles(List<ArchiveFile> files) implements ArchiveResponse {}
}
