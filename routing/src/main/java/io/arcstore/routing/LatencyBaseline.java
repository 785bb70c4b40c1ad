package io.arcstore.routing;

import java.util.concurrent.TimeUnit;

/**
 * The latency of a read on a healthy node, against which all answers are judged. It follows the lower tercile of the reads,
 * which a minority of slow nodes does not move. It changes by time, not by sample, so a client with many reads still
 * leaves a slow node before it has taken that node's latency for the norm.
 */
final class LatencyBaseline {
    private static final double MIN_TERCILE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final double TIME_CONSTANT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final double MAX_STEP = 1.0 / 6;
    private static final int TIMELY_LATENCY_PER_TERCILE = 3;
    private static final int SLOW_LATENCY_PER_TERCILE = 12;

    private double tercileNanos = MIN_TERCILE_NANOS;
    private long lastSampleNanos;

    void recordRead(long latencyNanos, long nowNanos) {
        double step = Math.min(MAX_STEP, (nowNanos - lastSampleNanos) / TIME_CONSTANT_NANOS);
        lastSampleNanos = nowNanos;
        tercileNanos =
                Math.max(MIN_TERCILE_NANOS, tercileNanos * (latencyNanos > tercileNanos ? 1 + step / 2 : 1 - step));
    }

    /** Returns 0 for a timely answer, and rises with {@code latencyNanos} to 1 for a clearly slow one. */
    double getSlowness(long latencyNanos) {
        double excess = latencyNanos / tercileNanos - TIMELY_LATENCY_PER_TERCILE;
        return Math.max(0, Math.min(excess / (SLOW_LATENCY_PER_TERCILE - TIMELY_LATENCY_PER_TERCILE), 1));
    }
}
