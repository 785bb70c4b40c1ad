package io.arcstore.verification.simulation;

import static io.arcstore.verification.simulation.SeedRunner.assertSeedsReachPaths;

import java.util.List;
import org.junit.jupiter.api.Test;

class LossSimulationTest {
    private static final int SEED_COUNT = 120;
    private static final List<String> REQUIRED_PATHS = List.of(
            "coordinates_emptied",
            "saved_copies_checked",
            "salvages_under_faults",
            "log_losses_reported",
            "puts_before_gap_checked",
            "keyed_batches_committed",
            "node_splits",
            "node_cross_arc_writes",
            "node_sealed_scans_skipped");

    @Test
    void fixedSeedsLoseOnlyWhatIsReportedAndSaveWhatIsReadable() {
        assertSeedsReachPaths(seed -> LossSimulation.runSeed(seed, null), SEED_COUNT, REQUIRED_PATHS);
    }
}
