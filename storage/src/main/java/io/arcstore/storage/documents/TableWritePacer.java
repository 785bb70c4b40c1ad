package io.arcstore.storage.documents;

import java.util.concurrent.TimeUnit;

/**
 * Chooses the rate at which flushes and compactions write. At full speed they fill the queue of the disk, and a page that
 * misses the cache waits behind them. See journal/cpu-by-cause.md.
 */
final class TableWritePacer {
    /** Above what the background threads can write. The limiter keeps the unused bytes of one period when its rate falls. */
    static final long UNLIMITED_BYTES_PER_SECOND = 4L << 30;

    static final long MIN_BYTES_PER_SECOND = 32 << 20;

    private static final long MAX_NANOS_PER_SCAN = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long MIN_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long MAX_BACKLOG_SECONDS = 60;

    private long lastScanCount;
    private long lastNanos;
    private boolean isServingPages;

    TableWritePacer(long nowNanos) {
        lastNanos = nowNanos;
    }

    /**
     * @param scanCount the page scans of the store so far
     * @param backlogBytes the estimated work of the compactions that are due
     * @param isUrgent whether writes or disk space depend on the background work
     */
    long chooseBytesPerSecond(long scanCount, long backlogBytes, boolean isUrgent, long nowNanos) {
        if (nowNanos - lastNanos >= MIN_PERIOD_NANOS) {
            isServingPages = (scanCount - lastScanCount) * MAX_NANOS_PER_SCAN >= nowNanos - lastNanos;
            lastScanCount = scanCount;
            lastNanos = nowNanos;
        }
        return isServingPages && !isUrgent
                ? Math.max(MIN_BYTES_PER_SECOND, backlogBytes / MAX_BACKLOG_SECONDS)
                : UNLIMITED_BYTES_PER_SECOND;
    }
}
