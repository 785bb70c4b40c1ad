package io.arcstore.bench;

import java.util.OptionalInt;

/** Chooses the rates that find a database's capacity: it doubles or halves, then bisects to within 5%. */
final class RateSearch {
    private static final double PRECISION = 1.05;
    /** The search gives up when the first rate has been halved this often without success. */
    private static final int MAX_HALVING_COUNT = 5;

    private final int firstRate;
    private int highestPassedRate;
    private int lowestFailedRate;

    RateSearch(int firstRate) {
        this.firstRate = firstRate;
    }

    /** Records a trial and returns the rate of the next one, or nothing when the search has ended. */
    OptionalInt recordTrial(int rate, boolean hasPassed) {
        if (hasPassed) {
            highestPassedRate = rate;
        } else {
            lowestFailedRate = rate;
        }
        if (lowestFailedRate == 0) {
            return rate * 2 <= BenchSettings.MAX_RATE ? OptionalInt.of(rate * 2) : OptionalInt.empty();
        }
        int nextRate = (highestPassedRate + lowestFailedRate) / 2;
        boolean hasEnded = lowestFailedRate <= highestPassedRate * PRECISION
                || nextRate == highestPassedRate
                || nextRate < firstRate >> MAX_HALVING_COUNT;
        return hasEnded ? OptionalInt.empty() : OptionalInt.of(nextRate);
    }
}
