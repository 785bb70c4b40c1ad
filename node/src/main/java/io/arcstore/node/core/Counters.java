package io.arcstore.node.core;

import io.arcstore.protocol.CounterValue;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The values of every {@link Counter} since the process started. */
public final class Counters {
    private final long[] values = new long[Counter.values().length];

    public void increment(Counter counter) {
        add(counter, 1);
    }

    @SuppressWarnings("EnumOrdinal")
    public void add(Counter counter, long amount) {
        values[counter.ordinal()] += amount;
    }

    @SuppressWarnings("EnumOrdinal")
    public long getValue(Counter counter) {
        return values[counter.ordinal()];
    }

    @SuppressWarnings("EnumOrdinal")
    public List<CounterValue> getValues() {
        return Stream.of(Counter.values())
                .map(counter -> new CounterValue(counter.name().toLowerCase(Locale.ROOT), values[counter.ordinal()]))
                .toList();
    }
}
