package io.arcstore.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.storage.api.RestartMemory.Watermark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

class SharedMemoryFileTest {
    @TempDir(factory = TmpfsDirectoryFactory.class)
    Path directory;

    static final class TmpfsDirectoryFactory implements TempDirFactory {
        @Override
        public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext extension)
                throws IOException {
            return Files.createTempDirectory(Path.of("/dev/shm"), "junit");
        }
    }

    @Test
    void onlyTheNextProcessOfTheSameNodeAndClusterGetsTheWatermark() throws IOException {
        try (SharedMemoryFile file = new SharedMemoryFile(directory, "n1")) {
            assertThat(file.takeWatermark("cluster")).isNull();
            file.writeWatermark(7, 42, 41);
        }

        assertThat(takeWatermark("other", "n1")).isNull();
        assertThat(takeWatermark("cluster", "n2")).isNull();
        assertThat(takeWatermark("cluster", "n1")).isEqualTo(new Watermark(7, 42, 41));
        assertThat(takeWatermark("cluster", "n1")).isNotEqualTo(new Watermark(7, 42, 41));
    }

    @Test
    void laterWritesDoNotUndoAnInvalidation() throws IOException {
        try (SharedMemoryFile file = new SharedMemoryFile(directory, "n1")) {
            file.takeWatermark("cluster");
            file.invalidateWatermark();
            file.writeWatermark(7, 42, 41);
        }

        assertThat(takeWatermark("cluster", "n1")).isNull();
    }

    private Watermark takeWatermark(String clusterId, String nodeId) throws IOException {
        try (SharedMemoryFile file = new SharedMemoryFile(directory, nodeId)) {
            return file.takeWatermark(clusterId);
        }
    }
}
