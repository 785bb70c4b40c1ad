package io.arcstore.storage.documents;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.arcstore.model.Interval;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.Usage;
import io.arcstore.storage.TestEventLoop;
import io.arcstore.storage.TestFiles;
import io.arcstore.storage.api.DocumentImport;
import io.arcstore.storage.api.DocumentStore;
import io.arcstore.storage.api.DocumentStoreContract;
import io.arcstore.storage.api.StoreOperation;
import io.arcstore.storage.api.StoreOperation.DeleteDocument;
import io.arcstore.storage.api.StoreOperation.DeleteInterval;
import io.arcstore.storage.api.StoreOperation.PutDocument;
import io.arcstore.storage.api.StoreOperation.PutMetadata;
import io.arcstore.storage.api.StoreOperation.TrackUsage;
import io.arcstore.storage.api.StoreSnapshot;
import io.arcstore.storage.encoding.RecordCodec;
import io.arcstore.storage.encoding.StoredUsage;
import io.arcstore.storage.space.DataDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.PerfContext;
import org.rocksdb.PerfLevel;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class RocksDocumentStoreTest extends DocumentStoreContract {
    @TempDir
    Path directory;

    private final TestEventLoop loop = new TestEventLoop();
    private DataDisk disk;
    private RocksDocumentStore openStore;

    @Override
    protected DocumentStore restartStore() {
        closeStore();
        try {
            disk = DataDisk.open(directory);
            openStore = RocksDocumentStore.open(directory, disk, true, 32 << 20, loop, loop::recordFatalError);
            return openStore;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    @Override
    protected void runUntil(BooleanSupplier condition) {
        loop.runUntil(condition);
    }

    @AfterEach
    void closeStore() {
        if (openStore != null) {
            disk.close();
            openStore.close();
        }
    }

    @Test
    void automaticFlushesKeepDocumentsMetadataAndUsageAtTheSameBatch() {
        writeBatch(List.of(new TrackUsage(ARC_ID, 0, Interval.ALL, Usage.ZERO)));
        for (int index = 0; index < 30; index++) {
            List<StoreOperation> batch = createIncompressiblePuts(index, 1000);
            batch.add(new PutMetadata(new byte[] {(byte) index}, new byte[0]));
            writeBatch(batch);
        }
        reopenStore();
        int batchCount = loadMetadata().size();
        assertThat(batchCount).isBetween(1, 29);
        assertThat(scanVersions(store, 0, Interval.ALL, false)).hasSize(1000 * batchCount);
        assertThat(awaitExactUsage(ARC_ID).documentCount()).isEqualTo(1000L * batchCount);
    }

    @Test
    void flushOfMetadataIsDurableWhileAFlushOfDocumentsRuns() throws RocksDBException {
        byte[] value = new byte[1 << 20];
        new Random(1).nextBytes(value);
        for (int index = 0; index < 12; index++) {
            // The memtable ids of the two column families then differ.
            writeBatch(List.of(new PutMetadata(new byte[] {0}, new byte[0])));
            awaitCallback(store::flush);
            writeBatch(createIncompressiblePuts(0, 2000));
            openStore.getDatabase().flushMemtables(false);
            store.write(List.of(new PutMetadata(new byte[] {0}, value)), () -> {});
            awaitCallback(store::flush);

            reopenStore();

            assertThat(loadMetadata().getFirst().length()).as("round %d", index).isGreaterThan(value.length);
        }
    }

    @Test
    void usageIsTheEstimatePlusChangesUntilMeasuredAndARestartResumesTheMeasurement() {
        writeBatch(createPuts(0, 0, 100));
        CompletableFuture<Void> bulkReaderRelease = new CompletableFuture<>();
        StoreSnapshot snapshot = store.openSnapshot();
        snapshot.read(_ -> bulkReaderRelease.join(), _ -> {});
        try {
            writeBatch(List.of(new TrackUsage(ARC_ID, 0, Interval.ALL, new Usage(5, 5)), createPut(0, 100, 1)));
            awaitCallback(store::flush);
            assertThat(store.isUsageExact(ARC_ID)).isFalse();
            assertThat(store.getUsage(ARC_ID).documentCount()).isEqualTo(6);
            assertThat(scanVersions(store, 0, Interval.ALL, false)).hasSize(101);
        } finally {
            bulkReaderRelease.complete(null);
        }
        reopenStore();
        assertThat(awaitExactUsage(ARC_ID).documentCount()).isEqualTo(101);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void preparedImportIsDroppedIfARollbackHasDeletedItsFile(boolean isEmpty) throws IOException {
        Path file = prepareImportAndCrash(
                isEmpty ? List.of() : List.of(createPut(1, 1, 5001).document()));
        Files.delete(file);

        reopenStore();

        assertThat(loadMetadata()).containsExactly("02=");
        assertThat(scanVersions(store, 0, Interval.ALL, false)).isEmpty();
        assertThat(PreparedImport.loadAll(openStore.getDatabase())).isEmpty();
    }

    @Test
    void preparedImportWhoseFileIsTruncatedIsMarkedAsDamaged() throws IOException {
        Path file = prepareImportAndCrash(List.of(createPut(1, 1, 5001).document()));
        Files.write(file, new byte[0]);

        reopenStore();

        assertThat(loadMetadata()).containsExactly("01=02");
        Interval damaged = readResult(store, view -> view.findDamagedInterval(0, Interval.ALL));
        assertThat(damaged).isEqualTo(Interval.ofDocument(encodeChild(1, 1)));
    }

    @Test
    void importFileIsDeletedOnceItsCommitIsDurable() {
        DocumentImport imported = startReplacement(List.of(createPut(1, 1, 5001).document()));
        writeBatch(createPreparation(imported));
        awaitCallback(store::flush);
        imported.commit();
        writeBatch(List.of());
        assertThat(TestFiles.listFiles(directory, ".import")).hasSize(1);

        awaitCallback(store::flush);

        assertThat(TestFiles.listFiles(directory, ".import")).isEmpty();
    }

    private Path prepareImportAndCrash(List<StoredDocument> documents) {
        writeBatch(createPreparation(startReplacement(documents)));
        awaitCallback(store::flush);
        closeStore();
        return TestFiles.listFiles(directory, ".import").getFirst();
    }

    @Test
    void largeDeletedIntervalReleasesItsDiskSpace() {
        writeTwentyRoots();

        writeBatch(List.of(new DeleteInterval(ARC_ID, 0, Interval.ALL)));

        runUntil(() -> sumTableBytes() < 100_000);
    }

    @Test
    void smallDeletedRootsReleaseTheirDiskSpaceWithoutLaterWrites() {
        writeTwentyRoots();
        reopenStore();

        for (int root = 0; root < 19; root++) {
            writeBatch(List.of(new DeleteInterval(ARC_ID, 0, Interval.ofSubtree(encodeRoot(root)))));
        }

        runUntil(() -> sumTableBytes() < 2_500_000);
        assertThat(scanVersions(store, 0, Interval.ALL, false)).hasSize(1000);
    }

    @Test
    void diskSpaceThatASnapshotHeldIsReleasedWithIt() {
        writeTwentyRoots();
        List<Path> initialFiles = TestFiles.listFiles(directory, ".sst");
        StoreSnapshot snapshot = store.openSnapshot();
        writeBatch(List.of(new DeleteInterval(ARC_ID, 0, Interval.ALL)));
        runUntil(() -> initialFiles.stream().allMatch(file -> file.toFile().length() < 100_000));
        assertThat(scanVersions(snapshot, 0, Interval.ALL, false)).hasSize(20_000);

        snapshot.close();

        runUntil(() -> sumTableBytes() < 100_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void scanSeeksPastAdjacentDeletionsAtOnceAndFindsALaterPutAmongThem(boolean isDescending) {
        writeAndDeleteInnerChildren(50_000, isDescending);

        assertThat(countSkippedTombstones(isDescending)).isLessThan(EmptyIntervalTracker.DELETIONS_PER_PROBE);

        writeBatch(List.of(createPut(0, 777, 777)));
        assertThat(scanVersions(store, 0, Interval.ofSubtree(encodeRoot(0)), isDescending))
                .containsExactlyInAnyOrder(0L, 777L, 50_001L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tombstonesThatAScanMeetsAreCompacted(boolean isDescending) {
        writeAndDeleteInnerChildren(1000, isDescending);
        writeBatch(List.of(createPut(0, 500, 500)));

        assertThat(countSkippedTombstones(isDescending)).isGreaterThan(RocksCursor.MAX_UNREPORTED_TOMBSTONES);
        runUntil(() -> countSkippedTombstones(isDescending) == 0);
    }

    @Test
    void scanFindsADocumentImportedAmongAdjacentDeletions() {
        writeAndDeleteInnerChildren(1000, false);
        DocumentImport documentImport = store.startImport(ARC_ID, 0);
        awaitCallback(
                callback -> documentImport.append(List.of(createPut(0, 500, 500).document()), true, callback));

        documentImport.commit();
        writeBatch(List.of());

        assertThat(scanVersions(store, 0, Interval.ofSubtree(encodeRoot(0)), false))
                .containsExactly(0L, 500L, 1001L);
    }

    @Test
    void scanFindsAPutIntoAnEmptyIntervalThatARangeDeletionHasEvicted() {
        int lastRoot = EmptyIntervalTracker.MAX_TRACKED_ROOTS;
        for (int root = 0; root <= lastRoot; root++) {
            int childCount = root < lastRoot
                    ? EmptyIntervalTracker.DELETIONS_PER_PROBE
                    : BatchTranslator.MAX_POINT_DELETES_PER_INTERVAL + 1;
            writeBatch(createPuts(root, 0, childCount));
            writeBatch(List.of(new DeleteInterval(ARC_ID, 0, Interval.ofSubtree(encodeRoot(root)))));
        }

        writeBatch(List.of(createPut(0, 7, 777)));

        assertThat(scanVersions(store, 0, Interval.ofSubtree(encodeRoot(0)), false))
                .containsExactly(777L);
    }

    /** Leaves the children 0 and {@code deletedCount + 1}. */
    private void writeAndDeleteInnerChildren(int deletedCount, boolean isDescending) {
        writeBatch(List.of(new TrackUsage(ARC_ID, 0, Interval.ALL, Usage.ZERO)));
        writeBatch(createPuts(0, 0, deletedCount + 2));
        for (int firstIndex = 0; firstIndex < deletedCount; firstIndex += 500) {
            writeBatch(IntStream.range(firstIndex, firstIndex + 500)
                    .map(index -> isDescending ? deletedCount - index : 1 + index)
                    .<StoreOperation>mapToObj(child -> new DeleteDocument(ARC_ID, 0, encodeChild(0, child)))
                    .toList());
        }
    }

    @Test
    void usageOfManySmallDocumentsIsSampledWithoutDrift() {
        writeSampledArc();
        Usage sampled = store.getUsage(ARC_ID);
        assertThat(sampled.documentCount()).isNotEqualTo(100_000).isCloseTo(100_000, withinPercentage(4));

        for (int root = 0; root < 100; root++) {
            writeBatch(createPuts(root, 0, 1000));
        }
        awaitCallback(store::flush);
        reopenStore();

        assertThat(store.isUsageExact(ARC_ID)).isTrue();
        assertThat(store.getUsage(ARC_ID)).isEqualTo(sampled);
    }

    @Test
    void sampledUsageBecomesExactWhenTheArcShrinks() {
        writeSampledArc();

        for (int root = 1; root < 100; root++) {
            writeBatch(List.of(new DeleteInterval(ARC_ID, 0, Interval.ofSubtree(encodeRoot(root)))));
        }

        assertThat(awaitExactUsage(ARC_ID).documentCount()).isEqualTo(1000);
    }

    @Test
    void sampledUsageBecomesExactWithALargeDocument() {
        writeSampledArc();
        byte[] json = new byte[StoredUsage.MIN_LARGE_BYTES];

        writeBatch(List.of(new PutDocument(ARC_ID, 0, new StoredDocument(encodeRoot(100), 1, json))));
        assertThat(awaitExactUsage(ARC_ID).documentCount()).isEqualTo(100_001);
        writeBatch(createPuts(100, 0, 999));

        assertThat(store.getUsage(ARC_ID).documentCount()).isEqualTo(101_000);
    }

    @Test
    void prefetchAfterARestartCachesTheFilterAndTheIndex() throws RocksDBException {
        restartWithAllDocumentsInTheLastLevel();

        long secondReadBytes = readResult(store, view -> {
            view.prefetchInterval(0, Interval.ofDocument(encodeChild(0, 0)));
            return measureBlockReads(() -> view.prefetchInterval(0, Interval.ofDocument(encodeChild(0, 0))));
        });

        assertThat(secondReadBytes).isZero();
    }

    @Test
    void sizeLookupAfterARestartCachesTheFilterAndTheIndex() throws RocksDBException {
        restartWithAllDocumentsInTheLastLevel();
        List<byte[]> keys = List.of(RecordCodec.encodeKey(0, encodeChild(0, 0)));

        try (SizeReader reader = new SizeReader(openStore.getDatabase())) {
            assertThat(measureBlockReads(() -> reader.readUsages(keys))).isPositive();
            assertThat(measureBlockReads(() -> reader.readUsages(keys))).isZero();
        }
    }

    private void restartWithAllDocumentsInTheLastLevel() throws RocksDBException {
        writeBatch(createPuts(0, 0, 10_000));
        awaitCallback(store::flush);
        openStore.getDatabase().rocks().compactRange();
        reopenStore();
    }

    /** Returns the bytes of the blocks that {@code task} reads from files on this thread. */
    private long measureBlockReads(Runnable task) {
        RocksDB rocks = openStore.getDatabase().rocks();
        rocks.setPerfLevel(PerfLevel.ENABLE_COUNT);
        PerfContext counters = rocks.getPerfContext();
        counters.reset();
        task.run();
        return counters.getBlockReadByte();
    }

    private void writeSampledArc() {
        writeBatch(List.of(new TrackUsage(ARC_ID, 0, Interval.ALL, Usage.ZERO)));
        var _ = awaitExactUsage(ARC_ID);
        for (int root = 0; root < 100; root++) {
            writeBatch(createPuts(root, 0, 1000));
        }
    }

    private void writeTwentyRoots() {
        writeBatch(List.of(new TrackUsage(ARC_ID, 0, Interval.ALL, Usage.ZERO)));
        for (int root = 0; root < 20; root++) {
            writeBatch(createIncompressiblePuts(root, 1000));
        }
        assertThat(awaitExactUsage(ARC_ID).documentCount()).isEqualTo(20_000);
        awaitCallback(store::flush);
        runUntil(() -> sumTableBytes() > 20_000_000);
    }

    private long countSkippedTombstones(boolean isDescending) {
        RocksDB rocks = openStore.getDatabase().rocks();
        return readResult(store, view -> {
            rocks.setPerfLevel(PerfLevel.ENABLE_COUNT);
            PerfContext counters = rocks.getPerfContext();
            counters.reset();
            var cursor = view.openCursor(0, Interval.ofSubtree(encodeRoot(0)), isDescending);
            assertThat(cursor.advance()).isNotNull();
            assertThat(cursor.advance()).isNotNull();
            return counters.getInternalDeleteSkippedCount();
        });
    }

    private long sumTableBytes() {
        return TestFiles.sumFileBytes(directory, ".sst");
    }

    private static List<StoreOperation> createIncompressiblePuts(int root, int count) {
        Random random = new Random(root);
        List<StoreOperation> batch = new ArrayList<>();
        for (int child = 0; child < count; child++) {
            byte[] json = new byte[1000];
            random.nextBytes(json);
            batch.add(new PutDocument(ARC_ID, 0, new StoredDocument(encodeChild(root, child), child, json)));
        }
        return batch;
    }
}
