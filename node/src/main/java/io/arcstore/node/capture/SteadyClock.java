package io.arcstore.node.capture;

import io.arcstore.protocol.Scheduler;
import java.util.concurrent.TimeUnit;

/** A wall clock that follows a forward jump at no more than twice the speed of the monotonic clock, so that a jump expires no change. */
public final class SteadyClock {
    private final Scheduler scheduler;
    private long lastNanos;
    private long lastMillis;

    public SteadyClock(Scheduler scheduler) {
        this.scheduler = scheduler;
        this.lastNanos = scheduler.getNanos();
        this.lastMillis = scheduler.getWallClockMillis();
    }

    public long getSecond() {
        long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(scheduler.getNanos() - lastNanos);
        lastNanos += TimeUnit.MILLISECONDS.toNanos(elapsedMillis);
        lastMillis = Math.min(scheduler.getWallClockMillis(), lastMillis + 2 * elapsedMillis);
        return TimeUnit.MILLISECONDS.toSeconds(lastMillis);
    }
}
