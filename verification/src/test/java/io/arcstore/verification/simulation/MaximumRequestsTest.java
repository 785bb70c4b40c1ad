package io.arcstore.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.verification.limits.MaximumCalls;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One seed in 100 draws the default migration rate, which enables maximum-size calls. Here every seed has it. */
class MaximumRequestsTest {
    private static final int MIN_SEED_COUNT = 8;

    /** Further seeds run while a kind of call has not succeeded. They run sequentially, because each needs much of the heap. */
    private static final int MAX_SEED_COUNT = 24;

    @Test
    void maximumCallsKeepEveryPromiseUnderFaults() {
        List<Enum<?>> unsuccessfulKinds = new ArrayList<>(List.of(MaximumCalls.WriteKind.values()));
        Collections.addAll(unsuccessfulKinds, MaximumCalls.ReadKind.values());
        for (long seed = 1; seed <= (unsuccessfulKinds.isEmpty() ? MIN_SEED_COUNT : MAX_SEED_COUNT); seed++) {
            SimulationResult result =
                    Simulation.runSeed(seed, drawn -> ClusterConfig.of(4, 2).withOptions(drawn.options()), null);
            if (result.failure() != null) {
                throw new AssertionError("seed " + seed + " failed", result.failure());
            }
            unsuccessfulKinds.removeIf(kind -> result.coverage().getCount(MaximumWorkload.getCounterName(kind)) > 0);
        }

        assertThat(unsuccessfulKinds)
                .as("the kinds of call that succeeded in no seed")
                .isEmpty();
    }
}
