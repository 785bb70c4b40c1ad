package io.arcstore.bench.workload;

/** The ratio of page reads to writes. A rate counts page reads, or writes in the mix that has no reads. */
public enum Mix {
    MARKETPLACE(1, 35.0 / 180),
    /** Like the marketplace, but each order is a transaction of a shopper and a seller. */
    TRANSACTIONS(1, 35.0 / 180),
    READ_ONLY(1, 0),
    WRITE_ONLY(0, 1);

    private final double readWeight;
    private final double writeWeight;

    Mix(double readWeight, double writeWeight) {
        this.readWeight = readWeight;
        this.writeWeight = writeWeight;
    }

    public double getOperationsPerSecond(double rate) {
        return rate * (readWeight + writeWeight);
    }

    double getReadShare() {
        return readWeight / (readWeight + writeWeight);
    }
}
