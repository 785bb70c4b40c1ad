package io.arcstore.storage.documents;

import static io.arcstore.storage.documents.ModelledStore.encodeChild;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.arcstore.model.CompressionDictionary;
import io.arcstore.model.EncodedDocument;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.Usage;
import io.arcstore.model.testing.ExpectedFailure;
import io.arcstore.storage.TestEventLoop;
import io.arcstore.storage.api.DocumentCursor;
import io.arcstore.storage.api.DocumentImport;
import io.arcstore.storage.api.StoreContract;
import io.arcstore.storage.api.StoreOperation;
import io.arcstore.storage.api.StoreOperation.AddDictionary;
import io.arcstore.storage.api.StoreOperation.DeleteDocument;
import io.arcstore.storage.api.StoreOperation.PutDocument;
import io.arcstore.storage.api.StoreSnapshot;
import io.arcstore.storage.api.StoreView;
import io.arcstore.storage.common.CallbackDispatcher;
import io.arcstore.storage.encoding.StoredUsage;
import io.arcstore.storage.space.DataDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

class CompressedValuesTest extends StoreContract<RocksDocumentStore> {
    private static final long ARC_ID = 1;
    private static final int ROOT_COUNT = 1000;
    private static final int CHILD_COUNT = 8;
    private static final String SECRET = "Zq8Xv3JwK9pYb6Hn2RtU7mGc4LfD";
    private static final String SHARED_TEXT = "Returns are accepted within thirty days of the delivery";

    private final TestEventLoop loop = new TestEventLoop();
    private final TreeMap<Position, StoredDocument> expected = new TreeMap<>();
    private final Random random = new Random(1);
    private RocksDocumentStore store;
    private DataDisk disk;
    private long lastVersion;
    private Duration erasureDeadline = Duration.ofDays(2);

    @TempDir
    Path directory;

    @BeforeEach
    void openTrackedStore() {
        restartStore();
        writeBatch(List.of(new StoreOperation.TrackUsage(ARC_ID, 0, Interval.ALL, Usage.ZERO)));
    }

    @AfterEach
    void closeStore() {
        if (store != null) {
            disk.close();
            store.close();
        }
    }

    @Override
    protected RocksDocumentStore restartStore() {
        closeStore();
        try {
            disk = DataDisk.open(directory);
            store = RocksDocumentStore.open(
                    directory,
                    disk,
                    true,
                    16 << 20,
                    erasureDeadline,
                    new CallbackDispatcher(loop, loop::recordFatalError));
            return store;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    @Override
    protected void runUntil(BooleanSupplier condition) {
        loop.runUntil(condition);
    }

    @Test
    void migrationCompressesEveryValueAcrossARestartAndUndoesNoWrite() {
        writeAllRoots("order");
        assertThat(listEncoded()).allMatch(document -> document.dictionaryId() == EncodedDocument.PLAIN);
        CompressionDictionary dictionary = trainDictionary().orElseThrow();
        writeBatch(List.of(new AddDictionary(dictionary)));
        awaitCallback(store::flush);
        restartStore();

        do {
            Position deleted = encodeChild(random.nextInt(ROOT_COUNT), 0);
            expected.remove(deleted);
            writeBatch(
                    List.of(new DeleteDocument(ARC_ID, 0, deleted), createPut(random.nextInt(ROOT_COUNT), 1, "order")));
        } while (!store.isMigrationComplete());

        assertThat(listEncoded()).allMatch(document -> document.dictionaryId() == dictionary.id());
        assertDocumentsAndUsage();
    }

    @Test
    void dictionaryHoldsOnlyTextThatFiveRootsShare() {
        writeAllRoots("order");

        String content = new String(trainDictionary().orElseThrow().content(), ISO_8859_1);

        assertThat(content).contains(SHARED_TEXT).doesNotContain("private");
    }

    @Test
    void newShapeOfDocumentsGetsANewDictionaryAndOldValuesStayReadable() {
        writeAllRoots("order");
        CompressionDictionary first = trainDictionary().orElseThrow();
        writeBatch(List.of(new AddDictionary(first)));
        runUntil(store::isMigrationComplete);
        assertThat(trainDictionary()).isEmpty();

        for (int root = 0; root < ROOT_COUNT; root++) {
            writeBatch(List.of(
                    createPut(root, CHILD_COUNT, "The Quick Brown Fox Jumps Over 12 Lazy Dogs, Twice A Week; Why?")));
        }
        CompressionDictionary second = trainDictionary().orElseThrow();
        writeBatch(List.of(new AddDictionary(second)));
        writeBatch(List.of(createPut(0, 0, "order")));
        awaitCallback(store::flush);
        restartStore();
        writeBatch(List.of(createPut(0, 1, "order")));

        assertThat(listEncoded())
                .filteredOn(document -> document.dictionaryId() == second.id())
                .hasSize(2);
        assertDocumentsAndUsage();
    }

    @Test
    void importCompressesItsDocumentsAsAWriteDoes() {
        writeAllRoots("order");
        CompressionDictionary dictionary = trainDictionary().orElseThrow();
        writeBatch(List.of(new AddDictionary(dictionary)));
        runUntil(store::isMigrationComplete);
        List<EncodedDocument> sent = listEncoded();
        directory = directory.resolve("receiver");
        assertThat(directory.toFile().mkdir()).isTrue();
        openTrackedStore();

        writeBatch(List.of(new AddDictionary(dictionary)));
        DocumentImport documentImport = store.startImport(ARC_ID, 0);
        awaitCallback(callback -> documentImport.append(List.copyOf(expected.values()), true, callback));
        documentImport.commit();
        awaitCallback(store::flush);

        assertThat(listEncoded()).usingRecursiveFieldByFieldElementComparator().isEqualTo(sent);
        assertDocumentsAndUsage();
    }

    @Test
    void overwrittenCompressedValuesCountAsGarbage() throws RocksDBException {
        writeAllRoots("order");
        writeBatch(List.of(new AddDictionary(trainDictionary().orElseThrow())));
        runUntil(store::isMigrationComplete);
        awaitCallback(store::flush);
        writeBatch(List.of());
        RocksDatabase database = store.getDatabase();
        database.rocks().compactRange();
        TableStatistics compacted = TableStatistics.measureTables(database.rocks());
        var doubled = new TableStatistics(2 * compacted.fileBytes(), 2 * compacted.rawBytes(), 0);

        UsageTable usage = new UsageTable(database);
        usage.publishChanges((_, _) -> {});

        long garbageBytes = doubled.estimateGarbageBytes(usage.sumPublished(), 0);

        assertThat(garbageBytes).isCloseTo(compacted.fileBytes(), withinPercentage(1));
    }

    @Test
    void largeIncompressibleAndEmptyDocumentsStayPlain() {
        writeAllRoots("order");
        writeBatch(List.of(new AddDictionary(trainDictionary().orElseThrow())));
        runUntil(store::isMigrationComplete);
        byte[] noise = new byte[StoredUsage.MIN_LARGE_BYTES - 1];
        random.nextBytes(noise);

        writeBatch(List.of(
                createPut(encodeChild(0, 0), noise),
                createPut(encodeChild(0, 1), new byte[StoredUsage.MIN_LARGE_BYTES]),
                createPut(encodeChild(0, 2), new byte[0]),
                createPut(encodeChild(0, 3), new byte[StoredUsage.MIN_LARGE_BYTES - 1])));

        assertThat(listEncoded())
                .filteredOn(document -> document.dictionaryId() == EncodedDocument.PLAIN)
                .hasSize(3);
        assertDocumentsAndUsage();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, ROOT_COUNT})
    void deletedSharedTextLeavesEveryFileAndTheOtherDocumentsStay(int remainingRootCount) {
        writeAndDeleteSharedSecret(remainingRootCount);
        erasureDeadline = Duration.ofSeconds(1);
        restartStore();

        runUntil(() -> !isSecretStored());

        assertDocumentsAndUsage();
        restartStore();
        assertDocumentsAndUsage();
        assertThat(listEncoded())
                .allMatch(document -> (document.dictionaryId() == EncodedDocument.PLAIN) == (remainingRootCount == 1));
    }

    @Test
    void fewLargeRootsStayCompressedAfterAnErasure() {
        writeAndDeleteSharedSecret(0);
        for (int root = 0; root < 20; root++) {
            List<StoreOperation> batch = new ArrayList<>();
            for (int child = 0; child < 500; child++) {
                batch.add(createPut(root, child, "order"));
            }
            writeBatch(batch);
        }
        awaitCallback(store::flush);
        erasureDeadline = Duration.ofSeconds(1);
        restartStore();

        runUntil(() -> !isSecretStored());

        assertThat(listEncoded().stream()
                        .filter(document -> document.dictionaryId() == EncodedDocument.PLAIN)
                        .count())
                .isZero();
    }

    @Test
    void dictionaryWithoutATrainingTimeIsErasedAtOnce() throws RocksDBException {
        CompressionDictionary dictionary = writeAndDeleteSharedSecret(ROOT_COUNT);
        try (WriteBatch batch = new WriteBatch()) {
            batch.delete(store.getDatabase().metadata(), DictionaryTable.encodeTimeKey(dictionary.id()));
            store.getDatabase().writeBatch(batch);
        }
        awaitCallback(store::flush);
        restartStore();

        runUntil(() -> !isSecretStored());

        assertDocumentsAndUsage();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void snapshotAndImportKeepTheirDictionaryUntilTheyEnd(boolean isImport) {
        erasureDeadline = Duration.ofSeconds(1);
        openTrackedStore();
        writeAllRoots(SECRET);
        writeBatch(List.of(new AddDictionary(trainDictionary().orElseThrow())));
        runUntil(store::isMigrationComplete);
        Runnable completion = isImport ? startImport() : startSnapshotRead();
        writeAllRoots("order");
        // The deadline has to pass for the test to show that the erasure waits.
        long endNanos = System.nanoTime() + 4 * erasureDeadline.toNanos();
        runUntil(() -> System.nanoTime() - endNanos > 0);

        completion.run();
        runUntil(() -> !isSecretStored());

        assertDocumentsAndUsage();
    }

    /** A training on unchanged documents yields the same dictionary again. */
    @Test
    void dictionaryThatIsAddedAgainDuringItsErasureStaysReadable() {
        erasureDeadline = Duration.ofSeconds(1);
        openTrackedStore();
        writeAllRoots("order");
        CompressionDictionary dictionary = trainDictionary().orElseThrow();
        StoreSnapshot snapshot = store.openSnapshot();
        writeBatch(List.of(new AddDictionary(dictionary), new StoreOperation.DeleteInterval(ARC_ID, 0, Interval.ALL)));
        expected.clear();
        writeRoots(1, "order");
        runUntil(() -> listEncoded().stream().allMatch(document -> document.dictionaryId() == EncodedDocument.PLAIN));

        writeBatch(List.of(new AddDictionary(dictionary)));
        writeRoots(1, "order");
        snapshot.close();
        runUntil(() -> store.listDictionaries().isEmpty());

        assertDocumentsAndUsage();
    }

    @Test
    void unfinishedImportIsRefusedInsteadOfDelayingTheErasure() {
        erasureDeadline = Duration.ofSeconds(1);
        openTrackedStore();
        DocumentImport slowImport = store.startImport(ARC_ID, 0);
        writeAllRoots(SECRET);
        writeBatch(List.of(new AddDictionary(trainDictionary().orElseThrow())));
        awaitCallback(store::flush);
        writeAllRoots("order");

        runUntil(() -> !isSecretStored());

        awaitCallback(callback -> slowImport.append(List.of(), true, callback));
        assertThat(slowImport.isOutOfSpace()).isTrue();
        assertDocumentsAndUsage();
    }

    @Test
    void dictionaryIsErasedOnAFullDisk() throws Exception {
        closeStore();
        store = null;
        try (var _ = TmpfsMount.mount(directory, 64)) {
            try {
                openTrackedStore();
                writeAndDeleteSharedSecret(ROOT_COUNT);
                closeStore();
                Files.delete(directory.resolve("ballast"));
                // The reserve is above 20 MiB.
                Files.write(
                        directory.resolve("filler"),
                        new byte[(int) directory.toFile().getUsableSpace() - (19 << 20)]);
                erasureDeadline = Duration.ofSeconds(1);
                restartStore();
                assertThat(disk.getSpace().isFull()).isTrue();

                runUntil(() -> !isSecretStored());

                assertDocumentsAndUsage();
            } finally {
                closeStore();
            }
        }
    }

    /** No fix exists; see journal/dictionary-erasure.md. */
    @Test
    @ExpectedFailure("whether the deleted text is stored beside unrepaired damage")
    void dictionaryIsErasedDespiteUnrepairedDamage() {
        writeAndDeleteSharedSecret(ROOT_COUNT);
        writeBatch(List.of(new StoreOperation.MarkDamaged(0, Interval.ofDocument(expected.firstKey()))));
        awaitCallback(store::flush);
        erasureDeadline = Duration.ofSeconds(1);
        restartStore();

        long endNanos = System.nanoTime() + 5 * erasureDeadline.toNanos();
        runUntil(() -> System.nanoTime() - endNanos > 0);

        assertThat(isSecretStored())
                .as("whether the deleted text is stored beside unrepaired damage")
                .isFalse();
    }

    private Runnable startImport() {
        DocumentImport documentImport = store.startImport(ARC_ID, 0);
        awaitCallback(callback ->
                documentImport.append(List.of(createPut(ROOT_COUNT, 0, "order").document()), true, callback));
        return () -> {
            documentImport.commit();
            writeBatch(List.of());
        };
    }

    private Runnable startSnapshotRead() {
        StoredDocument captured = expected.firstEntry().getValue();
        StoreSnapshot snapshot = store.openSnapshot();
        return () -> {
            StoredDocument found =
                    awaitResult(callback -> snapshot.read(view -> view.findDocument(0, captured.position()), callback));
            snapshot.close();
            assertThat(found.json()).isEqualTo(captured.json());
        };
    }

    private CompressionDictionary writeAndDeleteSharedSecret(int remainingRootCount) {
        writeAllRoots(SECRET);
        CompressionDictionary dictionary = trainDictionary().orElseThrow();
        writeBatch(List.of(new AddDictionary(dictionary), new StoreOperation.DeleteInterval(ARC_ID, 0, Interval.ALL)));
        expected.clear();
        writeRoots(remainingRootCount, "order");
        awaitCallback(store::flush);
        assertThat(new String(dictionary.content(), ISO_8859_1)).contains(SECRET);
        assertThat(isSecretStored()).isTrue();
        return dictionary;
    }

    private boolean isSecretStored() {
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path file : paths.filter(path -> !Files.isDirectory(path) && !path.endsWith("ballast"))
                    .toList()) {
                if (Files.readString(file, ISO_8859_1).contains(SECRET)) {
                    return true;
                }
            }
            return false;
        } catch (IOException | UncheckedIOException _) {
            // A compaction has replaced the file by one that was not listed.
            return true;
        }
    }

    private void assertDocumentsAndUsage() {
        assertThat(scanAll(cursor -> describeDocument(cursor.getDocument())))
                .isEqualTo(expected.values().stream()
                        .map(CompressedValuesTest::describeDocument)
                        .toList());
        Position position = expected.firstKey();
        for (boolean isPrefetched : List.of(false, true)) {
            StoredDocument found = readResult(view -> {
                if (isPrefetched) {
                    view.prefetchInterval(0, Interval.ofDocument(position));
                }
                return view.findDocument(0, position);
            });
            assertThat(found.json()).isEqualTo(expected.get(position).json());
        }
        runUntil(() -> store.isUsageExact(ARC_ID));
        assertThat(store.getUsage(ARC_ID))
                .isEqualTo(new Usage(
                        expected.size(),
                        expected.values().stream()
                                .mapToLong(StoredDocument::getByteCount)
                                .sum()));
    }

    private static String describeDocument(StoredDocument document) {
        return document.position() + " " + document.version() + " " + new String(document.json(), ISO_8859_1);
    }

    private List<EncodedDocument> listEncoded() {
        return scanAll(DocumentCursor::getEncodedDocument);
    }

    private <T> List<T> scanAll(Function<DocumentCursor, T> getter) {
        return readResult(view -> {
            List<T> results = new ArrayList<>();
            for (DocumentCursor cursor = view.openCursor(0, Interval.ALL, false); cursor.advance() != null; ) {
                results.add(getter.apply(cursor));
            }
            return results;
        });
    }

    private <T> T readResult(Function<StoreView, T> task) {
        return awaitResult(callback -> store.read(task, callback));
    }

    private Optional<CompressionDictionary> trainDictionary() {
        return awaitResult(store::trainDictionary);
    }

    private void writeAllRoots(String kind) {
        writeRoots(ROOT_COUNT, kind);
    }

    private void writeRoots(int rootCount, String kind) {
        for (int root = 0; root < rootCount; root++) {
            List<StoreOperation> batch = new ArrayList<>();
            for (int child = 0; child < CHILD_COUNT; child++) {
                batch.add(createPut(root, child, kind));
            }
            writeBatch(batch);
        }
    }

    /** Four roots share each address, which is one too few, although 32 documents have it. */
    private PutDocument createPut(int root, int child, String kind) {
        String json = "{\"kind\":\"%s\",\"email\":\"private%d@example.com\",\"terms\":\"%s\",\"total\":%d}"
                .formatted(kind, root / 4, SHARED_TEXT, random.nextInt(1_000_000));
        return createPut(encodeChild(root, child), json.getBytes(UTF_8));
    }

    /** The versions have every length of their encoding. */
    private PutDocument createPut(Position position, byte[] json) {
        StoredDocument document = new StoredDocument(position, Long.MAX_VALUE >>> (++lastVersion % Long.SIZE), json);
        expected.put(position, document);
        return new PutDocument(ARC_ID, 0, document);
    }

    private void writeBatch(List<StoreOperation> batch) {
        awaitCallback(callback -> store.write(batch, callback));
    }
}
