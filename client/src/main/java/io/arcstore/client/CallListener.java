package io.arcstore.client;

import org.jspecify.annotations.Nullable;

/** Observes the end of each measured call, usually on an I/O thread. */
interface CallListener {
    void onCallEnded(CallKind kind, long durationNanos, @Nullable Throwable failure);
}
