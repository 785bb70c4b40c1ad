package io.arcstore.bench.fleet;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** The sum of some entries. Its percentiles cover the successful requests; the others are listed by error code. */
record WindowSummary(Histogram successMicros, Map<String, Long> errorCounts, long overTwoNodesCount) {
    static final String HEADER = String.format(
            "%12s %9s %9s %9s %9s %9s  errors", "successes", "p50 ms", "p99 ms", "p99.9 ms", "max ms", ">2 nodes");

    static WindowSummary mergeEntries(List<WindowEntry> entries) {
        var micros = new Histogram(WindowEntry.SIGNIFICANT_DIGITS);
        var errorCounts = new TreeMap<String, Long>();
        long overTwoNodesCount = 0;
        for (WindowEntry entry : entries) {
            micros.add(entry.decodeHistogram());
            entry.errorCounts().forEach((code, count) -> errorCounts.merge(code, count, Long::sum));
            overTwoNodesCount += entry.overTwoNodesCount();
        }
        return new WindowSummary(micros, errorCounts, overTwoNodesCount);
    }

    double getPercentileMillis(double percentile) {
        return successMicros.getValueAtPercentile(percentile) / 1000.0;
    }

    String formatRow() {
        return String.format(
                Locale.ROOT,
                "%,12d %9.2f %9.2f %9.2f %9.2f %8.2f%%  %s",
                successMicros.getTotalCount(),
                getPercentileMillis(50),
                getPercentileMillis(99),
                getPercentileMillis(99.9),
                getPercentileMillis(100),
                100.0 * overTwoNodesCount / Math.max(1, successMicros.getTotalCount()),
                errorCounts.isEmpty() ? "0" : errorCounts);
    }
}
