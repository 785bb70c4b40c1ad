package io.arcstore.node.write;

import io.arcstore.protocol.CallTiming;
import io.arcstore.protocol.RequestClass;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What holds for an attempt of a write however often it is restarted. */
record Arrival(
        long nanos, RequestClass requestClass, @Nullable CallTiming timing) {
    long getCallStartNanos() {
        return timing == null ? nanos : nanos - TimeUnit.MILLISECONDS.toNanos(timing.ageMillis());
    }

    boolean hasExceededClientMaxWait(long nowNanos) {
        return timing != null && nowNanos - nanos >= TimeUnit.MILLISECONDS.toNanos(timing.maxWaitMillis());
    }
}
