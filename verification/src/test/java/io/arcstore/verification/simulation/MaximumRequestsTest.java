package io.arcstore.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.verification.limits.MaximumCalls;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.environment.Coverage;
import org.junit.jupiter.api.Test;

/** One seed in 100 draws the default migration rate, which enables maximum-size calls. Here every seed has it. */
class MaximumRequestsTest {
    private static final int SEED_COUNT = 8;

    @Test
    void maximumCallsKeepEveryPromiseUnderFaults() {
        Coverage coverage = new Coverage();
        for (long seed = 1; seed <= SEED_COUNT; seed++) {
            SimulationResult result =
                    Simulation.runSeed(seed, drawn -> ClusterConfig.of(4, 2).withOptions(drawn.options()), null);
            if (result.failure() != null) {
                throw new AssertionError("seed " + seed + " failed", result.failure());
            }
            result.coverage().getCounts().forEach(coverage::add);
        }

        assertThat(MaximumCalls.WriteKind.values())
                .allMatch(kind -> coverage.getCount(MaximumWorkload.getCounterName(kind)) > 0, "has succeeded");
        assertThat(MaximumCalls.ReadKind.values())
                .allMatch(kind -> coverage.getCount(MaximumWorkload.getCounterName(kind)) > 0, "has succeeded");
    }
}
