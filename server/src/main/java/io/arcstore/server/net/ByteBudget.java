package io.arcstore.server.net;

import io.arcstore.node.port.MemoryBudget;

/** The bytes that several connections hold together. At the limit new work stops. */
final class ByteBudget {
    private final long limitBytes;
    private final long largeResultLimitBytes;
    private long usedBytes;
    private long directBytes;

    ByteBudget(MemoryBudget memory) {
        this.limitBytes = memory.getFrameBytes();
        this.largeResultLimitBytes = memory.getLargeOutputBytes();
    }

    void addHeapBytes(long delta) {
        usedBytes += delta;
    }

    void addDirectBytes(long delta) {
        usedBytes += delta;
        directBytes += delta;
    }

    /** Returns whether large results must wait, which leaves the rest of the budget to other frames. */
    boolean blocksLargeResults() {
        return usedBytes >= largeResultLimitBytes;
    }

    boolean isExhausted() {
        return usedBytes >= limitBytes;
    }

    /** Returns whether the direct buffers, which hold the small frames, alone reach the limit. */
    boolean isExhaustedByDirectBytes() {
        return directBytes >= limitBytes;
    }
}
