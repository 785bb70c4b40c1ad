package io.arcstore.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.arcstore.storage.api.StoreOperation.PutMetadata;
import io.arcstore.storage.common.CorruptDataException;
import io.arcstore.storage.common.DurableFiles;
import io.arcstore.storage.log.ReplayTranscript;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
    @TempDir
    Path path;

    private final TestEventLoop loop = new TestEventLoop();

    @Test
    void directoryIdSurvivesARestartAndDiffersBetweenDirectories() throws IOException {
        String directoryId = readDirectoryId(path.resolve("a/b"));
        assertThat(readDirectoryId(path.resolve("a/b"))).isEqualTo(directoryId);
        assertThat(readDirectoryId(path.resolve("c"))).isNotEqualTo(directoryId);
    }

    @Test
    void directoryInUseIsRefused() throws IOException {
        try (var _ = DataDirectory.open(path, "n1")) {
            assertOpenFails("n1", "is in use");
        }
    }

    @Test
    void directoryOfAnotherNodeIsRefusedAndStaysUsable() throws IOException {
        String directoryId = readDirectoryId(path);
        assertOpenFails("n2", "belongs to node 'n1', not to node 'n2'");
        assertThat(readDirectoryId(path)).isEqualTo(directoryId);
    }

    @Test
    void pathThatRocksDbCannotOpenIsRefused() {
        assumeTrue("UTF-8".equals(System.getProperty("native.encoding")), "the locale cannot encode the path");
        assertThatThrownBy(() -> readDirectoryId(path.resolve("\ud83d\uded2"))).hasMessageContaining("above U+FFFF");
    }

    @Test
    void newerFormatIsRefused() throws IOException {
        DurableFiles.writeLines(path.resolve("identity"), List.of("arcstore-data-directory 4"));
        assertOpenFails("n1", "reads format versions 1 to 3");
    }

    @Test
    void formatVersion1IsUpgradedOnlyByItsOwnerAndKeepsItsDirectoryId() throws IOException {
        Path identity = path.resolve("identity");
        List<String> originalLines = List.of("arcstore-data-directory 1", "n1", "directory-7");
        DurableFiles.writeLines(identity, originalLines);

        assertOpenFails("n2", "belongs to node 'n1'");
        assertThat(DurableFiles.readLines(identity)).isEqualTo(originalLines);

        assertThat(readDirectoryId(path)).isEqualTo("directory-7");
        assertThat(DurableFiles.readLines(identity)).containsExactly("arcstore-data-directory 3", "n1", "directory-7");
    }

    @Test
    void damagedIdentityIsRestoredFromItsCopyAndRefusedWithoutOne() throws IOException {
        String directoryId = readDirectoryId(path);
        for (String name : List.of("identity", "identity.copy", "identity")) {
            TestFiles.flipBit(path.resolve(name), 35, 0);
            assertThat(readDirectoryId(path)).isEqualTo(directoryId);
        }
        TestFiles.flipBit(path.resolve("identity"), 35, 0);
        TestFiles.flipBit(path.resolve("identity.copy"), 35, 0);
        assertOpenFails("n1", "does not match its checksum");
    }

    @Test
    void foreignDirectoryIsRefusedUnchanged() throws IOException {
        Path foreignFile = Files.writeString(path.resolve("notes.txt"), "text");
        assertOpenFails("n1", "'notes.txt'");
        assertThat(TestFiles.listFiles(path, "")).containsExactly(foreignFile);
    }

    /** Stores a batch, and then removes the store {@code lostName}. */
    private void loseStore(String lostName) throws IOException {
        try (DataDirectory directory = DataDirectory.open(path, "n1")) {
            DataDirectory.Stores stores = openStores(directory);
            stores.log().replay((_, _) -> {});
            List<String> completed = new ArrayList<>();
            stores.documents().write(List.of(new PutMetadata(new byte[1], new byte[1])), () -> {});
            stores.documents().flush(() -> completed.add("flush"));
            loop.runUntil(() -> !completed.isEmpty());
        }
        Files.move(path.resolve("stores").resolve(lostName), path.resolve("lost"));
    }

    @Test
    void lostLogIsReportedByTheReplayAndKeepsTheDocuments() throws IOException {
        loseStore("log");
        try (DataDirectory directory = DataDirectory.open(path, "n1")) {
            DataDirectory.Stores stores = openStores(directory);
            ReplayTranscript transcript = new ReplayTranscript();
            stores.log().replay(transcript);

            assertThat(transcript.events).containsExactly(ReplayTranscript.LOSS);
            assertThat(stores.documents().hasStoredBatches()).isTrue();
        }
    }

    /** The first write of the manifest goes to /dev/full, and fails with ENOSPC. */
    @Test
    void lostLogIsRecordedOnAFullDisk() throws IOException {
        loseStore("log");
        Path logDirectory = Files.createDirectory(path.resolve("stores/log"));
        Files.createSymbolicLink(logDirectory.resolve("manifest.tmp"), Path.of("/dev/full"));
        try (DataDirectory directory = DataDirectory.open(path, "n1")) {
            ReplayTranscript transcript = new ReplayTranscript();
            openStores(directory).log().replay(transcript);

            assertThat(transcript.events).containsExactly(ReplayTranscript.LOSS);
        }
    }

    @Test
    void quarantineChangesTheDirectoryIdOnAFullDisk() throws IOException {
        String directoryId = readDirectoryId(path);
        loseStore("documents");
        try (DataDirectory directory = DataDirectory.open(path, "n1")) {
            Files.createSymbolicLink(path.resolve("identity.tmp"), Path.of("/dev/full"));

            assertThat(directory.quarantine()).isNotEmptyDirectory();
        }
        assertThat(readDirectoryId(path)).isNotEqualTo(directoryId);
    }

    @Test
    void lostDocumentStoreIsCorruptionAndQuarantineRestartsEmpty() throws IOException {
        String directoryId = readDirectoryId(path);
        loseStore("documents");
        try (DataDirectory directory = DataDirectory.open(path, "n1")) {
            assertThatThrownBy(() -> openStores(directory)).isInstanceOf(CorruptDataException.class);
            assertThat(directory.quarantine()).isNotEmptyDirectory();
            assertThat(openStores(directory).documents().hasStoredBatches()).isFalse();
            assertThat(directory.getDirectoryId()).isNotEqualTo(directoryId);
        }
    }

    private DataDirectory.Stores openStores(DataDirectory directory) throws IOException {
        return directory.openStores(32 << 20, loop, loop::recordFatalError);
    }

    private static String readDirectoryId(Path directoryPath) throws IOException {
        try (DataDirectory directory = DataDirectory.open(directoryPath, "n1")) {
            return directory.getDirectoryId();
        }
    }

    private void assertOpenFails(String nodeId, String expectedMessage) {
        assertThatThrownBy(() -> DataDirectory.open(path, nodeId))
                .isInstanceOf(IOException.class)
                .hasMessageContaining(expectedMessage);
    }
}
