package io.arcstore.bench.operations;

import java.io.IOException;

/** One row of the benchmark. Only {@code action} is timed; it and {@code check} throw after a wrong answer. */
record Scenario(boolean isCommandOnly, Step preparation, Step action, Step check) {
    static final Step NO_STEP = _ -> {};

    /** Runs once per repetition, with the interface under test. */
    interface Step {
        void runStep(Api api) throws IOException;
    }
}
