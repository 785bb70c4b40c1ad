package io.arcstore.cli.data;

import java.util.Locale;
import java.util.concurrent.TimeUnit;

/** Prints the number of processed records on standard error, at most every two seconds. */
final class ProgressReporter {
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final String verb;
    private final long startNanos = System.nanoTime();
    private long lastReportNanos = startNanos;
    private long addedCount;

    ProgressReporter(String verb) {
        this.verb = verb;
    }

    /** Reports the sum of every {@code delta} so far. Any thread may call it. */
    synchronized void addCount(long delta) {
        addedCount += delta;
        reportCount(addedCount);
    }

    void reportCount(long recordCount) {
        long nowNanos = System.nanoTime();
        if (nowNanos - lastReportNanos >= INTERVAL_NANOS) {
            lastReportNanos = nowNanos;
            System.err.println(formatCount(recordCount));
        }
    }

    String formatCount(long recordCount) {
        return String.format(
                Locale.ROOT, "%s %d records in %.1f s", verb, recordCount, (System.nanoTime() - startNanos) / 1e9);
    }
}
