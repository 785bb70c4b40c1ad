package io.arcstore.routing;

import java.util.concurrent.TimeUnit;

/**
 * Chooses the {@linkplain io.arcstore.protocol.PartitionStep#rank rank} of an attempt: the start of an interval of the wall clock. The attempts of one interval share
 * their commit pauses, and those of the next wait for their end. So an interval must be longer than a round trip, or the waits
 * accumulate. Clock skew only makes pauses or waits longer. See journal/pages-beside-intents.md.
 */
final class RankPolicy {
    /** Clients of release 0.3.1 always use this interval, and count their ranks in it. */
    private static final long MIN_INTERVAL_MILLIS = 4;

    private static final long MAX_INTERVAL_MILLIS = 64;
    private static final double INTERVAL_TO_ROUND_TRIP_RATIO = 1.5;
    private static final int MEAN_WINDOW_ATTEMPTS = 8;

    private long meanRoundTripNanos;

    /** An interval is a power of two, so that clients with similar round trips agree, and those of others nest. */
    long getRank(long wallClockMillis) {
        long intervalMillis = MIN_INTERVAL_MILLIS;
        while (intervalMillis < MAX_INTERVAL_MILLIS
                && TimeUnit.MILLISECONDS.toNanos(intervalMillis) < INTERVAL_TO_ROUND_TRIP_RATIO * meanRoundTripNanos) {
            intervalMillis *= 2;
        }
        return (wallClockMillis - wallClockMillis % intervalMillis) / MIN_INTERVAL_MILLIS;
    }

    /** Records the duration of the second phase of an attempt, which waits for no commit pause. */
    void recordValidation(long elapsedNanos) {
        // One stall must not lengthen the pauses of the following attempts.
        long maxNanos = Math.max(4 * meanRoundTripNanos, TimeUnit.MILLISECONDS.toNanos(2 * MIN_INTERVAL_MILLIS));
        meanRoundTripNanos += (Math.min(elapsedNanos, maxNanos) - meanRoundTripNanos) / MEAN_WINDOW_ATTEMPTS;
    }
}
