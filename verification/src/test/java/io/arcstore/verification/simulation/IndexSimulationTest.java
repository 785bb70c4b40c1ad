package io.arcstore.verification.simulation;

import static io.arcstore.verification.simulation.IndexWorkload.FIRST_SEED;
import static io.arcstore.verification.simulation.SeedRunner.assertSeedsReachPaths;

import java.util.List;
import org.junit.jupiter.api.Test;

class IndexSimulationTest {
    private static final List<String> REQUIRED_PATHS = List.of(
            "index_query_ok",
            "index_documents_compared",
            "index_entries_checked",
            "node_index_entries_built",
            "node_index_entries_swept");

    @Test
    void indexesEqualAFullScanAfterFaults() {
        assertSeedsReachPaths(seed -> Simulation.runSeed(FIRST_SEED + seed), (int) FIRST_SEED + 12, REQUIRED_PATHS);
    }

    @Test
    void indexesEqualAFullScanAfterAnAcceptedLoss() {
        assertSeedsReachPaths(
                seed -> LossSimulation.runSeed(FIRST_SEED + seed, null), (int) FIRST_SEED + 6, REQUIRED_PATHS);
    }
}
