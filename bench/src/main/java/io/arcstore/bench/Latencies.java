package io.arcstore.bench;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;

/**
 * The latency distribution of a set of requests, with 1% precision. Every request that was scheduled and did not
 * succeed is an error, and enters the percentiles as {@link #ERROR_MICROS}. Thread-safe.
 */
final class Latencies {
    static final long ERROR_MICROS = TimeUnit.SECONDS.toMicros(60);

    private static final int SIGNIFICANT_DIGITS = 2;

    private final Histogram successMicros = new AtomicHistogram(ERROR_MICROS, SIGNIFICANT_DIGITS);
    private final LongAdder scheduledCount = new LongAdder();

    void recordScheduled() {
        scheduledCount.increment();
    }

    void recordSuccess(long latencyNanos) {
        successMicros.recordValue(Math.clamp(latencyNanos / 1000, 0, ERROR_MICROS));
    }

    /** Counts the requests that are still in flight as errors. */
    Report.Latency summarize() {
        var micros = new Histogram(ERROR_MICROS, SIGNIFICANT_DIGITS);
        micros.add(successMicros);
        long errorCount = scheduledCount.sum() - micros.getTotalCount();
        if (errorCount > 0) {
            micros.recordValueWithCount(ERROR_MICROS, errorCount);
        }
        return new Report.Latency(
                micros.getTotalCount(),
                errorCount,
                getPercentileMillis(micros, 50),
                getPercentileMillis(micros, 99),
                getPercentileMillis(micros, 99.9),
                getPercentileMillis(micros, 100));
    }

    private static double getPercentileMillis(Histogram micros, double percentile) {
        return Math.min(micros.getValueAtPercentile(percentile), ERROR_MICROS) / 1000.0;
    }
}
