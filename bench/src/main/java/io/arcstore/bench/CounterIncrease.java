package io.arcstore.bench;

import java.util.HashMap;
import java.util.Map;

/** The total increase of a counter that each server process starts at zero. Not thread-safe. */
final class CounterIncrease {
    private final Map<String, Long> lastValues;
    private long total;

    CounterIncrease(Map<String, Long> initialValues) {
        lastValues = new HashMap<>(initialValues);
    }

    /** A process that is absent from {@code values} counts up to the last sample that had it. */
    void addSample(Map<String, Long> values) {
        values.forEach((process, value) -> {
            Long previous = lastValues.put(process, value);
            boolean hasStartedSince = previous == null || value < previous;
            total += hasStartedSince ? value : value - previous;
        });
    }

    long getTotal() {
        return total;
    }
}
