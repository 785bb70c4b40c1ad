package io.arcstore.server.net;

/** The bytes that several connections hold together. At the limit new work stops; at the hard limit finished work is dropped. */
final class ByteBudget {
    private static final int HARD_LIMIT_FACTOR = 2;

    private final long limitBytes;
    private long usedBytes;

    ByteBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    void addBytes(long delta) {
        usedBytes += delta;
    }

    boolean isExhausted() {
        return usedBytes >= limitBytes;
    }

    boolean isOverHardLimit() {
        return usedBytes >= HARD_LIMIT_FACTOR * limitBytes;
    }
}
