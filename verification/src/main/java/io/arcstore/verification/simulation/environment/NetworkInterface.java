package io.arcstore.verification.simulation.environment;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;

/** The faults of one host's connection to the network. */
public final class NetworkInterface {
    private static final long MAX_FAST_RETRANSMIT_NANOS = 20 * MILLISECOND;
    private static final long RETRANSMISSION_TIMEOUT_NANOS = 200 * MILLISECOND;
    private static final double TIMEOUT_PROBABILITY = 0.25;

    private long delayNanos;
    private double segmentLossProbability;

    NetworkInterface() {}

    /** Delays every message that the host sends. */
    public void setDelay(long nanos) {
        delayNanos = nanos;
    }

    /** A sent message whose TCP segment is lost arrives after its retransmission, and blocks the later ones of its link. */
    public void setSegmentLossProbability(double probability) {
        segmentLossProbability = probability;
    }

    long drawDelay(RandomSource random) {
        if (!random.drawChance(segmentLossProbability)) {
            return delayNanos;
        }
        return delayNanos
                + (random.drawChance(TIMEOUT_PROBABILITY)
                        ? RETRANSMISSION_TIMEOUT_NANOS
                        : random.nextLong(MILLISECOND, MAX_FAST_RETRANSMIT_NANOS));
    }
}
