package io.arcstore.storage.documents;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.storage.TestFiles;
import io.arcstore.storage.common.CorruptDataException;
import io.arcstore.storage.integrity.FileCopies;
import io.arcstore.storage.integrity.TableFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDBException;

class ManifestDamageTest {
    @TempDir
    Path directory;

    /** Receives the files as a crash would leave them. */
    @TempDir
    Path crashImage;

    private ModelledStore store;
    private Path manifest;

    @BeforeEach
    void openStore() throws RocksDBException {
        store = new ModelledStore(directory);
        store.getStore().getDatabase().setAutomaticCompaction(false);
        flushChild(0);
        manifest = store.getStore().getDatabase().listLiveFiles().manifest();
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    @Test
    void manifestThatIsDeletedUnderARunningStoreIsRestoredAndReported() throws IOException {
        Files.delete(manifest);
        flushChild(1);
        flushChild(2);
        createCrashImage();

        assertImageHasChildren(3);
        assertThat(store.verifyFiles()).isEqualTo(1);
        assertThat(store.verifyFiles()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lossOfTheLastRecordsInBothManifestsIsCorruptionAndDeletesNoTable(boolean isZeroed) throws IOException {
        int intactBytes = (int) Files.size(manifest);
        flushChild(1);
        Path imageManifest = createCrashImage();
        byte[] content = Files.readAllBytes(imageManifest);
        Files.write(
                imageManifest,
                Arrays.copyOf(Arrays.copyOf(content, intactBytes), isZeroed ? content.length : intactBytes));
        Files.delete(getCopyPath(imageManifest));
        List<Path> tables = TestFiles.listFiles(crashImage, ".sst");

        assertThatThrownBy(() -> new ModelledStore(crashImage).close()).isInstanceOf(CorruptDataException.class);
        assertThat(tables).isNotEmpty().allMatch(Files::exists);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void truncationOfBothManifestsAndLossOfTheChecksumDeletesNoTable(boolean isChecksumDeleted) throws IOException {
        int intactBytes = (int) Files.size(manifest);
        flushChild(1);
        Path imageManifest = createCrashImage();
        Files.write(imageManifest, Arrays.copyOf(Files.readAllBytes(imageManifest), intactBytes + 10));
        Files.write(getCopyPath(imageManifest), Arrays.copyOf(Files.readAllBytes(getCopyPath(imageManifest)), 100));
        Path checksumFile = Files.writeString(crashImage.resolve("manifest-checksum"), "arcstore-");
        if (isChecksumDeleted) {
            Files.delete(checksumFile);
        }
        List<Path> tables = TestFiles.listFiles(crashImage, ".sst");

        assertThatThrownBy(() -> new ModelledStore(crashImage).close()).isInstanceOf(CorruptDataException.class);
        assertThat(tables).isNotEmpty().allMatch(Files::exists);
    }

    @Test
    void damagedLastRecordThatHasNoCopyYetCountsAsAnUnfinishedFlush() throws IOException {
        byte[] earlierCopy = Files.readAllBytes(getCopyPath(manifest));
        int copiedBytes = (int) Files.size(manifest);
        flushChild(1);
        Path imageManifest = createCrashImage();
        Files.write(getCopyPath(imageManifest), earlierCopy);
        Files.deleteIfExists(crashImage.resolve("manifest-checksum"));
        TestFiles.flipBit(imageManifest, copiedBytes + 20, 0);

        assertImageHasChildren(1);
    }

    @Test
    void copyNamesNoDeletedTableAfterACompactionThatFinishesDuringTheShutdown() throws Exception {
        store.writeChanges(store.createPuts(IntStream.range(0, 200)));
        store.flushStore();
        RocksDatabase database = store.getStore().getDatabase();
        List<Path> inputs =
                store.listTables(false).stream().map(TableFile::path).toList();

        // The process is killed before any other thread updates the copy.
        synchronized (database.getCopies()) {
            var _ = PausedCompaction.runWhilePaused(
                    store,
                    () -> {
                        database.rocks().compactRange(database.documents());
                        return true;
                    },
                    database::cancelBackgroundWork);
            database.getHandles().stopBackgroundWork();
            assertThat(store.listTables(false)).extracting(TableFile::path).doesNotContainAnyElementsOf(inputs);
            Files.delete(createCrashImage());
        }

        assertImageHasChildren(200);
        store.close();
        assertThat(inputs).noneMatch(Files::exists);
    }

    private void flushChild(int child) {
        store.writeChanges(store.createPuts(IntStream.of(child)));
        store.flushStore();
    }

    /** Returns the manifest of the image. */
    private Path createCrashImage() throws IOException {
        synchronized (store.getStore().getDatabase().getCopies()) {
            try (Stream<Path> files = Files.walk(directory)) {
                for (Path file : files.skip(1).toList()) {
                    Files.copy(file, crashImage.resolve(directory.relativize(file)));
                }
            }
        }
        return crashImage.resolve(manifest.getFileName());
    }

    private void assertImageHasChildren(int childCount) {
        try (ModelledStore restarted = new ModelledStore(crashImage)) {
            assertThat(restarted.listPositionsIgnoringMarks(0))
                    .isEqualTo(IntStream.range(0, childCount)
                            .mapToObj(child -> ModelledStore.encodeChild(0, child))
                            .toList());
        }
    }

    private static Path getCopyPath(Path original) {
        return new FileCopies(original.getParent()).getCopy(original).copy();
    }
}
