package io.arcstore.cli.admin;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** The end of a command's {@code --timeout}, which all its calls and waits share. */
record Deadline(long startNanos, long timeoutNanos) {
    static final Deadline NONE = afterSeconds(Long.MAX_VALUE);

    static Deadline afterSeconds(long timeoutSeconds) {
        return new Deadline(System.nanoTime(), TimeUnit.SECONDS.toNanos(Math.max(0, timeoutSeconds)));
    }

    boolean isExpired() {
        return getRemainingNanos() <= 0;
    }

    Duration clampRemaining(Duration min, Duration max) {
        return Duration.ofNanos(Math.clamp(getRemainingNanos(), min.toNanos(), max.toNanos()));
    }

    private long getRemainingNanos() {
        return timeoutNanos - (System.nanoTime() - startNanos);
    }
}
