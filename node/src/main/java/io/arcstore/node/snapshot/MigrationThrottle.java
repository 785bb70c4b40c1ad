package io.arcstore.node.snapshot;

import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * The rate at which a node pulls snapshots, in logical bytes: before compression, and with those that it compares and reuses, since both sides read them.
 * It rises in equal steps to the limit of the cluster, and halves in each window
 * with slow reads on this node or a source. It has a floor, so that an overloaded cluster can still grow and rebuild.
 * During a drain it ignores slow reads, because writes are refused until the backlog is zero.
 */
final class MigrationThrottle {
    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The floor and one step, as shares of the limit. */
    private static final double MIN_SHARE = 1.0 / 12;

    private static final double STEP_SHARE = 1.0 / 16;

    /** A lower rate gains the reads nothing, so only the limit itself goes below it. */
    private static final long MIN_BYTES_PER_SECOND = 4 << 20;

    /** How much unused rate is saved up, so that the delays of timers do not lower the rate. */
    private static final double BURST_SECONDS = 0.02;

    /** A large document at a low limit must not make the source close the transfer as idle. */
    private static final double MAX_DELAY_SECONDS = 10;

    private final LongSupplier clock;
    private final LongSupplier maxBytesPerSecond;
    private final BooleanSupplier isDraining;
    private double share = MIN_SHARE;
    private long windowStartNanos;
    private boolean hasWindowSlowReads;
    private double availableBytes;
    private long lastRefillNanos;

    MigrationThrottle(LongSupplier clock, LongSupplier maxBytesPerSecond, BooleanSupplier isDraining) {
        this.isDraining = isDraining;
        this.clock = clock;
        this.maxBytesPerSecond = maxBytesPerSecond;
        windowStartNanos = clock.getAsLong();
        lastRefillNanos = windowStartNanos;
    }

    long getBytesPerSecond() {
        long limit = maxBytesPerSecond.getAsLong();
        return Math.max((long) (share * limit), Math.min(limit, MIN_BYTES_PER_SECOND));
    }

    /** Returns how long the next request must wait at the current rate, or 0. */
    long getDelayNanos() {
        refillBytes();
        return availableBytes >= 0 ? 0 : (long) Math.ceil(-availableBytes / getBytesPerSecond() * 1e9);
    }

    void recordChunk(long byteCount, boolean areReadsSlow) {
        refillBytes();
        availableBytes -= byteCount;
        hasWindowSlowReads |= areReadsSlow && !isDraining.getAsBoolean();
        if (lastRefillNanos - windowStartNanos >= WINDOW_NANOS) {
            share = Math.clamp(hasWindowSlowReads ? share / 2 : share + STEP_SHARE, MIN_SHARE, 1);
            hasWindowSlowReads = false;
            windowStartNanos = lastRefillNanos;
        }
    }

    private void refillBytes() {
        long nowNanos = clock.getAsLong();
        long rate = getBytesPerSecond();
        availableBytes = Math.clamp(
                availableBytes + (nowNanos - lastRefillNanos) / 1e9 * rate,
                -MAX_DELAY_SECONDS * rate,
                BURST_SECONDS * rate);
        lastRefillNanos = nowNanos;
    }
}
