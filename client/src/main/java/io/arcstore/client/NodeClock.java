package io.arcstore.client;

import io.arcstore.protocol.Request;
import io.arcstore.protocol.wire.ResponseFrame;
import java.util.concurrent.TimeUnit;

/**
 * Translates times of this process to the {@link ResponseFrame#clockMillis} of one connection. The node has read its clock before the
 * response arrived, so the result is never later than the true one, however long the response took.
 */
final class NodeClock {
    /** Each of the two clocks may be slewed by 500 parts per million. */
    private static final int DRIFT_DIVISOR = 1000;

    private long sampleMillis;
    private long arrivalNanos;

    void recordSample(long clockMillis, long nowNanos) {
        sampleMillis = clockMillis;
        arrivalNanos = nowNanos;
    }

    /** Returns {@link Request.Write#NO_DEADLINE} if the node has not sent its clock. */
    long translateDeadline(long deadlineNanos) {
        long elapsedNanos = Math.max(0, deadlineNanos - arrivalNanos);
        return sampleMillis == 0
                ? Request.Write.NO_DEADLINE
                : sampleMillis + TimeUnit.NANOSECONDS.toMillis(elapsedNanos - elapsedNanos / DRIFT_DIVISOR);
    }
}
