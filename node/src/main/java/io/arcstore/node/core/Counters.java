package io.arcstore.node.core;

import io.arcstore.protocol.CounterValue;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** The values of every {@link Counter} since the process started. It is thread-safe. */
public final class Counters {
    private final LongAdder[] values =
            Stream.generate(LongAdder::new).limit(Counter.values().length).toArray(LongAdder[]::new);

    public void increment(Counter counter) {
        add(counter, 1);
    }

    @SuppressWarnings("EnumOrdinal")
    public void add(Counter counter, long amount) {
        values[counter.ordinal()].add(amount);
    }

    @SuppressWarnings("EnumOrdinal")
    public long getValue(Counter counter) {
        return values[counter.ordinal()].sum();
    }

    public List<CounterValue> getValues() {
        return Stream.of(Counter.values())
                .map(counter -> new CounterValue(counter.name().toLowerCase(Locale.ROOT), getValue(counter)))
                .toList();
    }
}
