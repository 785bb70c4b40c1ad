package io.arcstore.verification.simulation;

import java.util.List;
import org.junit.jupiter.api.Test;

class ExpirySimulationTest {
    @Test
    void seedsWithExpiryTimesPassAndReachTheirPaths() {
        SeedRunner.assertSeedsReachPaths(
                seed -> Simulation.runExpirySeed(seed, null),
                12,
                List.of(
                        "node_expired_documents",
                        "feed_expire",
                        "expiry_times_checked",
                        "seeds_with_RecordExpiryAudit",
                        "node_splits",
                        "node_snapshots_installed"));
    }
}
