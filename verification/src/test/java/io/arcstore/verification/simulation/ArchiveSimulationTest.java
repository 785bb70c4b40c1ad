package io.arcstore.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ArchiveSimulationTest {
    @Test
    void snapshotsOfAnyReplicaAndChangesOfAnySecondsAgreeWithAFeed() {
        List<SimulationResult> results = LongStream.of(1, 2, 4)
                .mapToObj(seed -> Simulation.runArchiveSeed(seed, null))
                .toList();

        assertThat(results)
                .allSatisfy(result -> assertThat(result.failure())
                        .as("scripts/simulate --archive --seed %d", result.seed())
                        .isNull());
        for (String counter : List.of("archive_scans_checked", "archive_scans_refused", "archive_windows_checked")) {
            assertThat(results).as(counter).anyMatch(result -> result.coverage().getCount(counter) > 0);
        }
    }
}
