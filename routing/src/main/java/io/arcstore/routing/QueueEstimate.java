package io.arcstore.routing;

import java.util.concurrent.TimeUnit;

/**
 * Predicts how long a new request would wait at one peer. Without a bound on that wait, an overloaded node answers every
 * request after its timeout, and serves nobody. See journal/client-overload.md.
 *
 * <p>There is a prediction only while the queue is persistent: every answer has been delayed, for a whole interval. A
 * burst that drains, or a pause of either process, therefore causes no refusal.
 *
 * <p>Once the peer itself refuses, the queue is also bounded by a window that then grows again, because a refusal by the
 * client costs the peer nothing.
 */
final class QueueEstimate {
    /** The queue length of a request such as a ping, which can overtake reads and writes inside the node. */
    static final int UNSAMPLED = 0;

    private static final long DELAYED_ANSWER_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long PERSISTENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final int ALWAYS_ADMITTED_ATTEMPTS = 256;
    private static final int TIMEOUT_PER_MAX_WAIT = 5;
    private static final double WINDOW_GROWTH_PER_ANSWER = 1.0 / 16;
    private static final long NEVER = Long.MAX_VALUE;

    private int pendingCount;
    private long delayedSinceNanos = NEVER;
    private long nanosPerAttempt;
    private long expiryNanos;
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
        delayedSinceNanos = latencyNanos < DELAYED_ANSWER_NANOS ? NEVER : Math.min(delayedSinceNanos, nowNanos);
        nanosPerAttempt = nowNanos - delayedSinceNanos >= PERSISTENCE_NANOS ? latencyNanos / queueLength : 0;
        expiryNanos = nowNanos + EXPIRY_NANOS;
    }

    /** Records that the peer answered OVERLOADED to the attempt that made the queue {@code queueLength} long. */
    void recordOverload(int queueLength, long nowNanos) {
        if (queueLength >= ALWAYS_ADMITTED_ATTEMPTS) {
            window = Math.min(window, queueLength / 2.0);
            windowExpiryNanos = nowNanos + EXPIRY_NANOS;
        }
    }

    boolean isShort() {
        return pendingCount < ALWAYS_ADMITTED_ATTEMPTS;
    }

    boolean isTooLong(Call call, long nowNanos) {
        if (isShort()) {
            return false;
        }
        return (nowNanos < windowExpiryNanos && pendingCount >= window)
                || (nowNanos < expiryNanos
                        && pendingCount * nanosPerAttempt
                                > (call.deadlineNanos - call.startNanos) / TIMEOUT_PER_MAX_WAIT);
    }
}
