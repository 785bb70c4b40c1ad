package io.arcstore.protocol;

import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.format.OptionalField;
import io.arcstore.model.format.Tag;
import java.util.List;

/** The calls of backup and restore to one arc. Each but {@link CaptureInterval} is answered with a {@link Response.PartitionResult}. */
public sealed interface BackupRequest extends Request {
    /** A node releases a retained snapshot that has not been read for this long. */
    int SNAPSHOT_IDLE_TIMEOUT_SECONDS = 60;

    /**
     * Reads the version of the last write of an arc, linearizably. It is refused with STALE_EPOCH unless the arc has
     * exactly {@code extent}. The first node of the result is the one that answered.
     *
     * @param commitPauseNanos how long the arc then commits nothing, which only its leader accepts; 0 ends that commit pause
     * @param isRetained whether the node keeps that state for {@link ReadCapturedArc}
     * @param appliesIntents whether the sender reads {@link CapturedIntents}. If not, a retained capture waits until the arc has no secondary intent.
     */
    @Tag(57173)
    record CaptureArc(
            long arcId,
            Extent extent,
            long snapshotId,
            long commitPauseNanos,
            boolean isRetained,
            @OptionalField(1) boolean appliesIntents)
            implements BackupRequest {}

    /**
     * Asks the leader of arc {@code arcId} to capture all arcs of {@code interval} at one moment, for a client whose round trips
     * are longer than a commit pause. It answers with a {@link Response.CaptureResult}.
     *
     * @param appliesIntents as in {@link CaptureArc}
     */
    @Tag(61183)
    record CaptureInterval(
            long arcId, Interval interval, @OptionalField(1) boolean appliesIntents) implements BackupRequest {}

    /**
     * Scans a retained snapshot, or is refused with NOT_FOUND. A scan that reaches its end releases the snapshot, unless
     * its limit is 0, which only restarts the idle timeout.
     *
     * @param visibleIntents the secondary intents of the snapshot that the scan applies
     */
    @Tag(50439)
    record ReadCapturedArc(
            long arcId,
            long snapshotId,
            long lastVersion,
            Scan scan,
            @OptionalField(1) List<VisibleIntent> visibleIntents)
            implements BackupRequest {}

    /**
     * Makes every later version of an arc exceed {@code minVersion}. Only its leader accepts it. It is refused with
     * STALE_EPOCH unless the arc has exactly {@code extent}, and with DRAINING like a write.
     */
    @Tag(21320)
    record AdvanceArcVersion(long arcId, Extent extent, long minVersion) implements BackupRequest {
        /** Leaves more versions to writes than they can use up. */
        public static final long MAX_VERSION = Long.MAX_VALUE - (1L << 60);
    }
}
