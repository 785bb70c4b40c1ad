package io.arcstore.verification.simulation.environment;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What all parts of one run share. {@code random} is only forked. */
public record Environment(EventQueue events, RandomSource random, Trace trace, Coverage coverage) {
    /** {@code traceOutput} receives the readable trace, if it is not null. */
    public static Environment create(long seed, @Nullable Consumer<String> traceOutput) {
        EventQueue events = new EventQueue();
        return new Environment(events, new RandomSource(seed), new Trace(events, traceOutput), new Coverage());
    }
}
