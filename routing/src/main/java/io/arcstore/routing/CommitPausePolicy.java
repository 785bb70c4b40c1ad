package io.arcstore.routing;

import java.util.concurrent.TimeUnit;

/** How long the attempts of cross-arc reads ask the partitions to pause their commits. An attempt that validates ends its commit pause. */
public final class CommitPausePolicy {
    private static final long MIN_FIRST_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(8);
    private static final long MAX_FIRST_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(128);

    /** The first commit pause lasts for this many mean attempts. */
    private static final int PAUSE_TO_ATTEMPT_RATIO = 4;

    private static final int MEAN_WINDOW_ATTEMPTS = 8;

    private long meanAttemptNanos;

    /** A long attempt transfers megabytes or skips many documents, so the mean of the others does not predict it. */
    public long getPauseNanos(int attemptIndex, boolean isLong) {
        long firstPauseNanos = isLong
                ? MAX_FIRST_PAUSE_NANOS
                : Math.max(
                        MIN_FIRST_PAUSE_NANOS,
                        Math.min(PAUSE_TO_ATTEMPT_RATIO * meanAttemptNanos, MAX_FIRST_PAUSE_NANOS));
        return firstPauseNanos << attemptIndex;
    }

    public void recordAttempt(long elapsedNanos) {
        meanAttemptNanos += (Math.min(elapsedNanos, MAX_FIRST_PAUSE_NANOS) - meanAttemptNanos) / MEAN_WINDOW_ATTEMPTS;
    }
}
