package io.arcstore.storage.common;

/**
 * Chooses the time between two batches whose fixed cost, such as a sync or a wake-up, exceeds that of many items. The
 * interval grows with the recent item rate, up to a limit. At a low rate a batch starts at once.
 */
public final class BatchPacer {
    private static final double RATE_TIME_CONSTANT_NANOS = 20e6;

    private final long maxIntervalNanos;
    private final double minItemsPerSecond;
    private final double maxItemsPerSecond;
    private long lastBatchNanos;
    private double itemsPerSecond;

    /** The interval is 0 up to {@code minItemsPerSecond}, and {@code maxIntervalNanos} from {@code maxItemsPerSecond} on. */
    public BatchPacer(long maxIntervalNanos, double minItemsPerSecond, double maxItemsPerSecond, long nowNanos) {
        this.maxIntervalNanos = maxIntervalNanos;
        this.minItemsPerSecond = minItemsPerSecond;
        this.maxItemsPerSecond = maxItemsPerSecond;
        this.lastBatchNanos = nowNanos;
    }

    /** Returns how long to wait before the next batch. */
    public long getDelayNanos(long nowNanos) {
        return Math.max(0, getIntervalNanos() - (nowNanos - lastBatchNanos));
    }

    public long getIntervalNanos() {
        double load = Math.clamp((itemsPerSecond - minItemsPerSecond) / (maxItemsPerSecond - minItemsPerSecond), 0, 1);
        return (long) (load * maxIntervalNanos);
    }

    public double getItemsPerSecond() {
        return itemsPerSecond;
    }

    /** Records a batch of {@code itemCount} items that started at {@code startNanos}. */
    public void recordBatch(long startNanos, int itemCount) {
        double decay = Math.exp((lastBatchNanos - startNanos) / RATE_TIME_CONSTANT_NANOS);
        itemsPerSecond = itemsPerSecond * decay + itemCount * 1e9 / RATE_TIME_CONSTANT_NANOS;
        lastBatchNanos = startNanos;
    }
}
