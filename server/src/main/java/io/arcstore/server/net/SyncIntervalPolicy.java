package io.arcstore.server.net;

/** Chooses the least time between two syncs of the log while many clients are active. See journal/page-cost.md. */
final class SyncIntervalPolicy {
    static final long BUSY_INTERVAL_NANOS = 4_000_000;

    /** Keeps the median write within 10 ms while the loops poll every millisecond. */
    static final long MAX_INTERVAL_NANOS = 8_000_000;

    /** Between these rates the loops come to poll half as often, which takes the same share of a write's latency. */
    private static final double MIN_BUSY_FRAMES_PER_SECOND = 2_500;

    private static final double MAX_BUSY_FRAMES_PER_SECOND = 5_000;

    /** Up to this ratio the load is mostly writes, which may wait for each other, and only the log's own pacing applies. One more makes it mostly reads. */
    private static final double MAX_FRAMES_PER_RECORD_OF_WRITE_LOAD = 0.5;

    private SyncIntervalPolicy() {}

    static long computeIntervalNanos(double clientFramesPerSecond, double logRecordsPerSecond) {
        double idleShare = Math.clamp(
                (MAX_BUSY_FRAMES_PER_SECOND - clientFramesPerSecond)
                        / (MAX_BUSY_FRAMES_PER_SECOND - MIN_BUSY_FRAMES_PER_SECOND),
                0,
                1);
        double readShare = Math.clamp(
                clientFramesPerSecond / Math.max(1, logRecordsPerSecond) - MAX_FRAMES_PER_RECORD_OF_WRITE_LOAD, 0, 1);
        return (long) (readShare * (BUSY_INTERVAL_NANOS + idleShare * (MAX_INTERVAL_NANOS - BUSY_INTERVAL_NANOS)));
    }
}
