package io.arcstore.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.verification.limits.MaximumCalls;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.environment.Coverage;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One seed in 100 draws the default migration rate, which enables maximum-size calls. Here every seed has it. */
class MaximumRequestsTest {
    private static final int MIN_SEED_COUNT = 8;

    /** A patch succeeds only if random earlier calls have left all its documents, so more seeds run until every kind has succeeded. */
    private static final int MAX_SEED_COUNT = 24;

    @Test
    void maximumCallsKeepEveryPromiseUnderFaults() {
        Coverage coverage = new Coverage();
        for (long seed = 1; seed <= (listMissingKinds(coverage).isEmpty() ? MIN_SEED_COUNT : MAX_SEED_COUNT); seed++) {
            SimulationResult result =
                    Simulation.runSeed(seed, drawn -> ClusterConfig.of(4, 2).withOptions(drawn.options()), null);
            if (result.failure() != null) {
                throw new AssertionError("seed " + seed + " failed", result.failure());
            }
            result.coverage().getCounts().forEach(coverage::add);
        }

        assertThat(listMissingKinds(coverage))
                .as("kinds of calls that never succeeded")
                .isEmpty();
    }

    private static List<Enum<?>> listMissingKinds(Coverage coverage) {
        return Stream.<Enum<?>>concat(
                        Stream.of(MaximumCalls.WriteKind.values()), Stream.of(MaximumCalls.ReadKind.values()))
                .filter(kind -> coverage.getCount(MaximumWorkload.getCounterName(kind)) == 0)
                .toList();
    }
}
