package io.arcstore.verification.simulation;

import io.arcstore.verification.simulation.environment.Coverage;
import org.jspecify.annotations.Nullable;

/**
 * The end of one seeded run.
 *
 * @param options the options of the simulator that select this kind of run, each followed by a space
 * @param traceHash a hash of every message and fault with its time; equal in every run of the seed on the same code
 * @param failure the violation or exception that ended the run, or null if it passed
 */
public record SimulationResult(
        long seed,
        String options,
        long traceHash,
        Coverage coverage,
        @Nullable Throwable failure) {
    /** Returns the command, run from the root of the repository, that repeats this run and prints its trace. */
    public String getReplayCommand() {
        return "scripts/simulate " + options + "--seed " + seed + " --trace";
    }
}
