package io.arcstore.node.write;

import io.arcstore.node.port.ReplyChannel;
import io.arcstore.protocol.CallTiming;
import io.arcstore.protocol.Request;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What holds for an attempt of a write however often it is restarted. */
record Arrival(long nanos, ReplyChannel channel, @Nullable CallTiming timing, long deadlineMillis) {
    long getCallStartNanos() {
        return timing == null ? nanos : nanos - TimeUnit.MILLISECONDS.toNanos(timing.ageMillis());
    }

    /** Returns whether the call may have ended, so that the attempt could overwrite what its sender has written since. */
    boolean isExpired() {
        return deadlineMillis != Request.Write.NO_DEADLINE && channel.getClockMillis() >= deadlineMillis;
    }

    boolean hasExceededClientMaxWait(long nowNanos) {
        return timing != null && nowNanos - nanos >= TimeUnit.MILLISECONDS.toNanos(timing.maxWaitMillis());
    }
}
