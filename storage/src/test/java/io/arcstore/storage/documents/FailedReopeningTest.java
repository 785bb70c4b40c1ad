package io.arcstore.storage.documents;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.arcstore.storage.space.DataDisk;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailedReopeningTest {
    /** The first reported failure decides whether the node exits or restarts, and any thread can be the first. */
    @Test
    void laterAccessFailsWithTheFailureOfTheReopening(@TempDir Path directory) throws Exception {
        Path documents = directory.resolve("documents");
        try (DataDisk disk = DataDisk.open(directory);
                RocksDatabase database = RocksDatabase.open(documents, disk, true, 64 << 20, _ -> {})) {
            database.suspendCompactions();
            Files.move(documents, directory.resolve("removed"));

            Throwable failure = catchThrowable(() -> database.reopenWithoutTables(Set.of(), () -> {}));

            assertThatThrownBy(database::listLiveFiles).hasMessageContaining(failure.getMessage());
        }
    }
}
