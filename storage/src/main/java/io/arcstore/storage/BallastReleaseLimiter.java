package io.arcstore.storage;

import java.util.concurrent.TimeUnit;

/**
 * A token bucket of one step for releases of the ballast. What the store writes refills it at once. What another program
 * takes is replaced only slowly, so that it cannot drain the temporary space. It is not thread-safe.
 */
final class BallastReleaseLimiter {
    private static final long REFILL_NANOS = TimeUnit.SECONDS.toNanos(10);

    private long allowedBytes = DiskBudget.MAX_STEP_BYTES;
    private long lastWrittenBytes;
    private long lastNanos;

    BallastReleaseLimiter(long nowNanos) {
        lastNanos = nowNanos;
    }

    /** Returns the size that the ballast should have now, and charges the release. */
    long chooseBallastBytes(DiskBudget budget, long nowNanos) {
        long stepBytes = budget.getStepBytes();
        long writtenBytes = budget.footprint().writtenBytes();
        long refillBytes = Math.max(0, writtenBytes - lastWrittenBytes)
                + stepBytes * Math.min(nowNanos - lastNanos, REFILL_NANOS) / REFILL_NANOS;
        lastWrittenBytes = writtenBytes;
        lastNanos = nowNanos;
        allowedBytes = Math.min(stepBytes, allowedBytes + refillBytes);
        long targetBytes = budget.getTargetBallastBytes(allowedBytes);
        allowedBytes -= Math.clamp(budget.ballastBytes() - targetBytes, 0, allowedBytes);
        return targetBytes;
    }
}
