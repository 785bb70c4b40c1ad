package io.arcstore.storage.documents;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.arcstore.model.Interval;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.testing.ExpectedFailure;
import io.arcstore.storage.api.DocumentImport;
import io.arcstore.storage.api.StoreOperation;
import io.arcstore.storage.common.DurableFiles;
import io.arcstore.storage.encoding.RecordCodec;
import io.arcstore.storage.integrity.TableFile;
import io.arcstore.storage.space.BallastFile;
import io.arcstore.storage.space.DataDisk;
import io.arcstore.storage.space.StoreFootprint;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** No ballast is available, and the disk lacks the space for a flush, a compaction or a record in the manifest. */
class FullManifestTest {
    private static final int PAGE_BYTES = 4096;

    @TempDir
    private Path directory;

    @Test
    @Timeout(120)
    void repeatedFlushSucceedsOnceSpaceIsFree() throws Exception {
        try (var _ = TmpfsMount.mount(directory, 32);
                ModelledStore store = new ModelledStore(directory)) {
            RocksDatabase database = store.getStore().getDatabase();
            failManifestWrite(store, database);
            for (int attempt = 0; attempt < 3; attempt++) {
                assertThat(catchThrowable(() -> database.flushMemtables(true))).hasMessageContaining("No space");
            }
            Files.delete(directory.resolve("filler"));

            store.flushStore();

            assertThat(database.rocks().getAggregatedLongProperty("rocksdb.num-immutable-mem-table"))
                    .isZero();
        }
    }

    /** The memtable has documents between the imported ones, so their ingestion needs a flush. */
    @Test
    @Timeout(120)
    void importWhoseFlushHasFailedCompletesOnceSpaceIsFree() throws Exception {
        try (var _ = TmpfsMount.mount(directory, 32);
                ModelledStore store = new ModelledStore(directory)) {
            RocksDatabase database = store.getStore().getDatabase();
            database.suspendCompactions();
            List<StoredDocument> documents = store.createPuts(IntStream.of(0, 100)).stream()
                    .map(StoreOperation.PutDocument::document)
                    .toList();
            DocumentImport documentImport = store.prepareImport(0, documents);
            fillAllButPages(0);
            store.writeChanges(store.createPuts(IntStream.range(1, 40)));

            documentImport.commit();
            while (database.rocks().getAggregatedLongProperty("rocksdb.background-errors") == 0) {
                Thread.sleep(10);
            }
            Files.delete(directory.resolve("filler"));
            store.writeChanges(List.of());

            byte[] lastKey = RecordCodec.encodeKey(0, documents.getLast().position());
            assertThat(database.rocks().get(database.documents(), lastKey))
                    .as("the last imported document")
                    .isNotNull();
        }
    }

    @Test
    @Timeout(120)
    @ExpectedFailure("the free bytes after the deletes")
    void deletesFreeSpaceAfterAnotherProgramHasTakenTheBallast() throws Exception {
        // The background work of the store can free some space by chance, so one success proves nothing.
        for (int repetition = 0; repetition < 4; repetition++) {
            assertDeletesFreeSpace();
        }
    }

    private void assertDeletesFreeSpace() throws Exception {
        try (var _ = TmpfsMount.mount(directory, 32);
                ModelledStore store = new ModelledStore(directory)) {
            store.writeLastLevelTable(4000);
            Path filler = directory.resolve("filler");
            fillAllButPages(0);
            // An obsolete table keeps its link, since the store may not have deleted it yet.
            for (TableFile table : store.listTables(false)) {
                Files.delete(directory.resolve("links/" + Files.getAttribute(table.path(), "unix:ino")));
            }
            Path ballast = directory.resolve(BallastFile.NAME);
            do {
                Files.deleteIfExists(ballast);
                assertThatIOException()
                        .isThrownBy(() -> Files.write(filler, new byte[32 << 20], StandardOpenOption.APPEND));
            } while (ballast.toFile().length() > 0 || directory.toFile().getUsableSpace() > 0);

            store.writeChanges(List.of(new StoreOperation.DeleteInterval(
                    0, 0, new Interval(ModelledStore.encodeChild(0, 1), ModelledStore.encodeChild(0, 3999)))));
            for (int attempt = 0; attempt < 50 && directory.toFile().getUsableSpace() < 1 << 20; attempt++) {
                Thread.sleep(100);
            }

            assertThat(directory.toFile().getUsableSpace())
                    .as("the free bytes after the deletes")
                    .isGreaterThanOrEqualTo(1 << 20);
        }
    }

    /** Deletes free nothing without a compaction. */
    @Test
    @Timeout(120)
    void compactionGetsInodesFromTheBallast() throws Exception {
        try (var _ = TmpfsMount.mount(directory, 32);
                ModelledStore store = new ModelledStore(directory)) {
            store.writeLastLevelTable(100);
            assertThat(directory.resolve("ballast-inodes")).isNotEmptyDirectory();
            List<FileChannel> openFiles = takeFreeInodes();

            Throwable failure = forceCompaction(store);

            for (FileChannel file : openFiles) {
                file.close();
            }
            DurableFiles.deleteDirectory(directory.resolve("fillers"));
            assertThat(failure).as("the compaction without a free inode").isNull();
        }
    }

    /** Earlier restarts have left 24 inodes in the ballast, which are those for a start. */
    @Test
    @Timeout(120)
    void firstFlushOfAStartGetsTheLastInodesOfTheBallast() throws Exception {
        try (TmpfsMount mount = TmpfsMount.mount(directory, 32)) {
            mount.limitInodes(100);
            Files.createFile(directory.resolve("ballast"));
            Path inodeDirectory = Files.createDirectory(directory.resolve("ballast-inodes"));
            createEmptyFiles(inodeDirectory, 24);
            assertThatIOException().isThrownBy(() -> createEmptyFiles(directory, 100));
            try (DataDisk disk = DataDisk.open(directory)) {
                disk.setStorePoller(() -> StoreFootprint.EMPTY);
                disk.setStorePoller(null);

                disk.releaseForFlush();

                assertThat(catchThrowable(() -> Files.createFile(directory.resolve("table"))))
                        .as("the first flush of a start")
                        .isNull();
            }
        }
    }

    @Test
    @Timeout(120)
    void lateFlushKeepsTheInodesThatWereReleasedForIt() throws Exception {
        try (TmpfsMount mount = TmpfsMount.mount(directory, 32)) {
            mount.limitInodes(100);
            Files.createFile(directory.resolve("ballast"));
            createEmptyFiles(Files.createDirectory(directory.resolve("ballast-inodes")), 48);
            assertThatIOException().isThrownBy(() -> createEmptyFiles(directory, 100));
            try (DataDisk disk = DataDisk.open(directory)) {
                disk.setStorePoller(() -> StoreFootprint.EMPTY);

                disk.releaseForFlush();
                // A repeated flush can wait this long for a failed one, and the ballast is refilled once a second.
                Thread.sleep(1100);
                var _ = disk.applyBudget();

                assertThat(catchThrowable(() -> Files.createFile(directory.resolve("table"))))
                        .as("the repeated flush")
                        .isNull();
            }
        }
    }

    /** Another program has taken the inodes that an earlier process released for its compactions. */
    @Test
    @Timeout(120)
    void compactionGetsInodesThatTheStartHasReleased() throws Exception {
        try (TmpfsMount mount = TmpfsMount.mount(directory, 32)) {
            mount.limitInodes(100);
            Files.createFile(directory.resolve("ballast"));
            Path inodeDirectory = Files.createDirectory(directory.resolve("ballast-inodes"));
            Path tableDirectory = Files.createDirectory(directory.resolve("tables"));
            createEmptyFiles(inodeDirectory, 48);
            assertThatIOException().isThrownBy(() -> createEmptyFiles(directory, 100));
            try (DataDisk disk = DataDisk.open(directory)) {
                disk.setStorePoller(() -> StoreFootprint.EMPTY);
                disk.setStorePoller(null);

                disk.releaseForCompaction();

                assertThat(catchThrowable(() -> createEmptyFiles(tableDirectory, 16)))
                        .as("the output of the compaction")
                        .isNull();
                assertThat(DurableFiles.listFiles(inodeDirectory, "*")).hasSize(32);
            }
        }
    }

    /** The 16 inodes that a compaction then gets suffice for its tables, but not for their copies and sidecars. */
    @Test
    @Timeout(120)
    void compactionSucceedsWithOneInodePerTableAfterARestart() throws Exception {
        int documentCount = 2500;
        try (TmpfsMount mount = TmpfsMount.mount(directory, 64)) {
            try (ModelledStore store = new ModelledStore(directory)) {
                store.writeLastLevelTable(documentCount);
                assertThat(forceCompaction(store)).isNull();
                // A table of level 0 that overlaps all others makes them the input of one compaction.
                store.writeChanges(store.createPuts(IntStream.of(0, documentCount - 1)));
                store.getStore().getDatabase().flushMemtables(true);
            }
            mount.limitInodes(500);
            Path inodeDirectory = directory.resolve("ballast-inodes");
            DurableFiles.deleteDirectory(inodeDirectory);
            createEmptyFiles(Files.createDirectory(inodeDirectory), 48);
            assertThatIOException().isThrownBy(() -> createEmptyFiles(directory, 500));
            assertThat(DurableFiles.listFiles(directory, "*.sst")).hasSizeGreaterThan(8);

            try (ModelledStore store = new ModelledStore(directory)) {
                RocksDB rocks = store.getStore().getDatabase().rocks();
                // The repetition of a blocked flush aborts compactions, so one attempt does not suffice.
                Throwable lastFailure = null;
                for (int attempt = 0; attempt < 20 && countTopLevelTables(rocks) > 0; attempt++) {
                    lastFailure = forceCompaction(store);
                    Thread.sleep(100);
                }

                assertThat(countTopLevelTables(rocks))
                        .as("the tables of level 0 after the restart; the last compaction failed with %s", lastFailure)
                        .isZero();
            }
        }
    }

    private static int countTopLevelTables(RocksDB rocks) throws RocksDBException {
        return Integer.parseInt(rocks.getProperty("rocksdb.num-files-at-level0"));
    }

    /** Rewrites all tables of the documents, and returns the failure of the last of three attempts, or null. */
    private static Throwable forceCompaction(ModelledStore store) {
        RocksDatabase database = store.getStore().getDatabase();
        try (CompactRangeOptions options = new CompactRangeOptions()) {
            options.setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForce);
            Throwable failure;
            int attemptCount = 0;
            do {
                failure =
                        catchThrowable(() -> database.rocks().compactRange(database.documents(), null, null, options));
            } while (failure != null && ++attemptCount < 3);
            return failure;
        }
    }

    private static void createEmptyFiles(Path parentDirectory, int fileCount) throws IOException {
        for (int index = 0; index < fileCount; index++) {
            Files.createFile(parentDirectory.resolve("empty" + index));
        }
    }

    /** Returns the tables, copies and sidecars as open files, whose deletion frees no inode. */
    private List<FileChannel> takeFreeInodes() throws IOException {
        new TmpfsMount(directory).limitInodes(500);
        List<Path> files = new ArrayList<>(DurableFiles.listFiles(directory, "*.sst"));
        files.addAll(DurableFiles.listFiles(directory.resolve("copies"), "*"));
        List<FileChannel> openFiles = new ArrayList<>();
        for (Path file : files) {
            try {
                openFiles.add(FileChannel.open(file));
            } catch (NoSuchFileException _) {
                // The store has deleted it, so a filler takes its inode.
            }
        }
        Path fillerDirectory = Files.createDirectory(directory.resolve("fillers"));
        assertThatIOException().isThrownBy(() -> {
            while (true) {
                Files.createTempFile(fillerDirectory, "", "");
            }
        });
        return openFiles;
    }

    /** Flushes with one free page for the table of each column family, until the manifest needs a page too. */
    private void failManifestWrite(ModelledStore store, RocksDatabase database) throws IOException, RocksDBException {
        database.suspendCompactions();
        for (int child = 0; ; child++) {
            store.writeChanges(List.of(store.createPut(0, ModelledStore.encodeChild(0, child), 10)));
            fillAllButPages(2);
            Throwable failure = catchThrowable(() -> database.flushMemtables(true));
            if (failure != null && String.valueOf(failure.getMessage()).contains("MANIFEST")) {
                return;
            }
            Files.delete(directory.resolve("filler"));
        }
    }

    /** Afterwards the store cannot free more: it has no ballast, and a hard link keeps the pages of each table and copy. */
    private void fillAllButPages(int pageCount) throws IOException {
        Path ballast = directory.resolve(BallastFile.NAME);
        try (RandomAccessFile filler =
                new RandomAccessFile(directory.resolve("filler").toFile(), "rw")) {
            do {
                Files.deleteIfExists(ballast);
                assertThatIOException().isThrownBy(() -> {
                    while (true) {
                        filler.write(new byte[PAGE_BYTES]);
                    }
                });
            } while (linkNewFiles()
                    || ballast.toFile().length() > 0
                    || directory.toFile().getUsableSpace() > 0);
            filler.setLength(filler.length() - (long) pageCount * PAGE_BYTES);
        }
    }

    /** Links each table and copy that has no link yet, and returns whether there was any. */
    private boolean linkNewFiles() throws IOException {
        Path linkDirectory = Files.createDirectories(directory.resolve("links"));
        List<Path> files = new ArrayList<>(DurableFiles.listFiles(directory, "*.sst"));
        files.addAll(DurableFiles.listFiles(directory.resolve("copies"), "*"));
        boolean hasNewFile = false;
        for (Path file : files) {
            try {
                Files.createLink(linkDirectory.resolve(String.valueOf(Files.getAttribute(file, "unix:ino"))), file);
                hasNewFile = true;
            } catch (NoSuchFileException _) {
                hasNewFile = true;
            } catch (FileAlreadyExistsException _) {
                // An earlier call has linked it.
            }
        }
        return hasNewFile;
    }
}
