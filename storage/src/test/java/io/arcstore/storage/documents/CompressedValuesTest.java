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
import io.arcstore.storage.TestEventLoop;
import io.arcstore.storage.api.DocumentCursor;
import io.arcstore.storage.api.DocumentImport;
import io.arcstore.storage.api.StoreContract;
import io.arcstore.storage.api.StoreOperation;
import io.arcstore.storage.api.StoreOperation.AddDictionary;
import io.arcstore.storage.api.StoreOperation.DeleteDocument;
import io.arcstore.storage.api.StoreOperation.PutDocument;
import io.arcstore.storage.api.StoreView;
import io.arcstore.storage.encoding.StoredUsage;
import io.arcstore.storage.space.DataDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;

class CompressedValuesTest extends StoreContract<RocksDocumentStore> {
    private static final long ARC_ID = 1;
    private static final int ROOT_COUNT = 1000;
    private static final int CHILD_COUNT = 8;
    private static final String SHARED_TEXT = "Returns are accepted within thirty days of the delivery";

    private final TestEventLoop loop = new TestEventLoop();
    private final TreeMap<Position, StoredDocument> expected = new TreeMap<>();
    private final Random random = new Random(1);
    private RocksDocumentStore store;
    private DataDisk disk;
    private long lastVersion;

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
            store = RocksDocumentStore.open(directory, disk, true, 16 << 20, loop, loop::recordFatalError);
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
    void importKeepsTheBytesThatAnotherStoreHasCompressed() {
        writeAllRoots("order");
        CompressionDictionary dictionary = trainDictionary().orElseThrow();
        writeBatch(List.of(new AddDictionary(dictionary)));
        runUntil(store::isMigrationComplete);
        List<EncodedDocument> sent = listEncoded();
        directory = directory.resolve("receiver");
        assertThat(directory.toFile().mkdir()).isTrue();
        openTrackedStore();

        DocumentImport documentImport = store.startImport(ARC_ID, 0);
        awaitCallback(callback -> documentImport.appendEncoded(sent, true, callback));
        writeBatch(List.of(new AddDictionary(dictionary)));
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
        for (int root = 0; root < ROOT_COUNT; root++) {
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
