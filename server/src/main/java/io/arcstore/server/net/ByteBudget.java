package io.arcstore.server.net;

/** The bytes that several connections hold together. At the limit new work stops. */
final class ByteBudget {
    private final long limitBytes;
    private long usedBytes;
    private long directBytes;

    ByteBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    void addHeapBytes(long delta) {
        usedBytes += delta;
    }

    void addDirectBytes(long delta) {
        usedBytes += delta;
        directBytes += delta;
    }

    /** Returns whether large frames must wait, which leaves the rest of the budget to small ones. */
    boolean isHalfUsed() {
        return usedBytes >= limitBytes / 2;
    }

    boolean isExhausted() {
        return usedBytes >= limitBytes;
    }

    /** Returns whether the direct buffers, which hold the small frames, alone reach the limit. */
    boolean isExhaustedByDirectBytes() {
        return directBytes >= limitBytes;
    }
}
