package io.arcstore.verification.faults;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Injects faults while nodes of this build run beside a real build of each previous release. {@code .ci/run} builds those. */
@EnabledIfSystemProperty(named = MixedReleasesIT.LAUNCHER_PROPERTY, matches = ".+")
class MixedReleasesIT {
    static final String LAUNCHER_PROPERTY = "arcstore.previousLaunchers";

    @TempDir
    Path directory;

    static List<String> listPreviousLaunchers() {
        return List.of(System.getProperty(LAUNCHER_PROPERTY).split(","));
    }

    /** After the kill of all nodes, each release replays logs that the other has written. */
    @ParameterizedTest
    @MethodSource("listPreviousLaunchers")
    void promisesHoldAcrossUpgradesAndRollbacksAfterKills(String previousLauncher) throws IOException {
        HarnessRuns.assertRunPasses(
                directory, List.of("--faults=KILL,KILL_ALL", "--previous-launcher=" + previousLauncher));
    }
}
