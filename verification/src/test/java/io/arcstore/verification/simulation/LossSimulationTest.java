package io.arcstore.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.verification.simulation.environment.Coverage;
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
        Coverage coverage = new Coverage();

        for (long seed = 1; seed <= SEED_COUNT; seed++) {
            SimulationResult result = LossSimulation.runSeed(seed, null);
            assertThat(result.failure())
                    .as("the failure of '%s'", result.getReplayCommand())
                    .isNull();
            result.coverage().getCounts().forEach(coverage::add);
        }

        assertThat(REQUIRED_PATHS).allMatch(name -> coverage.getCount(name) > 0, "was reached");
    }
}
