package io.arcstore.verification.faults;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TableDamageFaultIT {
    @TempDir
    Path directory;

    @Test
    void promisesHoldWhenEveryOwnerHasADamagedTable() throws IOException {
        HarnessRuns.assertRunPasses(directory, "DAMAGE_ALL_TABLES");
    }
}
