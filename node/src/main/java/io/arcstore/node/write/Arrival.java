package io.arcstore.node.write;

import io.arcstore.node.port.ReplyChannel;
import io.arcstore.protocol.CallTiming;
import io.arcstore.protocol.Request;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What holds for an attempt of a write however often it is restarted. */
public record Arrival(
        long nanos, ReplyChannel channel, @Nullable CallTiming timing, long deadlineMillis) {
    /** Returns the arrival of a step of a transaction, whose decider checks the deadline. */
    public static Arrival ofStep(long nanos, ReplyChannel channel) {
        return new Arrival(nanos, channel, null, Request.Write.NO_DEADLINE);
    }

    public long getCallStartNanos() {
        return timing == null ? nanos : nanos - TimeUnit.MILLISECONDS.toNanos(timing.ageMillis());
    }

    /** Returns whether the call may have ended, so that the attempt could overwrite what its sender has written since. */
    public boolean isExpired() {
        return deadlineMillis != Request.Write.NO_DEADLINE && channel.getClockMillis() >= deadlineMillis;
    }

    public boolean hasExceededClientMaxWait(long nowNanos) {
        return getRemainingWaitNanos(nowNanos) <= 0;
    }

    /** Returns the time after which the client prefers a refusal, or {@link Long#MAX_VALUE} if it has not said so. */
    public long getRemainingWaitNanos(long nowNanos) {
        return timing == null
                ? Long.MAX_VALUE
                : TimeUnit.MILLISECONDS.toNanos(timing.maxWaitMillis()) - (nowNanos - nanos);
    }
}
