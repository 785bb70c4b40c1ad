package io.arcstore.routing;

import java.util.concurrent.TimeUnit;

/** When a read counts as late, and how many late reads may be hedged. See journal/client-hedging.md. */
final class HedgePolicy {
    private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
    private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int DELAY_PER_MEAN_LATENCY = 4;
    private static final int SMOOTHING_READS = 32;
    private static final int READS_PER_HEDGE = 200;
    private static final int MAX_BURST_HEDGES = 32;

    private long meanLatencyNanos;
    private int creditReads = READS_PER_HEDGE;

    long getMeanLatencyNanos() {
        return meanLatencyNanos;
    }

    long getDelayNanos() {
        return Math.max(MIN_DELAY_NANOS, Math.min(DELAY_PER_MEAN_LATENCY * meanLatencyNanos, MAX_DELAY_NANOS));
    }

    /** Records an answered read. The sample is clipped, so that one long pause does not delay later hedges. */
    void recordRead(long latencyNanos) {
        meanLatencyNanos += (Math.min(latencyNanos, 2 * getDelayNanos()) - meanLatencyNanos) / SMOOTHING_READS;
        creditReads = Math.min(creditReads + 1, MAX_BURST_HEDGES * READS_PER_HEDGE);
    }

    boolean hasCredit() {
        return creditReads >= READS_PER_HEDGE;
    }

    void recordHedge() {
        creditReads = Math.max(0, creditReads - READS_PER_HEDGE);
    }
}
