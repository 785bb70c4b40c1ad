package io.arcstore.client;

import java.util.concurrent.atomic.AtomicLong;

/** Tells other threads whether an I/O thread is completing a future, which runs its callbacks. Only that thread updates it. */
final class CallbackTracker {
    static final long NO_CALLBACK = 0;

    private final AtomicLong runningCallbackId = new AtomicLong(NO_CALLBACK);
    private long callbackCount;
    private int nestingDepth;

    void enterCallback() {
        if (nestingDepth++ == 0) {
            runningCallbackId.setRelease(++callbackCount);
        }
    }

    void exitCallback() {
        if (--nestingDepth == 0) {
            runningCallbackId.setRelease(NO_CALLBACK);
        }
    }

    /** Returns a number that identifies the running callback, or {@link #NO_CALLBACK}. Any thread may call it. */
    long getRunningCallbackId() {
        return runningCallbackId.get();
    }
}
