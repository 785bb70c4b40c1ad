package io.arcstore.verification.simulation.environment;

import static io.arcstore.verification.simulation.environment.EventQueue.MICROSECOND;

/**
 * The quality of every link. Loss and duplication apply to peer frames; a client connection is reset instead.
 *
 * @param lateProbability how often a message takes up to {@code maxLateNanos} longer; later peer frames overtake it
 */
public record NetworkConditions(
        long maxDelayNanos,
        double lossProbability,
        double duplicateProbability,
        double lateProbability,
        long maxLateNanos) {
    public static final long MIN_DELAY_NANOS = 30 * MICROSECOND;
    public static final NetworkConditions HEALTHY = new NetworkConditions(500 * MICROSECOND, 0, 0, 0, 0);

    long drawDelay(RandomSource random) {
        return random.nextLong(MIN_DELAY_NANOS, maxDelayNanos);
    }

    /** Returns 0 for a message that is not late. */
    long drawExtraDelay(RandomSource random) {
        return random.drawChance(lateProbability) ? random.drawLogUniform(maxDelayNanos, maxLateNanos) : 0;
    }
}
