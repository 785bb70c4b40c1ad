package io.arcstore.verification.simulation;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;

import java.util.List;
import java.util.Locale;

/** Formats the latencies that a measurement has recorded. */
final class LatencySamples {
    private LatencySamples() {}

    /** Sorts {@code latenciesNanos}, and returns the p50 and the p99 in milliseconds. */
    static String formatPercentiles(List<Long> latenciesNanos) {
        latenciesNanos.sort(null);
        return String.format(
                Locale.ROOT,
                "%.1f / %5.1f",
                (double) latenciesNanos.get(latenciesNanos.size() / 2) / MILLISECOND,
                (double) latenciesNanos.get(latenciesNanos.size() * 99 / 100) / MILLISECOND);
    }
}
