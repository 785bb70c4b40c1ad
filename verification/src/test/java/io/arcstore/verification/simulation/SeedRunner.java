package io.arcstore.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Runs consecutive seeds concurrently. Results are consumed in seed order, so thread scheduling cannot change a test's outcome. */
public final class SeedRunner {
    /** Limited by the heap of a test JVM, which the concurrent simulations share. */
    private static final int MAX_CONCURRENT_SEEDS = 3;

    private static final int MAX_COVERAGE_SEED = 600;

    private SeedRunner() {}

    /** Returns a lazy stream of the results of {@code runner} for seeds 1 to {@code lastSeed}. */
    public static <T> Stream<T> runSeeds(int lastSeed, LongFunction<T> runner) {
        return LongStream.rangeClosed(1, lastSeed)
                .boxed()
                .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_SEEDS, runner::apply));
    }

    /**
     * Asserts that seeds 1 to {@code minSeedCount} pass. Further seeds run, and must pass, until every coverage counter in {@code
     * paths} has been incremented, because any change of the traces changes which seeds reach a rare path.
     */
    static void assertSeedsReachPaths(LongFunction<SimulationResult> runner, int minSeedCount, List<String> paths) {
        List<String> unreachedPaths = new ArrayList<>(paths);
        runSeeds(MAX_COVERAGE_SEED, runner)
                .takeWhile(result -> result.seed() <= minSeedCount || !unreachedPaths.isEmpty())
                .forEachOrdered(result -> {
                    if (result.failure() != null) {
                        throw new AssertionError("replay with: " + result.getReplayCommand(), result.failure());
                    }
                    unreachedPaths.removeIf(name -> result.coverage().getCount(name) > 0);
                });

        assertThat(unreachedPaths)
                .as("the paths that none of seeds 1 to %d has reached", MAX_COVERAGE_SEED)
                .isEmpty();
    }
}
