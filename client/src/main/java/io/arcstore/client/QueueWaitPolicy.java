package io.arcstore.client;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;

/**
 * Bounds the wait of calls for a saturated I/O thread. Without a bound, that wait settles at the timeout, and no call has time left
 * for its answer. A burst may wait for most of its timeout. Once one call has waited longer, calls are refused early, until none has
 * been for a read timeout. It belongs to one event loop. See journal/client-overload.md.
 */
final class QueueWaitPolicy {
    private static final double MAX_BURST_WAIT_SHARE = 0.75;
    private static final double MAX_SATURATED_WAIT_SHARE = 0.25;

    /** A shorter wait is not deducted from the timeout. */
    private static final double MIN_DEDUCTED_WAIT_SHARE = 0.05;

    private final long readTimeoutNanos;
    private boolean isSaturated;
    private long lastRefusalNanos;

    QueueWaitPolicy(long readTimeoutNanos) {
        this.readTimeoutNanos = readTimeoutNanos;
    }

    /**
     * Returns the remaining timeout of a call that has waited for {@code waitNanos} behind other calls.
     *
     * @throws ArcstoreException with OVERLOADED or UNAVAILABLE if the call must not be sent
     */
    long admitCall(long waitNanos, long timeoutNanos, long nowNanos) {
        isSaturated &= nowNanos - lastRefusalNanos < readTimeoutNanos;
        double maxShare = isSaturated ? MAX_SATURATED_WAIT_SHARE : MAX_BURST_WAIT_SHARE;
        // A call that continues from another loop can have a short timeout, which shows no saturation.
        if (waitNanos > maxShare * Math.max(timeoutNanos, readTimeoutNanos)) {
            isSaturated = true;
            lastRefusalNanos = nowNanos;
            throw new ArcstoreException(
                    ErrorCode.OVERLOADED,
                    "the call was not sent, because it waited " + waitNanos / 1_000_000
                            + " ms for a saturated I/O thread of the client");
        }
        checkTimeout(waitNanos, timeoutNanos);
        return waitNanos < MIN_DEDUCTED_WAIT_SHARE * timeoutNanos ? timeoutNanos : timeoutNanos - waitNanos;
    }

    /** Throws UNAVAILABLE if {@code waitNanos} has reached {@code timeoutNanos}, because a write sent then has an unknown outcome. */
    static void checkTimeout(long waitNanos, long timeoutNanos) {
        if (waitNanos >= timeoutNanos) {
            throw new ArcstoreException(
                    ErrorCode.UNAVAILABLE, "the call timed out in the queue of a saturated I/O thread of the client");
        }
    }
}
