package io.arcstore.node.read;

import io.arcstore.protocol.Request;
import io.arcstore.protocol.ScanResult;
import org.jspecify.annotations.Nullable;

/** The time at which scans stop skipping deeper documents, and end with a {@link ScanResult.Suspension}. */
public record SkipDeadline(long nanos) {
    /** The cursor of a suspension may precede no selected document, so it is used only when the read would otherwise time out. */
    private static final int TIMEOUT_PER_REPLY_MARGIN = 10;

    /** Returns null if {@code read} states no remaining timeout. Such a client, of 0.3.0 or earlier, cannot decode a suspension. */
    public static @Nullable SkipDeadline findForRead(Request.Read read, long arrivalNanos) {
        long timeoutNanos = read.remainingTimeoutNanos();
        return findForTimeout(timeoutNanos - timeoutNanos / TIMEOUT_PER_REPLY_MARGIN, arrivalNanos);
    }

    /** Returns null unless {@code timeoutNanos} is positive. */
    public static @Nullable SkipDeadline findForTimeout(long timeoutNanos, long startNanos) {
        return timeoutNanos > 0 ? new SkipDeadline(startNanos + timeoutNanos) : null;
    }

    public boolean isExpired(long nowNanos) {
        return nowNanos - nanos >= 0;
    }

    /** Returns at least 1, because a timeout of 0 means none. */
    public long getRemainingNanos(long nowNanos) {
        return Math.max(1, nanos - nowNanos);
    }

    /** Returns the earlier of this deadline and {@code timeoutNanos} after {@code nowNanos}. */
    public SkipDeadline limitTimeout(long timeoutNanos, long nowNanos) {
        return nanos - nowNanos <= timeoutNanos ? this : new SkipDeadline(nowNanos + timeoutNanos);
    }
}
