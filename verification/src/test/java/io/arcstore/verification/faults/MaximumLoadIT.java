package io.arcstore.verification.faults;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MaximumLoadIT {
    @TempDir
    Path directory;

    @Test
    void promisesHoldUnderMaximumSizeCalls() throws IOException {
        HarnessRuns.assertRunPasses(directory, "MAXIMUM_REQUESTS", Promise.LIMITS);
    }
}
