package io.arcstore.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.storage.api.RestartMemory.UnsyncedTerm;
import io.arcstore.storage.api.RestartMemory.Watermark;
import io.arcstore.storage.documents.TmpfsMount;
import io.arcstore.storage.space.DataDisk;
import io.arcstore.storage.space.StoreFootprint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SharedMemoryFileTest {
    private static final Watermark WATERMARK =
            new Watermark(7, 42, 41, 5, 3, 41, List.of(new UnsyncedTerm(1, 2, 9), new UnsyncedTerm(4, 6, 8)));

    @TempDir(factory = TmpfsDirectoryFactory.class)
    Path directory;

    private DataDisk disk;

    static final class TmpfsDirectoryFactory implements TempDirFactory {
        @Override
        public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext extension)
                throws IOException {
            return Files.createTempDirectory(Path.of("/dev/shm"), "junit");
        }
    }

    @BeforeEach
    void openDisk() throws IOException {
        disk = DataDisk.open(directory);
    }

    @AfterEach
    void closeDisk() {
        disk.close();
    }

    @Test
    void onlyTheNextProcessOfTheSameNodeAndClusterGetsTheWatermark() throws IOException {
        try (SharedMemoryFile file = new SharedMemoryFile(directory, "n1")) {
            assertThat(file.takeWatermark("cluster")).isNull();
            file.writeWatermark(WATERMARK);
        }

        assertThat(takeWatermark("other", "n1")).isNull();
        assertThat(takeWatermark("cluster", "n2")).isNull();
        assertThat(takeWatermark("cluster", "n1")).isEqualTo(WATERMARK);
        assertThat(takeWatermark("cluster", "n1")).isNotEqualTo(WATERMARK);
    }

    @Test
    void secondProcessOfARunningNodeIsRefusedAndLeavesItsWatermark() throws IOException {
        try (SharedMemoryFile file = new SharedMemoryFile(directory, "n1")) {
            file.takeWatermark("cluster");
            file.writeWatermark(WATERMARK);

            assertThatThrownBy(() -> takeWatermark("cluster", "n1")).hasMessageContaining("node n1 is already running");
        }

        assertThat(takeWatermark("cluster", "n1")).isEqualTo(WATERMARK);
    }

    @Test
    void chmodOfTheBoundFileKeepsTheWatermark() throws IOException {
        Path identity = Files.createFile(directory.resolve("identity"));
        try (SharedMemoryFile file = new SharedMemoryFile(directory, "n1")) {
            file.bindToFile(identity, disk);
            file.takeWatermark("cluster");
            file.writeWatermark(WATERMARK);
        }
        Object changeTime = Files.getAttribute(identity, "unix:ctime");
        while (Files.getAttribute(identity, "unix:ctime").equals(changeTime)) {
            Files.setPosixFilePermissions(identity, Files.getPosixFilePermissions(identity));
        }

        try (SharedMemoryFile file = new SharedMemoryFile(directory, "n1")) {
            file.bindToFile(identity, disk);
            assertThat(file.takeWatermark("cluster"))
                    .as("the watermark after chmod")
                    .isEqualTo(WATERMARK);
        }
    }

    @Test
    void hardLinkAndChownOfTheBoundFileKeepTheWatermark() throws IOException {
        Path marker = directory.resolve("marker");
        runProcess(directory, marker);

        Files.createLink(directory.resolve("link"), marker);
        Files.setOwner(marker, Files.getOwner(marker));

        assertThat(runProcess(directory, marker)).isEqualTo(WATERMARK);
    }

    /** {@code cp} restores into the existing inode, and {@code mv} replaces it. */
    @ParameterizedTest
    @CsvSource({"cp -a, cp -a", "cp -a, mv", "cp -al, cp -a", "cp -al, mv"})
    void copyIsDetectedAfterARunWithAnotherSharedMemory(String copyCommand, String restoreCommand) throws Exception {
        Path marker = directory.resolve("marker");
        runProcess(directory, marker);
        runCommand(copyCommand + " marker copy");
        runProcess(Files.createDirectory(directory.resolve("other")), marker);

        runCommand(restoreCommand + " copy marker");

        assertThat(runProcess(directory, marker)).isEqualTo(new Watermark(7, Long.MAX_VALUE, 41, 5, 3));
    }

    /** As at the first start after an upgrade, no earlier marker frees an inode. */
    @Test
    @Timeout(60)
    void startWithoutAFreeInodeLeavesAWatermark(@TempDir Path dataDirectory) throws IOException {
        try (TmpfsMount mount = TmpfsMount.mount(dataDirectory, 32);
                DataDisk fullDisk = DataDisk.open(dataDirectory)) {
            disk.close();
            disk = fullDisk;
            mount.limitInodes(200);
            disk.setStorePoller(() -> StoreFootprint.EMPTY);
            disk.setStorePoller(null);
            assertThatIOException().isThrownBy(() -> {
                for (int index = 0; index < 200; index++) {
                    Files.createFile(dataDirectory.resolve("filler" + index));
                }
            });
            Path marker = dataDirectory.resolve("marker");

            runProcess(directory, marker);

            assertThat(runProcess(directory, marker)).isEqualTo(WATERMARK);
        }
    }

    @Test
    void laterWritesDoNotUndoAnInvalidation() throws IOException {
        try (SharedMemoryFile file = new SharedMemoryFile(directory, "n1")) {
            file.takeWatermark("cluster");
            file.invalidateWatermark();
            file.writeWatermark(WATERMARK);
        }

        assertThat(takeWatermark("cluster", "n1")).isNull();
    }

    @Test
    void shorterFileOfThePreviousReleaseHasNoLineageAndNoEpoch() throws IOException {
        try (SharedMemoryFile file = new SharedMemoryFile(directory, "n1")) {
            file.takeWatermark("cluster");
            file.writeWatermark(WATERMARK);
            Files.write(file.getFile("cluster"), Arrays.copyOf(Files.readAllBytes(file.getFile("cluster")), 32));
        }
        assertThat(takeWatermark("cluster", "n1")).isEqualTo(new Watermark(7, 42, 41, 0, 0));
    }

    /** Writes {@link #WATERMARK}, and returns the previous watermark. */
    private Watermark runProcess(Path tmpfsDirectory, Path marker) throws IOException {
        try (SharedMemoryFile file = new SharedMemoryFile(tmpfsDirectory, "n1")) {
            file.bindToFile(marker, disk);
            Watermark previous = file.takeWatermark("cluster");
            file.writeWatermark(WATERMARK);
            return previous;
        }
    }

    private void runCommand(String command) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder(command.split(" "))
                        .directory(directory.toFile())
                        .start()
                        .waitFor())
                .isZero();
    }

    private Watermark takeWatermark(String clusterId, String nodeId) throws IOException {
        try (SharedMemoryFile file = new SharedMemoryFile(directory, nodeId)) {
            return file.takeWatermark(clusterId);
        }
    }
}
