package io.arcstore.verification.faults;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FaultHarnessIT {
    @TempDir
    Path directory;

    @Test
    void promisesHoldAcrossAnOldDiskAFullRestartAndADrainWithAPausedPeer() throws IOException {
        HarnessRuns.assertRunPasses(
                directory,
                "OLD_DISK,KILL_ALL,DRAIN_WITH_PAUSED_PEER",
                Promise.LOCALITY,
                Promise.DRAIN,
                Promise.RESUME,
                Promise.EPOCH);
    }
}
