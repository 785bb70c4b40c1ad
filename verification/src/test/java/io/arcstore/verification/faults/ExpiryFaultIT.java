package io.arcstore.verification.faults;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExpiryFaultIT {
    @TempDir
    Path directory;

    @Test
    void documentsExpireOnTimeAcrossAFullRestart() throws IOException {
        HarnessRuns.assertRunPasses(directory, List.of("--expiry", "--faults=KILL_ALL"), Promise.EXPIRY, Promise.FEED);
    }
}
