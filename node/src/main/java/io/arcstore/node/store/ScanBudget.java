package io.arcstore.node.store;

/**
 * What the scans of one read may still use in one run: bytes of the reply, and steps. A step is the work of passing one key. Only
 * keys that are skipped, filtered or counted take steps, because the bytes bound the others.
 */
final class ScanBudget {
    private final long initialBytes;
    private final boolean isLongScan;
    private long remainingBytes;
    private long remainingSteps;

    /** A run that {@code isLongScan} delays no page, and must advance, so its last document may exceed {@code stepCount}. */
    ScanBudget(long byteCount, long stepCount, boolean isLongScan) {
        this.initialBytes = byteCount;
        this.remainingBytes = byteCount;
        this.remainingSteps = stepCount;
        this.isLongScan = isLongScan;
    }

    boolean hasBytes() {
        return remainingBytes > 0;
    }

    void spendBytes(long byteCount) {
        remainingBytes -= byteCount;
    }

    long getSpentBytes() {
        return initialBytes - remainingBytes;
    }

    boolean canAffordSteps(long stepCount) {
        return isLongScan || stepCount <= remainingSteps;
    }

    void spendSteps(long stepCount) {
        remainingSteps -= stepCount;
    }

    void addSteps(long stepCount) {
        remainingSteps += stepCount;
    }

    boolean hasExceededSteps() {
        return remainingSteps < 0;
    }
}
