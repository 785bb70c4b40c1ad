package io.arcstore.routing;

import java.util.concurrent.TimeUnit;

/**
 * When an attempt counts as late, and how many late attempts may be hedged. See journal/owner-scoring.md.
 *
 * <p>The delay follows the 90th percentile of the results and probe results that reads have used. A slow node
 * loses against the hedge and is then avoided, so it does not raise the delay, while a slow cluster does. The delay
 * also grows as the budget is spent, which reserves the budget for the latest attempts.
 */
final class HedgePolicy {
    private static final double MIN_PERCENTILE_NANOS = TimeUnit.MICROSECONDS.toNanos(2400);
    private static final double MAX_PERCENTILE_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
    private static final double DELAY_PER_PERCENTILE = 1.25;
    private static final double PERCENTILE_INCREASE = 1.0 / 16;

    /** The estimate is stable when one sample is above it for nine below it. */
    private static final double PERCENTILE_DECREASE = PERCENTILE_INCREASE / 9;

    private static final double DELAY_GROWTH_WITHOUT_CREDIT = 1.5;
    private static final int DELAYS_UNTIL_HEDGE_TO_STALLED_PEER = 3;
    private static final int READS_PER_HEDGE = 50;
    private static final int MAX_CREDIT_READS = 32 * READS_PER_HEDGE;

    private double percentileNanos = MIN_PERCENTILE_NANOS;
    private int creditReads = MAX_CREDIT_READS;

    long getDelayNanos() {
        double spentFraction = (MAX_CREDIT_READS - creditReads) * (1.0 / MAX_CREDIT_READS);
        return (long) (DELAY_PER_PERCENTILE * percentileNanos * (1 + DELAY_GROWTH_WITHOUT_CREDIT * spentFraction));
    }

    /** A late answer of a peer that answers other attempts in time is no sample, or one slow disk would set the delay. */
    void recordAnswer(Attempt attempt, TailScore score, long nowNanos) {
        if (!attempt.isLate() || !score.hasTimelyAttemptAfter(attempt.sentNanos)) {
            percentileNanos = nowNanos - attempt.sentNanos > percentileNanos
                    ? Math.min(percentileNanos * (1 + PERCENTILE_INCREASE), MAX_PERCENTILE_NANOS)
                    : Math.max(percentileNanos * (1 - PERCENTILE_DECREASE), MIN_PERCENTILE_NANOS);
        }
    }

    void addCredit() {
        creditReads = Math.min(creditReads + 1, MAX_CREDIT_READS);
    }

    /**
     * Returns whether the attempt {@code late} may be repeated at {@code otherPeer}. That must be healthier, so
     * that an overload of all nodes is not amplified. The attempts at a peer that is about to be avoided need no credit.
     */
    boolean allowsHedge(Attempt late, Peer otherPeer, long nowNanos) {
        boolean hasCredit = creditReads >= READS_PER_HEDGE;
        if (!otherPeer.isStalled()) {
            return hasCredit || late.peer.isStalled() || OwnerRanking.isBecomingSlow(late.peer, otherPeer, nowNanos);
        }
        return hasCredit
                && late.peer.isSilent()
                && !otherPeer.isSilent()
                && nowNanos - late.sentNanos >= DELAYS_UNTIL_HEDGE_TO_STALLED_PEER * getDelayNanos();
    }

    void recordHedge() {
        creditReads = Math.max(0, creditReads - READS_PER_HEDGE);
    }
}
