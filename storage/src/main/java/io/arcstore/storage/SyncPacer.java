package io.arcstore.storage;

/**
 * Chooses the time between two syncs. A sync costs as much CPU as dozens of records, so a busy log waits for larger
 * groups: the interval is proportional to the recent record rate, up to a limit. An idle log syncs at once.
 */
final class SyncPacer {
    static final long MAX_INTERVAL_NANOS = 2_000_000;

    private static final double RECORDS_PER_SECOND_AT_MAX_INTERVAL = 2000;
    private static final double RATE_TIME_CONSTANT_NANOS = 20e6;

    private long lastSyncNanos;
    private double recordsPerSecond;

    SyncPacer(long nowNanos) {
        lastSyncNanos = nowNanos;
    }

    /** Returns how long to wait before the next sync. */
    long getDelayNanos(long nowNanos) {
        double load = Math.min(1, recordsPerSecond / RECORDS_PER_SECOND_AT_MAX_INTERVAL);
        return Math.max(0, (long) (load * MAX_INTERVAL_NANOS) - (nowNanos - lastSyncNanos));
    }

    /** Records a sync of {@code recordCount} records that starts now. */
    void recordSync(long nowNanos, int recordCount) {
        double decay = Math.exp((lastSyncNanos - nowNanos) / RATE_TIME_CONSTANT_NANOS);
        recordsPerSecond = recordsPerSecond * decay + recordCount * 1e9 / RATE_TIME_CONSTANT_NANOS;
        lastSyncNanos = nowNanos;
    }
}
