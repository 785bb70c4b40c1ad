package io.arcstore.node.read;

/**
 * Decides when a round of probes is hedged. Its age is counted by the sweeps of {@link ReadConfirmer}, about one unit per
 * millisecond. A budget limits early hedges, so that a slow network does not add a third node to many reads; see
 * journal/fleet.md.
 */
final class ProbeHedgePolicy {
    private static final int LATE_AGE = 6;
    private static final int MIN_OVERDUE_AGE = 12;
    private static final int LATE_TO_MEAN_RATIO = 2;
    private static final int OVERDUE_TO_MEAN_RATIO = 6;
    private static final int SMOOTHING_ROUNDS = 256;
    private static final int ROUNDS_PER_HEDGE = 400;
    private static final int MAX_CREDIT_ROUNDS = 64 * ROUNDS_PER_HEDGE;

    private double meanAge;
    private int creditRounds = MAX_CREDIT_ROUNDS;

    /** Records an answered round. The sample is clipped, so that one long pause does not delay later hedges. */
    void recordReply(int age) {
        meanAge += (Math.min(age, getOverdueAge()) - meanAge) / SMOOTHING_ROUNDS;
        creditRounds = Math.min(creditRounds + 1, MAX_CREDIT_ROUNDS);
    }

    /** Returns whether to hedge an unanswered round now, and if so charges the budget. */
    boolean admitHedge(int age) {
        boolean isLate = age >= Math.max(LATE_AGE, LATE_TO_MEAN_RATIO * meanAge);
        if (!(isLate && creditRounds >= ROUNDS_PER_HEDGE) && age < getOverdueAge()) {
            return false;
        }
        creditRounds = Math.max(0, creditRounds - ROUNDS_PER_HEDGE);
        return true;
    }

    private double getOverdueAge() {
        return Math.max(MIN_OVERDUE_AGE, OVERDUE_TO_MEAN_RATIO * meanAge);
    }
}
