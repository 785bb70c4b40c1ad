package io.arcstore.protocol;

import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.format.Since;
import io.arcstore.model.format.Tag;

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
     */
    @Tag(57173)
    record CaptureArc(long arcId, Extent extent, long snapshotId, long commitPauseNanos, boolean isRetained)
            implements BackupRequest {}

    /**
     * Asks the leader of arc {@code arcId} to capture all arcs of {@code interval} at one moment, for a client whose round trips
     * are longer than a commit pause. It answers with a {@link Response.CaptureResult}.
     */
    @Tag(61183)
    @Since(CaptureInterval.FORMAT_VERSION)
    record CaptureInterval(long arcId, Interval interval) implements BackupRequest {
        public static final int FORMAT_VERSION = 6;
    }

    /**
     * Scans a retained snapshot, or is refused with NOT_FOUND. A scan that reaches its end releases the snapshot, unless
     * its limit is 0, which only restarts the idle timeout.
     */
    @Tag(50439)
    record ReadCapturedArc(long arcId, long snapshotId, long lastVersion, Scan scan) implements BackupRequest {}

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
