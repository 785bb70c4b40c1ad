package io.arcstore.node.crossarc;

import java.util.concurrent.TimeUnit;

/** How long the attempts of cross-arc reads ask the pieces to hold their commits. An attempt that validates ends its hold. */
final class HoldPolicy {
    private static final long MIN_FIRST_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(8);
    private static final long MAX_FIRST_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(128);

    /** The first hold lasts for this many mean attempts. */
    private static final int HOLD_TO_ATTEMPT_RATIO = 4;

    private static final int MEAN_WINDOW_ATTEMPTS = 8;

    private long meanAttemptNanos;

    /** A sequential attempt transfers megabytes, so the mean of the others does not predict it. */
    long getHoldNanos(int attemptIndex, boolean isSequential) {
        long firstHoldNanos = isSequential
                ? MAX_FIRST_HOLD_NANOS
                : Math.clamp(HOLD_TO_ATTEMPT_RATIO * meanAttemptNanos, MIN_FIRST_HOLD_NANOS, MAX_FIRST_HOLD_NANOS);
        return firstHoldNanos << attemptIndex;
    }

    void recordAttempt(long elapsedNanos) {
        meanAttemptNanos += (Math.min(elapsedNanos, MAX_FIRST_HOLD_NANOS) - meanAttemptNanos) / MEAN_WINDOW_ATTEMPTS;
    }
}
