package io.arcstore.routing;

import java.util.concurrent.TimeUnit;

/**
 * Predicts how long a new request would wait at one peer. Without a bound on that wait, an overloaded node answers every
 * request after its timeout, and serves nobody. See journal/client-overload.md.
 *
 * <p>There is a prediction only while every answer is delayed. It uses the rate of those answers without the longest gap
 * between them, so a pause of either process does not count as slow service. Until the delay has lasted long enough to
 * indicate an overload, a longer wait is accepted.
 *
 * <p>Once the peer itself refuses, the queue is also bounded by a window, because a refusal by the client costs the peer
 * nothing. The window shrinks with each refusal and grows with each answer, so a few refusals do not cause many.
 */
final class QueueEstimate {
    /** The queue length of a request such as a ping, which can overtake reads and writes inside the node. */
    static final int UNSAMPLED = 0;

    private static final long DELAYED_ANSWER_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long OVERLOAD_DETECTION_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final int ALWAYS_ADMITTED_ATTEMPTS = 256;
    private static final int TIMEOUT_PER_MAX_WAIT = 2;
    private static final int TIMEOUT_PER_MAX_OVERLOADED_WAIT = 5;
    private static final int SMOOTHING_SAMPLES = 4;
    private static final int WINDOW_DECREASE_PER_REFUSAL = 2;
    private static final double WINDOW_GROWTH_PER_ANSWER = 1.0 / 16;
    private static final long NEVER = Long.MAX_VALUE;

    private int pendingCount;
    private long delayedSinceNanos = NEVER;
    private long lastAnswerNanos;
    private long sampleStartNanos;
    private long longestGapNanos;
    private int sampleAnswerCount;
    /** Is 0 while there is no prediction. */
    private double answersPerNano;

    private long windowExpiryNanos;
    private double window = Double.POSITIVE_INFINITY;

    /** Returns the number of pending attempts, the new one included. */
    int addAttempt() {
        return ++pendingCount;
    }

    void removeAttempt() {
        pendingCount--;
    }

    void recordAnswer(long latencyNanos, int queueLength, long nowNanos) {
        if (queueLength == UNSAMPLED) {
            return;
        }
        window += WINDOW_GROWTH_PER_ANSWER;
        if (latencyNanos < DELAYED_ANSWER_NANOS) {
            delayedSinceNanos = NEVER;
            answersPerNano = 0;
        } else if (delayedSinceNanos == NEVER) {
            delayedSinceNanos = nowNanos;
            startSample(nowNanos);
        } else {
            extendSample(nowNanos);
        }
        lastAnswerNanos = nowNanos;
    }

    /** Records that the peer answered OVERLOADED to the attempt that made the queue {@code queueLength} long. */
    void recordOverload(int queueLength, long nowNanos) {
        if (queueLength >= ALWAYS_ADMITTED_ATTEMPTS) {
            window = Math.max(ALWAYS_ADMITTED_ATTEMPTS, Math.min(window, pendingCount) - WINDOW_DECREASE_PER_REFUSAL);
            windowExpiryNanos = nowNanos + EXPIRY_NANOS;
        }
    }

    int getPendingCount() {
        return pendingCount;
    }

    boolean isShort() {
        return pendingCount < ALWAYS_ADMITTED_ATTEMPTS;
    }

    boolean isTooLong(long timeoutNanos, long nowNanos) {
        if (isShort()) {
            return false;
        }
        if (nowNanos < windowExpiryNanos && pendingCount >= window) {
            return true;
        }
        if (answersPerNano == 0 || nowNanos - lastAnswerNanos >= EXPIRY_NANOS) {
            return false;
        }
        boolean isOverloaded = nowNanos - delayedSinceNanos >= OVERLOAD_DETECTION_NANOS;
        long maxWaitNanos = timeoutNanos / (isOverloaded ? TIMEOUT_PER_MAX_OVERLOADED_WAIT : TIMEOUT_PER_MAX_WAIT);
        return pendingCount > answersPerNano * maxWaitNanos;
    }

    private void startSample(long nowNanos) {
        sampleStartNanos = nowNanos;
        longestGapNanos = 0;
        sampleAnswerCount = 0;
    }

    private void extendSample(long nowNanos) {
        sampleAnswerCount++;
        longestGapNanos = Math.max(longestGapNanos, nowNanos - lastAnswerNanos);
        long serviceNanos = nowNanos - sampleStartNanos - longestGapNanos;
        if (serviceNanos >= SAMPLE_NANOS) {
            double sampleRate = (double) sampleAnswerCount / serviceNanos;
            // A higher rate counts at once, because it ends a stall; a lower one counts gradually.
            answersPerNano = Math.max(sampleRate, answersPerNano + (sampleRate - answersPerNano) / SMOOTHING_SAMPLES);
            startSample(nowNanos);
        }
    }
}
