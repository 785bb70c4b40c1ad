package io.arcstore.storage.documents;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Coordinate;
import io.arcstore.model.Interval;
import io.arcstore.model.IntervalSet;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.Usage;
import io.arcstore.storage.TestEventLoop;
import io.arcstore.storage.api.DamageModel;
import io.arcstore.storage.api.DocumentImport;
import io.arcstore.storage.api.StoreContract;
import io.arcstore.storage.api.StoreOperation;
import io.arcstore.storage.api.StoreOperation.DeleteInterval;
import io.arcstore.storage.api.StoreOperation.DocumentChange;
import io.arcstore.storage.api.StoreOperation.PutDocument;
import io.arcstore.storage.api.StoreView;
import io.arcstore.storage.encoding.KeyRange;
import io.arcstore.storage.integrity.FileCopies;
import io.arcstore.storage.integrity.TableFile;
import io.arcstore.storage.space.DataDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

/** A store, and a model of what was written to it. The arc id of each key prefix is the key prefix. */
public final class ModelledStore extends StoreContract<RocksDocumentStore> implements AutoCloseable {
    static final int KEY_PREFIX_COUNT = 3;

    /** Applies to the documents of {@link #createPuts}. */
    static final int DOCUMENTS_PER_BLOCK = 8;

    private static final Interval WHOLE_KEY_PREFIX = new Interval(Position.MIN, Position.MAX.getSubtreeEnd());

    private final Path directory;
    private final TestEventLoop loop = new TestEventLoop();
    private final List<DamageModel> models =
            Stream.generate(DamageModel::new).limit(KEY_PREFIX_COUNT).toList();
    private final Map<String, String> expectedMetadata = new TreeMap<>();
    private RocksDocumentStore store;
    private DataDisk disk;
    private long lastVersion;

    public ModelledStore(Path directory) {
        this.directory = directory;
        restartStore();
        for (int keyPrefix = 0; keyPrefix < KEY_PREFIX_COUNT; keyPrefix++) {
            store.write(
                    List.of(new StoreOperation.TrackUsage(keyPrefix, keyPrefix, Interval.ALL, Usage.ZERO)), () -> {});
        }
    }

    public static Position encodeChild(int root, int child) {
        return PositionCodec.encode(Coordinate.parse("users/" + root + "/orders/" + child), RootDepths.DEFAULT);
    }

    @Override
    protected RocksDocumentStore restartStore() {
        boolean isNew = store == null;
        close();
        try {
            disk = DataDisk.open(directory);
            store = RocksDocumentStore.open(directory, disk, isNew, 16 << 20, loop, loop::recordFatalError);
            return store;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    @Override
    protected void runUntil(BooleanSupplier condition) {
        loop.runUntil(condition);
    }

    @Override
    public void close() {
        if (store != null) {
            disk.close();
            store.close();
        }
    }

    public RocksDocumentStore getStore() {
        return store;
    }

    DataDisk getDisk() {
        return disk;
    }

    /** Returns a put of incompressible bytes with a new version. */
    public PutDocument createPut(int keyPrefix, Position position, int byteCount) {
        byte[] json = new byte[byteCount];
        new Random(++lastVersion).nextBytes(json);
        return new PutDocument(keyPrefix, keyPrefix, new StoredDocument(position, lastVersion, json));
    }

    /** Returns puts of 1,000 bytes to {@code children} of root 0 in key prefix 0. */
    List<PutDocument> createPuts(IntStream children) {
        return children.mapToObj(child -> createPut(0, encodeChild(0, child), 1000))
                .toList();
    }

    TableFile writeLastLevelTable(int documentCount) throws RocksDBException {
        writeChanges(createPuts(IntStream.range(0, documentCount)));
        assertComplete();
        flushStore();
        // RocksDB would soon rewrite a table that was only moved to the last level, or that a snapshot had pinned.
        writeChanges(List.of());
        RocksDatabase database = store.getDatabase();
        try (CompactRangeOptions options = new CompactRangeOptions()) {
            options.setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForce);
            database.rocks().compactRange(database.documents(), null, null, options);
        }
        flushStore();
        return listTables(false).getFirst();
    }

    /** Flushes more tables than level 0 may hold before RocksDB stops writes. Each overlaps the last level. */
    void overfillLevelZero() {
        for (int index = 0; index < 50; index++) {
            writeChanges(createPuts(
                    IntStream.concat(IntStream.of(0), IntStream.range(10_000 + 50 * index, 10_050 + 50 * index))));
            flushStore();
        }
    }

    /** Writes {@code changes} and a metadata record. */
    public void writeChanges(List<? extends DocumentChange> changes) {
        changes.forEach(change -> models.get(change.keyPrefix()).applyOperation(change));
        byte[] key = {(byte) ++lastVersion};
        String value = HexFormat.of().toHexDigits(lastVersion);
        expectedMetadata.put(HexFormat.of().formatHex(key), value);
        List<StoreOperation> batch = new ArrayList<>(changes);
        batch.add(new StoreOperation.PutMetadata(key, HexFormat.of().parseHex(value)));
        writeBatch(batch);
    }

    /** Bypasses the model. */
    void writeBatch(List<StoreOperation> batch) {
        awaitCallback(callback -> store.write(batch, callback));
    }

    /** Bypasses the store, whose {@link SpaceReclaimer} would compact the tombstone at once. The usage is not updated. */
    void writeRangeTombstone(int keyPrefix, Interval interval) throws RocksDBException {
        models.get(keyPrefix).applyOperation(new DeleteInterval(keyPrefix, keyPrefix, interval));
        KeyRange range = new KeyRange(keyPrefix, interval);
        RocksDatabase database = store.getDatabase();
        try (WriteOptions options = new WriteOptions()) {
            database.rocks()
                    .deleteRange(
                            database.documents(), options.setDisableWAL(true), range.encodeStart(), range.encodeEnd());
        }
    }

    /** Replaces the documents from the first to the last of the ascending {@code puts}. */
    void importDocuments(int keyPrefix, List<PutDocument> puts) {
        List<StoredDocument> documents =
                puts.stream().map(PutDocument::document).toList();
        Position end = documents.getLast().position().getSuccessor();
        writeChanges(List.of(new DeleteInterval(
                keyPrefix, keyPrefix, new Interval(documents.getFirst().position(), end))));
        puts.forEach(models.get(keyPrefix)::applyOperation);
        commitImport(keyPrefix, documents);
    }

    /** Bypasses the model. */
    void commitImport(int keyPrefix, List<StoredDocument> documents) {
        prepareImport(keyPrefix, documents).commit();
        writeChanges(List.of());
    }

    /** Returns a complete import that is not committed. */
    DocumentImport prepareImport(int keyPrefix, List<StoredDocument> documents) {
        DocumentImport documentImport = store.startImport(keyPrefix, keyPrefix);
        awaitCallback(callback -> documentImport.append(documents, true, callback));
        return documentImport;
    }

    public void flushStore() {
        awaitCallback(store::flush);
    }

    int verifyFiles() {
        return awaitResult(callback -> store.verifyFiles(Long.MAX_VALUE, callback::accept));
    }

    /** Returns the live tables, largest first. */
    List<TableFile> listTables(boolean isMetadata) {
        return store.getDatabase().listLiveFiles().tables().stream()
                .filter(table -> table.isMetadata() == isMetadata)
                .sorted(Comparator.comparingLong(TableFile::byteCount).reversed())
                .toList();
    }

    Path getSidecarPath(Path table) {
        return new FileCopies(directory).getSidecar(table).path();
    }

    /** Puts any damage to {@code table} beyond its parity. The store would replace a missing sidecar at once. */
    void emptySidecar(Path table) throws IOException {
        Files.write(getSidecarPath(table), new byte[0]);
    }

    long findVersion(int keyPrefix, Position position) {
        return readView(view -> DamageModel.findVersion(view, keyPrefix, position));
    }

    List<Long> scanVersions(int keyPrefix, Interval interval, boolean isDescending) {
        return readView(view -> DamageModel.scanVersions(view, keyPrefix, interval, isDescending, null));
    }

    List<Position> listPositionsIgnoringMarks(int keyPrefix) {
        return readView(view -> Stream.generate(view.openCursorIgnoringMarks(keyPrefix, Interval.ALL)::advance)
                .takeWhile(Objects::nonNull)
                .toList());
    }

    /** Asserts that a scan of {@code interval} and a lookup of its start are right, as far as they answer. */
    void assertRightOrDamaged(int keyPrefix, Interval interval, boolean isDescending) {
        DamageModel model = models.get(keyPrefix);
        assertThat(findVersion(keyPrefix, interval.start()))
                .isIn(model.predictLookup(interval.start()), DamageModel.DAMAGED);
        List<Long> expected = model.predictScan(interval, isDescending);
        List<Long> versions = scanVersions(keyPrefix, interval, isDescending);
        boolean isDamaged = versions.remove((Long) DamageModel.DAMAGED);
        assertThat(versions)
                .isEqualTo(isDamaged ? expected.stream().limit(versions.size()).toList() : expected);
    }

    /** Asserts that everything outside the marks is readable and right, and returns the number of documents inside them. */
    int countLostDocuments() {
        int lostCount = 0;
        for (int keyPrefix = 0; keyPrefix < KEY_PREFIX_COUNT; keyPrefix++) {
            IntervalSet unmarked = IntervalSet.copyOf(List.of(Interval.ALL));
            for (Interval mark : listMarks(keyPrefix)) {
                unmarked.remove(mark);
                lostCount += getExpectedDocuments(keyPrefix, mark).size();
            }
            for (Interval interval : unmarked.toList()) {
                assertThat(scanVersions(keyPrefix, interval, false))
                        .isEqualTo(models.get(keyPrefix).predictScan(interval, false));
            }
        }
        return lostCount;
    }

    /** Replaces each marked interval with the content of the model, as a peer would. */
    void repairMarks() {
        for (int keyPrefix = 0; keyPrefix < KEY_PREFIX_COUNT; keyPrefix++) {
            List<DocumentChange> changes = new ArrayList<>();
            for (Interval mark : listMarks(keyPrefix)) {
                changes.add(new DeleteInterval(keyPrefix, keyPrefix, mark));
                for (StoredDocument document : getExpectedDocuments(keyPrefix, mark)) {
                    changes.add(new PutDocument(keyPrefix, keyPrefix, document));
                }
            }
            writeChanges(changes);
        }
    }

    /** Asserts that the documents, the usage and the metadata are complete and right. */
    void assertComplete() {
        assertThat(store.hasDamage()).isFalse();
        assertThat(countLostDocuments()).isZero();
        runUntil(() -> IntStream.range(0, KEY_PREFIX_COUNT).allMatch(store::isUsageExact));
        for (int keyPrefix = 0; keyPrefix < KEY_PREFIX_COUNT; keyPrefix++) {
            Collection<StoredDocument> documents = getExpectedDocuments(keyPrefix, Interval.ALL);
            assertThat(store.getUsage(keyPrefix))
                    .isEqualTo(new Usage(
                            documents.size(),
                            documents.stream()
                                    .mapToLong(StoredDocument::getByteCount)
                                    .sum()));
        }
        Map<String, String> metadata = new TreeMap<>();
        store.loadMetadata((key, value) ->
                metadata.put(HexFormat.of().formatHex(key), HexFormat.of().formatHex(value)));
        assertThat(metadata).containsExactlyInAnyOrderEntriesOf(expectedMetadata);
    }

    private List<Interval> listMarks(int keyPrefix) {
        return readView(view -> DamageModel.listMarks(view, keyPrefix, WHOLE_KEY_PREFIX));
    }

    private Collection<StoredDocument> getExpectedDocuments(int keyPrefix, Interval interval) {
        return models.get(keyPrefix)
                .documents()
                .subMap(interval.start(), interval.end())
                .values();
    }

    <T> T readView(Function<StoreView, T> task) {
        return awaitResult(callback -> store.read(task, callback));
    }
}
