package io.arcstore.server.net;

import io.arcstore.node.port.MemoryBudget;
import java.util.concurrent.atomic.AtomicLong;

/** The bytes that several connections hold together. At the limit new work stops. It is thread-safe. */
final class ByteBudget {
    private final long limitBytes;
    private final long largeResultLimitBytes;
    private final AtomicLong usedBytes = new AtomicLong();
    private final AtomicLong directBytes = new AtomicLong();
    private final AtomicLong transitBytes = new AtomicLong();

    ByteBudget(MemoryBudget memory) {
        this.limitBytes = memory.getFrameBytes();
        this.largeResultLimitBytes = memory.getLargeOutputBytes();
    }

    void addHeapBytes(long delta) {
        usedBytes.addAndGet(delta);
    }

    void addDirectBytes(long delta) {
        usedBytes.addAndGet(delta);
        directBytes.addAndGet(delta);
    }

    /** Counts results that are on their way from the loop of the node to an I/O thread. */
    void addTransitBytes(long delta) {
        usedBytes.addAndGet(delta);
        transitBytes.addAndGet(delta);
    }

    boolean isExhaustedByTransitBytes() {
        return transitBytes.get() >= limitBytes;
    }

    /** Returns whether large results must wait, which leaves the rest of the budget to other frames. */
    boolean blocksLargeResults() {
        return usedBytes.get() >= largeResultLimitBytes;
    }

    boolean isExhausted() {
        return usedBytes.get() >= limitBytes;
    }

    /** Returns whether the direct buffers, which hold the small frames, alone reach the limit. */
    boolean isExhaustedByDirectBytes() {
        return directBytes.get() >= limitBytes;
    }
}
