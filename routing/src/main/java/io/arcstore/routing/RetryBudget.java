package io.arcstore.routing;

import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Limits the retries of one router, so that an outage does not multiply its load. See journal/retry-budget.md.
 *
 * <p>Retries in a failover and in an outage have separate accounts, so arcs that stay down do not slow the failover of others.
 * Each new call pays off a fraction of a retry, and a call that gets its answer pays off all of its own.
 */
final class RetryBudget {
    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final double FAILOVER_RETRIES_PER_CALL = 0.25;
    private static final double OUTAGE_RETRIES_PER_CALL = 0.5;

    /** Paid off in each account without any call, so that a single call still notices the end of an outage. */
    private static final double RETRIES_PER_SECOND = 10;

    /** A failover may take this many retries, and {@link #FAILOVER_BURST_SECONDS} times the calls of a second. */
    private static final int MIN_FAILOVER_BURST = 256;

    private static final int FAILOVER_BURST_SECONDS = 3;
    private static final int OUTAGE_BURST = 32;

    /** Beyond the burst, only for {@link Kind#FIRST}. */
    private static final int FIRST_RETRY_RESERVE = 64;

    /** What a retry is charged as. */
    enum Kind {
        /** The first retry of a call, which usually succeeds at another owner. */
        FIRST,
        FAILOVER,
        OUTAGE
    }

    private final RandomGenerator random;
    private double failoverDebt;
    private double outageDebt;
    private long lastPaymentNanos;
    private long windowStartNanos;
    private long windowCallCount;
    private long callsPerSecond;

    RetryBudget(RandomGenerator random) {
        this.random = random;
    }

    void recordCall(long nowNanos) {
        long windowNanos = nowNanos - windowStartNanos;
        if (windowNanos >= SECOND_NANOS) {
            callsPerSecond = windowCallCount * SECOND_NANOS / windowNanos;
            windowStartNanos = nowNanos;
            windowCallCount = 0;
        }
        windowCallCount++;
        payOff(FAILOVER_RETRIES_PER_CALL, OUTAGE_RETRIES_PER_CALL);
    }

    boolean allowsRetry(Kind kind, long nowNanos) {
        double retryCount = RETRIES_PER_SECOND * (nowNanos - lastPaymentNanos) / SECOND_NANOS;
        lastPaymentNanos = nowNanos;
        payOff(retryCount, retryCount);
        long failoverBurst = MIN_FAILOVER_BURST + FAILOVER_BURST_SECONDS * Math.max(callsPerSecond, windowCallCount);
        return switch (kind) {
            case FIRST -> failoverDebt < failoverBurst + FIRST_RETRY_RESERVE;
            case FAILOVER -> failoverDebt < failoverBurst;
            case OUTAGE -> outageDebt < OUTAGE_BURST;
        };
    }

    void recordRetry(Kind kind) {
        if (kind == Kind.OUTAGE) {
            outageDebt++;
        } else {
            failoverDebt++;
        }
    }

    /** An answer after an outage pays off one more retry, so the waiting calls resume at a rate that doubles. */
    void refundRetries(int failoverRetryCount, int outageRetryCount) {
        payOff(failoverRetryCount, outageRetryCount == 0 ? 0 : outageRetryCount + 1);
    }

    /** Returns a random time from half of {@code backoffNanos} to all of it, so that waiting calls and clients do not retry together. */
    long addJitter(long backoffNanos) {
        return backoffNanos - random.nextLong(backoffNanos / 2 + 1);
    }

    private void payOff(double failoverRetryCount, double outageRetryCount) {
        failoverDebt = Math.max(0, failoverDebt - failoverRetryCount);
        outageDebt = Math.max(0, outageDebt - outageRetryCount);
    }
}
