package io.arcstore.verification.simulation;

import static io.arcstore.verification.simulation.SeedRunner.assertSeedsReachPaths;

import java.util.List;
import org.junit.jupiter.api.Test;

class PowerCutSimulationTest {
    private static final int SEED_COUNT = 30;
    private static final List<String> REQUIRED_PATHS = List.of(
            "provisional_joins",
            "arcs_recovered_without_owner",
            "arcs_recovered_automatically",
            "disks_emptied",
            "disks_rolled_back",
            "crash_at_VoteReply");

    @Test
    void fixedSeedsServeWithoutAnOwnerOfTheControllerAndLoseNothing() {
        assertSeedsReachPaths(
                seed -> PowerCutSimulation.runSeed(seed, ChangeSetRollout.START, null), SEED_COUNT, REQUIRED_PATHS);
    }
}
