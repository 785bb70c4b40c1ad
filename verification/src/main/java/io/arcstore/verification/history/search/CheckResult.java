package io.arcstore.verification.history.search;

/**
 * The result of checking a history.
 *
 * @param stepCount the number of model transitions that were tried
 * @param explanation the counterexample or the point where the search stopped; empty for a linearizable history
 */
public record CheckResult(Verdict verdict, long stepCount, String explanation) {
    /** The verdicts, by increasing severity. */
    public enum Verdict {
        LINEARIZABLE,
        /** The step budget ran out. This is not a pass: the explanation names the operation that was blocked. */
        UNKNOWN,
        VIOLATION
    }

    public boolean isLinearizable() {
        return verdict == Verdict.LINEARIZABLE;
    }

    /** Keeps the more severe verdict with its explanation (this one on a tie) and adds the step counts. */
    CheckResult mergeResult(CheckResult other) {
        CheckResult worst = other.verdict.compareTo(verdict) > 0 ? other : this;
        return new CheckResult(worst.verdict, stepCount + other.stepCount, worst.explanation);
    }
}
