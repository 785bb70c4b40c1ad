package io.arcstore.cli.cluster;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Waits for a condition in another process. */
public final class Polling {
    private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
    private static final int ELAPSED_TIME_PER_INTERVAL = 25;

    private Polling() {}

    /** Returns whether {@code condition} became true within {@code timeout}. The interval grows with the elapsed time. */
    public static boolean waitUntil(Duration timeout, BooleanSupplier condition) {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            long elapsedNanos = System.nanoTime() - startNanos;
            if (elapsedNanos > timeout.toNanos()) {
                return false;
            }
            LockSupport.parkNanos(Math.max(MIN_INTERVAL_NANOS, elapsedNanos / ELAPSED_TIME_PER_INTERVAL));
        }
        return true;
    }
}
