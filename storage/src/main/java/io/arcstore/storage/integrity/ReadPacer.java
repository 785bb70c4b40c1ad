package io.arcstore.storage.integrity;

import io.arcstore.storage.common.CallbackDispatcher;

/** Holds one thread's reads to a rate, in steps so short that they delay no request. */
public final class ReadPacer {
    private static final long STEP_BYTES = 256 << 10;

    private final long bytesPerSecond;
    private final CallbackDispatcher dispatcher;
    private long stepStartNanos = System.nanoTime();
    private long stepBytes;

    public ReadPacer(long bytesPerSecond, CallbackDispatcher dispatcher) {
        this.bytesPerSecond = bytesPerSecond;
        this.dispatcher = dispatcher;
    }

    /** Pauses at the end of a step. Time lost to a busy disk is not made up. */
    public void recordRead(long byteCount) throws InterruptedException {
        stepBytes += byteCount;
        if (stepBytes >= STEP_BYTES) {
            long stepNanos = (long) (1e9 * (double) stepBytes / (double) bytesPerSecond);
            dispatcher.pauseUnlessStopped(stepNanos - (System.nanoTime() - stepStartNanos));
            stepStartNanos = System.nanoTime();
            stepBytes = 0;
        }
    }
}
