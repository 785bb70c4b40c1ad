package io.arcstore.verification.simulation.environment;

import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/** Named counts of the paths that a run took. */
public final class Coverage {
    private final SortedMap<String, Long> counts = new TreeMap<>();

    public void increment(String name) {
        add(name, 1);
    }

    public void add(String name, long count) {
        counts.merge(name, count, Long::sum);
    }

    public long getCount(String name) {
        return counts.getOrDefault(name, 0L);
    }

    public SortedMap<String, Long> getCounts() {
        return Collections.unmodifiableSortedMap(counts);
    }
}
