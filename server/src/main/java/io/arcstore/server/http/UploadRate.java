package io.arcstore.server.http;

/**
 * Detects a body that holds memory which other requests lack, and hardly grows. The required growth is proportional to the bytes held,
 * so a body that meets it reaches its size limit within a bounded number of periods.
 */
final class UploadRate {
    private static final int MIN_GROWTH_DIVISOR = 16;

    private final long periodNanos;
    private long startNanos;
    private long startBytes;
    private long startRefusalCount;

    /** {@code refusalCount} counts the requests that the budget of bodies has refused so far. */
    UploadRate(long periodNanos, long nowNanos, long refusalCount) {
        this.periodNanos = periodNanos;
        this.startNanos = nowNanos;
        this.startRefusalCount = refusalCount;
    }

    /** Returns false if a period has ended in which {@code refusalCount} rose, and {@code bodyBytes} grew by too little. */
    boolean recordProgress(long bodyBytes, long nowNanos, long refusalCount) {
        if (nowNanos - startNanos < periodNanos) {
            return true;
        }
        boolean isSufficient =
                refusalCount == startRefusalCount || bodyBytes - startBytes >= bodyBytes / MIN_GROWTH_DIVISOR;
        startNanos = nowNanos;
        startBytes = bodyBytes;
        startRefusalCount = refusalCount;
        return isSufficient;
    }
}
