package io.arcstore.routing;

import java.util.concurrent.TimeUnit;

/**
 * The recent mean {@linkplain LatencyBaseline#getSlowness slowness} of the attempts at one peer, in which only the tail counts. It is a moving average over intervals of time, not over attempts, so
 * it rises and decays at the same speed for any request rate. Without attempts it decays to 0, so an avoided peer is tried again.
 */
final class TailScore {
    static final double SLOW = 1;

    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final double INTERVAL_WEIGHT = 1.0 / 12;

    /** Timely attempts that are assumed in each interval, so that a single slow attempt moves no read. */
    private static final int PRIOR_ATTEMPTS = 2;

    private double completedScore;
    private long intervalEndNanos;
    private long lastTimelyNanos = -1;
    private int previousAttemptCount;
    private int attemptCount;
    private double slownessSum;

    void recordAttempt(double slowness, long nowNanos) {
        completeIntervals(nowNanos);
        attemptCount++;
        lastTimelyNanos = slowness == 0 ? nowNanos : lastTimelyNanos;
        slownessSum += slowness;
    }

    void raiseTo(double minScore, long nowNanos) {
        completeIntervals(nowNanos);
        completedScore = Math.max(completedScore, minScore);
    }

    boolean hasTimelyAttemptAfter(long nanos) {
        return lastTimelyNanos > nanos;
    }

    double getValue(long nowNanos) {
        completeIntervals(nowNanos);
        return slownessSum == 0 ? completedScore : addCurrentInterval(Math.max(attemptCount, previousAttemptCount));
    }

    private double addCurrentInterval(int expectedAttemptCount) {
        return completedScore + INTERVAL_WEIGHT * slownessSum / (expectedAttemptCount + PRIOR_ATTEMPTS);
    }

    private void completeIntervals(long nowNanos) {
        if (nowNanos < intervalEndNanos) {
            return;
        }
        long intervalCount = (nowNanos - intervalEndNanos) / INTERVAL_NANOS + 1;
        completedScore = addCurrentInterval(attemptCount) * StrictMath.pow(1 - INTERVAL_WEIGHT, (double) intervalCount);
        intervalEndNanos += intervalCount * INTERVAL_NANOS;
        previousAttemptCount = attemptCount;
        attemptCount = 0;
        slownessSum = 0;
    }
}
