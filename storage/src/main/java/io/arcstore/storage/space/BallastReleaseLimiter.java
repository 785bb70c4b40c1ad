package io.arcstore.storage.space;

import java.util.concurrent.TimeUnit;

/**
 * A token bucket of one step for releases of the ballast. What the store writes refills it at once. What another program
 * takes is replaced only slowly, so that it cannot drain the temporary space. It is not thread-safe.
 */
final class BallastReleaseLimiter {
    /** A second bucket, only for writes that have found the disk full. They repeat at once, so they win most of what they release. */
    static final long OVERDRAFT_BYTES = 4 << 20;

    private static final long REFILL_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** On an exhausted disk, whatever is released gets taken. */
    private static final int EXHAUSTED_REFILL_DIVISOR = 32;

    private long allowedBytes = DiskBudget.MAX_STEP_BYTES;
    private long overdraftBytes = OVERDRAFT_BYTES;
    private long lastWrittenBytes;
    private long lastNanos;

    BallastReleaseLimiter(long nowNanos) {
        lastNanos = nowNanos;
    }

    /** Returns the size that the ballast should have now, and charges the release. */
    long chooseBallastBytes(DiskBudget budget, long nowNanos) {
        refillBucket(budget, nowNanos);
        long targetBytes = budget.getTargetBallastBytes(allowedBytes);
        allowedBytes -= Math.clamp(budget.ballastBytes() - targetBytes, 0, allowedBytes);
        return targetBytes;
    }

    /** Returns how much of {@code requestedBytes} a write that has found the disk full may release now, and charges it. */
    long grantRelease(DiskBudget budget, long requestedBytes, long nowNanos) {
        refillBucket(budget, nowNanos);
        long grantedBytes = Math.min(requestedBytes, allowedBytes + overdraftBytes);
        overdraftBytes -= Math.max(0, grantedBytes - allowedBytes);
        allowedBytes = Math.max(0, allowedBytes - grantedBytes);
        return grantedBytes;
    }

    private void refillBucket(DiskBudget budget, long nowNanos) {
        long stepBytes = budget.getStepBytes();
        long writtenBytes = budget.footprint().writtenBytes();
        long elapsedNanos = Math.min(nowNanos - lastNanos, REFILL_NANOS);
        long periodNanos =
                REFILL_NANOS * (budget.freeBytes() < ContentionProbe.EXHAUSTED_BYTES ? EXHAUSTED_REFILL_DIVISOR : 1);
        long refillBytes = Math.max(0, writtenBytes - lastWrittenBytes) + stepBytes * elapsedNanos / periodNanos;
        lastWrittenBytes = writtenBytes;
        lastNanos = nowNanos;
        allowedBytes = Math.min(stepBytes, allowedBytes + refillBytes);
        overdraftBytes = Math.min(OVERDRAFT_BYTES, overdraftBytes + OVERDRAFT_BYTES * elapsedNanos / REFILL_NANOS);
    }
}
