package io.arcstore.storage.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Coordinate;
import io.arcstore.model.Interval;
import io.arcstore.model.Limits;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.Usage;
import io.arcstore.storage.api.StoreOperation.DeleteDocument;
import io.arcstore.storage.api.StoreOperation.DeleteInterval;
import io.arcstore.storage.api.StoreOperation.DeleteMetadata;
import io.arcstore.storage.api.StoreOperation.MarkDamaged;
import io.arcstore.storage.api.StoreOperation.PutDocument;
import io.arcstore.storage.api.StoreOperation.PutMetadata;
import io.arcstore.storage.api.StoreOperation.TrackUsage;
import io.arcstore.storage.api.StoreOperation.UntrackUsage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The promises of {@link DocumentStore}, which every implementation inherits as tests. */
public abstract class DocumentStoreContract extends StoreContract<DocumentStore> {
    protected static final long ARC_ID = 7;
    private static final int RANDOM_ROOT_COUNT = 4;
    private static final int RANDOM_CHILD_COUNT = 2500;

    protected DocumentStore store;

    @BeforeEach
    protected final void reopenStore() {
        store = restartStore();
    }

    @Test
    void documentsComeBackByteForByteAndOnlyInTheirKeyPrefix() {
        byte[] json = new byte[Limits.MAX_DOCUMENT_BYTES];
        new Random(1).nextBytes(json);
        Position position = encodeChild(1, 1);
        writeBatch(List.of(new PutDocument(ARC_ID, 16, new StoredDocument(position, Long.MAX_VALUE, json))));

        StoredDocument found = readResult(store, view -> view.findDocument(16, position));
        StoredDocument scanned = scanDocuments(store, 16, Interval.ALL, true).getFirst();
        assertThat(List.of(found, scanned)).allSatisfy(document -> {
            assertThat(document.json()).isEqualTo(json);
            assertThat(document.version()).isEqualTo(Long.MAX_VALUE);
        });
        assertThat(scanVersions(store, 15, Interval.ALL, false)).isEmpty();
    }

    @Test
    void anImportReplacesADeletedIntervalOnlyWhenItIsCommitted() {
        writeBatch(createPuts(1, 0, 2000));
        writeBatch(List.of(
                new DeleteInterval(ARC_ID, 0, Interval.ALL), new TrackUsage(ARC_ID, 0, Interval.ALL, Usage.ZERO)));
        List<StoredDocument> documents =
                List.of(createPut(1, 1, 5001).document(), createPut(1, 2, 5002).document());
        DocumentImport aborted = store.startImport(ARC_ID, 0);
        aborted.append(List.of(createPut(1, 3, 5003).document()), false, () -> {});
        aborted.abort();
        DocumentImport empty = store.startImport(ARC_ID, 0);
        awaitCallback(callback -> empty.append(List.of(), true, callback));
        empty.commit();
        DocumentImport imported = store.startImport(ARC_ID, 0);
        awaitCallback(callback -> imported.append(documents.subList(0, 1), false, callback));
        awaitCallback(callback -> imported.append(documents.subList(1, 2), true, callback));
        StoreSnapshot before = store.openSnapshot();

        imported.commit();
        awaitCallback(store::flush);

        assertThat(scanVersions(before, 0, Interval.ALL, false)).isEmpty();
        before.close();
        assertThat(scanVersions(store, 0, Interval.ALL, false)).containsExactly(5001L, 5002L);
        reopenStore();
        assertThat(scanVersions(store, 0, Interval.ofSubtree(encodeRoot(1)), true))
                .containsExactly(5002L, 5001L);
        assertThat(awaitExactUsage(ARC_ID)).isEqualTo(sumUsage(documents));
    }

    /** The steps are: the preparation, its flush, the commit, a later batch, and their flush. */
    @ParameterizedTest
    @CsvSource({"0, 2", "1, 2", "2, 2", "3, 2", "4, 2", "5, 2", "2, 0", "4, 0", "5, 0"})
    void crashAfterAnyStepOfAPreparedImportLeavesTheOldOrTheNewContent(int stepCount, int documentCount) {
        List<StoredDocument> documents = IntStream.range(0, documentCount)
                .mapToObj(child -> createPut(1, child, 5000 + child).document())
                .toList();
        DocumentImport imported = startReplacement(documents);
        List<Runnable> steps = List.of(
                () -> writeBatch(createPreparation(imported)),
                () -> awaitCallback(store::flush),
                imported::commit,
                () -> writeBatch(List.of()),
                () -> awaitCallback(store::flush));
        steps.subList(0, stepCount).forEach(Runnable::run);

        for (int restartCount = 0; restartCount < 2; restartCount++) {
            reopenStore();

            if (stepCount < 2 && loadMetadata().equals(List.of("01=01"))) {
                assertThat(scanVersions(store, 0, Interval.ALL, false)).hasSize(2000);
            } else {
                assertThat(loadMetadata()).containsExactly("01=02");
                assertThat(scanVersions(store, 0, Interval.ALL, false))
                        .isEqualTo(
                                documents.stream().map(StoredDocument::version).toList());
                assertThat(awaitExactUsage(ARC_ID)).isEqualTo(sumUsage(documents));
            }
        }
    }

    @Test
    void restartRepeatsNeitherACancelledNorACommittedImport() {
        DocumentImport cancelled =
                startReplacement(List.of(createPut(1, 1, 5001).document()));
        writeBatch(createPreparation(cancelled));
        writeBatch(List.of(new StoreOperation.CancelImport(ARC_ID)));
        awaitCallback(store::flush);
        reopenStore();
        assertThat(loadMetadata()).containsExactly("02=");
        assertThat(scanVersions(store, 0, Interval.ALL, false)).isEmpty();

        DocumentImport committed =
                startReplacement(List.of(createPut(1, 1, 5001).document()));
        writeBatch(createPreparation(committed));
        awaitCallback(store::flush);
        committed.commit();
        writeBatch(List.of(createPut(1, 1, 5002), new PutMetadata(new byte[] {1}, new byte[] {3})));
        awaitCallback(store::flush);
        reopenStore();
        assertThat(loadMetadata()).containsExactly("01=03");
        assertThat(scanVersions(store, 0, Interval.ALL, false)).containsExactly(5002L);
    }

    /** Stores 2,000 documents and the metadata 01=01, and returns an import of {@code documents} after its last append. */
    protected final DocumentImport startReplacement(List<StoredDocument> documents) {
        writeBatch(createPuts(1, 0, 2000));
        writeBatch(List.of(new PutMetadata(new byte[] {1}, new byte[] {1})));
        awaitCallback(store::flush);
        DocumentImport imported = store.startImport(ARC_ID, 0);
        awaitCallback(callback -> imported.append(documents, true, callback));
        return imported;
    }

    /** Returns a batch that replaces the documents and the metadata by the marker 02. The commit replaces that by 01=02. */
    protected static List<StoreOperation> createPreparation(DocumentImport imported) {
        return List.of(
                new DeleteInterval(ARC_ID, 0, Interval.ALL),
                new TrackUsage(ARC_ID, 0, Interval.ALL, Usage.ZERO),
                new DeleteMetadata(new byte[] {1}),
                new PutMetadata(new byte[] {2}, new byte[0]),
                new StoreOperation.PrepareImport(
                        imported,
                        List.of(new PutMetadata(new byte[] {1}, new byte[] {2}), new DeleteMetadata(new byte[] {2}))));
    }

    @Test
    void marksAreDurablePerKeyPrefixAndFixedInASnapshot() {
        writeBatch(createPuts(1, 0, 10));
        StoreSnapshot beforeDamage = store.openSnapshot();
        writeBatch(List.of(new MarkDamaged(0, Interval.ALL)));
        StoreSnapshot withDamage = store.openSnapshot();
        writeBatch(createPuts(1, 0, 3000));

        assertThat(scanVersions(beforeDamage, 0, Interval.ALL, false)).hasSize(10);
        assertThat(listMarks(withDamage, 0)).containsExactly(Interval.ALL);
        assertThat(listMarks(store, 1)).isEmpty();
        beforeDamage.close();
        withDamage.close();
        awaitCallback(store::flush);
        reopenStore();
        assertThat(store.hasDamage()).isTrue();
        assertThat(listMarks(store, 0)).hasSize(3001);

        writeBatch(List.of(new DeleteInterval(
                ARC_ID, 0, new Interval(encodeRoot(1), encodeRoot(1).getSubtreeEnd()))));
        assertThat(listMarks(store, 0))
                .containsExactly(
                        new Interval(Position.MIN, encodeRoot(1)),
                        new Interval(encodeRoot(1).getSubtreeEnd(), Position.MAX));
        writeBatch(List.of(new DeleteInterval(ARC_ID, 0, Interval.ALL)));
        assertThat(store.hasDamage()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void readsFailExactlyWhereNoWriteHasReplacedAMark(int seed) {
        Random random = new Random(seed);
        DamageModel model = new DamageModel();
        for (int batchIndex = 0; batchIndex < 40; batchIndex++) {
            List<StoreOperation> batch = new ArrayList<>();
            for (int count = random.nextInt(5); count >= 0; count--) {
                if (random.nextInt(4) == 0) {
                    batch.add(new MarkDamaged(0, drawInterval(random)));
                } else {
                    addRandomOperations(random, batch, new TreeMap<>());
                }
            }
            batch.removeIf(TrackUsage.class::isInstance);
            batch.forEach(model::applyOperation);
            writeBatch(batch);

            assertThat(store.hasDamage()).isEqualTo(!model.marks().isEmpty());
            assertThat(listMarks(store, 0)).isEqualTo(model.marks().toList());
            for (int readIndex = 0; readIndex < 10; readIndex++) {
                verifyRandomReads(random, model);
            }
        }
    }

    @Test
    void readKnowsHowManyBatchesItsViewHolds() {
        List<Long> mismatches = new ArrayList<>();
        for (int batchNumber = 1; batchNumber <= 200; batchNumber++) {
            store.write(List.of(createPut(1, 1, batchNumber)), () -> {});
            store.readVersioned(
                    (view, batchCount) -> {
                        StoredDocument document = view.findDocument(0, encodeChild(1, 1));
                        return batchCount - (document == null ? 0 : document.version());
                    },
                    mismatches::add);
        }
        runUntil(() -> mismatches.size() == 200);
        assertThat(mismatches).containsOnly(0L);
    }

    @Test
    void replacingAnImportedDocumentKeepsTheUsageExact() {
        writeBatch(List.of(
                new TrackUsage(ARC_ID, 0, Interval.ALL, Usage.ZERO),
                new StoreOperation.DeleteDocument(ARC_ID, 0, encodeChild(1, 1))));
        DocumentImport imported = store.startImport(ARC_ID, 0);
        awaitCallback(callback -> imported.append(List.of(createPut(1, 1, 1).document()), true, callback));
        imported.commit();
        writeBatch(List.of(createPut(1, 1, 2)));
        assertThat(awaitExactUsage(ARC_ID))
                .isEqualTo(sumUsage(List.of(createPut(1, 1, 2).document())));
        Long batchCount = awaitResult(callback -> store.readVersioned((_, count) -> count, callback));
        assertThat(batchCount).isEqualTo(2);
    }

    @Test
    void metadataIsLoadedInUnsignedKeyOrder() {
        writeBatch(List.of(
                new PutMetadata(new byte[] {-1}, new byte[] {1}),
                new PutMetadata(new byte[] {1}, new byte[] {2}),
                new PutMetadata(new byte[] {2}, new byte[] {3}),
                new PutMetadata(new byte[] {1}, new byte[] {4}),
                new DeleteMetadata(new byte[] {2}),
                new TrackUsage(ARC_ID, 0, Interval.ALL, Usage.ZERO)));
        awaitCallback(store::flush);
        reopenStore();
        assertThat(loadMetadata()).containsExactly("01=04", "ff=01");
    }

    @Test
    void crashKeepsAPrefixOfBatchesThatIncludesTheFlushedOnes() {
        writeBatch(List.of(new TrackUsage(ARC_ID, 0, Interval.ALL, Usage.ZERO)));
        List<Integer> completed = new ArrayList<>();
        for (int index = 0; index < 100; index++) {
            int batchIndex = index;
            store.write(
                    List.of(createPut(0, index, index), new PutMetadata(new byte[] {(byte) index}, new byte[0])),
                    () -> completed.add(batchIndex));
            if (index == 39) {
                awaitCallback(store::flush);
            }
        }
        runUntil(() -> completed.size() >= 70);
        assertThat(completed).isSorted();
        reopenStore();

        int batchCount = loadMetadata().size();
        assertThat(batchCount).isGreaterThanOrEqualTo(40);
        assertThat(scanVersions(store, 0, Interval.ALL, false))
                .isEqualTo(IntStream.range(0, batchCount).asLongStream().boxed().toList());
        assertThat(awaitExactUsage(ARC_ID).documentCount()).isEqualTo(batchCount);
    }

    @Test
    void snapshotHoldsExactlyTheEarlierBatchesEvenIfClosedDuringARead() {
        store.write(List.of(createPut(0, 1, 1)), () -> {});
        StoreSnapshot snapshot = store.openSnapshot();
        writeBatch(List.of(new DeleteInterval(ARC_ID, 0, Interval.ALL), createPut(0, 2, 2)));
        StoredDocument document = awaitResult(callback -> {
            snapshot.read(
                    view -> view.openCursor(0, Interval.ALL, true).advance(),
                    position -> assertThat(position).isEqualTo(encodeChild(0, 1)));
            snapshot.read(view -> view.findDocument(0, encodeChild(0, 1)), callback);
            snapshot.close();
        });
        assertThat(document.version()).isEqualTo(1);
    }

    @Test
    void usageFollowsASplitWhileWritesContinue() {
        writeBatch(List.of(new TrackUsage(ARC_ID, 0, Interval.ALL, Usage.ZERO)));
        writeBatch(createPuts(0, 0, 10_000));
        Interval lower = new Interval(Position.MIN, encodeChild(0, 6000));
        Interval upper = new Interval(lower.end(), Position.MAX);
        store.write(
                List.of(
                        createPut(0, 10_000, 1),
                        new TrackUsage(ARC_ID, 0, lower, new Usage(1, 1)),
                        new TrackUsage(ARC_ID + 1, 0, upper, new Usage(9000, 5)),
                        new DeleteDocument(ARC_ID + 1, 0, encodeChild(0, 6000))),
                () -> {});
        for (int child = 0; child < 100; child++) {
            writeBatch(List.of(new DeleteDocument(ARC_ID, 0, encodeChild(0, child))));
        }
        assertThat(awaitExactUsage(ARC_ID)).isEqualTo(sumUsage(scanDocuments(store, 0, lower, false)));
        assertThat(awaitExactUsage(ARC_ID + 1).documentCount()).isEqualTo(4000);

        writeBatch(List.of(new UntrackUsage(ARC_ID), createPut(0, 1, 1)));
        assertThat(store.getUsage(ARC_ID)).isEqualTo(Usage.ZERO);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void randomBatchesMatchASortedMap(long seed) {
        Random random = new Random(seed);
        NavigableMap<Position, StoredDocument> expected = new TreeMap<>();
        writeBatch(List.of(new TrackUsage(ARC_ID, 0, Interval.ALL, Usage.ZERO)));
        for (int step = 0; step < 80; step++) {
            List<StoreOperation> batch = new ArrayList<>();
            for (int count = random.nextInt(8); count > 0; count--) {
                addRandomOperations(random, batch, expected);
            }
            writeBatch(batch);
            if (random.nextInt(6) == 0) {
                awaitCallback(store::flush);
                if (random.nextInt(3) == 0) {
                    reopenStore();
                }
            }
            for (int index = 0; index < 4; index++) {
                verifyRandomCursor(random, expected);
            }
            if (random.nextBoolean()) {
                assertThat(awaitExactUsage(ARC_ID)).isEqualTo(sumUsage(expected.values()));
            }
        }
        assertThat(scanVersions(store, 0, Interval.ALL, false))
                .isEqualTo(
                        expected.values().stream().map(StoredDocument::version).toList());
    }

    private static void addRandomOperations(
            Random random, List<StoreOperation> batch, NavigableMap<Position, StoredDocument> expected) {
        int root = random.nextInt(RANDOM_ROOT_COUNT);
        int firstChild = random.nextInt(RANDOM_CHILD_COUNT);
        switch (random.nextInt(10)) {
            case 0, 1 -> {
                Interval interval = drawInterval(random);
                batch.add(new DeleteInterval(ARC_ID, 0, interval));
                expected.keySet().removeIf(interval::contains);
            }
            case 2, 3 -> {
                batch.add(new DeleteDocument(ARC_ID, 0, encodeChild(root, firstChild)));
                expected.remove(encodeChild(root, firstChild));
            }
            case 4 -> batch.add(new TrackUsage(ARC_ID, 0, Interval.ALL, new Usage(firstChild, firstChild)));
            default -> {
                int endChild = firstChild + 1 + random.nextInt(random.nextBoolean() ? 3 : 2000);
                for (int child = firstChild; child < endChild; child++) {
                    PutDocument put = createPut(root, child % RANDOM_CHILD_COUNT, random.nextInt(1 << 30));
                    batch.add(put);
                    expected.put(put.document().position(), put.document());
                }
            }
        }
    }

    /** Compares a cursor that sometimes skips ahead, possibly out of its interval, with {@code expected}. */
    private void verifyRandomCursor(Random random, NavigableMap<Position, StoredDocument> expected) {
        Interval interval = drawInterval(random);
        boolean isDescending = random.nextBoolean();
        var inside = new TreeMap<>(expected.subMap(interval.start(), interval.end()));
        List<Position> boundaries = new ArrayList<>();
        List<Long> expectedVersions = new ArrayList<>();
        Position cursorBoundary = isDescending ? Position.MAX : Position.MIN;
        while (boundaries.size() < 40) {
            Position candidate = drawPosition(random, random.nextInt(RANDOM_ROOT_COUNT));
            boolean isSkipping = random.nextInt(5) == 0 && candidate.isBefore(cursorBoundary) == isDescending;
            boundaries.add(isSkipping ? candidate : null);
            cursorBoundary = isSkipping ? candidate : cursorBoundary;
            var entry = isDescending ? inside.lowerEntry(cursorBoundary) : inside.ceilingEntry(cursorBoundary);
            if (entry == null) {
                break;
            }
            expectedVersions.add(entry.getValue().version());
            cursorBoundary = isDescending ? entry.getKey() : entry.getKey().getSuccessor();
        }
        List<Long> versions = readResult(store, view -> {
            List<Long> found = new ArrayList<>();
            try (DocumentCursor cursor = view.openCursor(0, interval, isDescending)) {
                for (Position boundary : boundaries) {
                    if (boundary != null) {
                        cursor.skipTo(boundary);
                    }
                    if (cursor.advance() != null) {
                        found.add(cursor.getDocument().version());
                    }
                }
            }
            return found;
        });
        assertThat(versions).as("%s, isDescending=%s", interval, isDescending).isEqualTo(expectedVersions);
    }

    private void verifyRandomReads(Random random, DamageModel model) {
        Interval interval = drawInterval(random);
        Position position = drawPosition(random, random.nextInt(RANDOM_ROOT_COUNT));
        boolean isDescending = random.nextBoolean();
        Interval remaining = interval.intersect(
                isDescending ? new Interval(Position.MIN, position) : new Interval(position, Position.MAX));
        long version = readResult(store, view -> DamageModel.findVersion(view, 0, position));
        List<Long> versions =
                readResult(store, view -> DamageModel.scanVersions(view, 0, interval, isDescending, position));
        assertThat(version).isEqualTo(model.predictLookup(position));
        assertThat(versions).isEqualTo(remaining.isEmpty() ? List.of() : model.predictScan(remaining, isDescending));
    }

    private List<Interval> listMarks(StoreReader reader, int keyPrefix) {
        return readResult(reader, view -> DamageModel.listMarks(view, keyPrefix, Interval.ALL));
    }

    private static Interval drawInterval(Random random) {
        int root = random.nextInt(RANDOM_ROOT_COUNT);
        Position first = drawPosition(random, root);
        Position second = drawPosition(random, random.nextInt(3) == 0 ? random.nextInt(RANDOM_ROOT_COUNT) : root);
        return first.equals(second) || random.nextInt(8) == 0
                ? Interval.ofSubtree(encodeRoot(root))
                : new Interval(Position.min(first, second), Position.max(first, second));
    }

    @Test
    void prefetchingChangesNoResult() {
        Random random = new Random(1);
        for (int round = 0; round < 200; round++) {
            int root = random.nextInt(3);
            int firstChild = random.nextInt(100);
            writeBatch(
                    random.nextInt(4) == 0
                            ? List.of(new DeleteInterval(ARC_ID, 0, drawChildren(random, root)))
                            : List.of(createPut(root, firstChild, round), createPut(root, firstChild + 7, round)));
            if (round % 50 == 0) {
                writeBatch(createPuts(root, 0, 90));
                awaitCallback(store::flush);
            }
            Interval prefetched =
                    random.nextBoolean() ? Interval.ofSubtree(encodeRoot(root)) : drawChildren(random, root);
            Interval scanned = drawChildren(random, root);
            boolean isDescending = random.nextBoolean();
            Position boundary = encodeChild(root, firstChild);
            Function<StoreView, List<Object>> task = view -> readWithSkip(view, scanned, isDescending, boundary);

            List<Object> actual = readResult(store, view -> {
                view.prefetchInterval(0, prefetched);
                return task.apply(view);
            });

            assertThat(actual).as("round %d", round).isEqualTo(readResult(store, task));
        }
    }

    private static Interval drawChildren(Random random, int root) {
        int firstChild = random.nextInt(100);
        return new Interval(encodeChild(root, firstChild), encodeChild(root, firstChild + 1 + random.nextInt(20)));
    }

    /** Returns the version at {@code boundary}, and then the positions and versions of a scan that skips to it. */
    private static List<Object> readWithSkip(
            StoreView view, Interval interval, boolean isDescending, Position boundary) {
        StoredDocument found = view.findDocument(0, boundary);
        List<Object> results = new ArrayList<>(List.of(found == null ? -1 : found.version()));
        try (DocumentCursor cursor = view.openCursor(0, interval, isDescending)) {
            for (Position position = cursor.advance(); position != null; position = cursor.advance()) {
                results.addAll(List.of(position, cursor.getDocument().version()));
                if (results.size() == 3 && (isDescending ? boundary.isBefore(position) : position.isBefore(boundary))) {
                    cursor.skipTo(boundary);
                }
            }
        }
        return results;
    }

    private static Position drawPosition(Random random, int root) {
        return encodeChild(root, random.nextInt(RANDOM_CHILD_COUNT));
    }

    private static Usage sumUsage(Collection<StoredDocument> documents) {
        return new Usage(
                documents.size(),
                documents.stream().mapToLong(StoredDocument::getByteCount).sum());
    }

    protected static Position encodeRoot(int root) {
        return PositionCodec.encode(Coordinate.parse("users/" + root), RootDepths.DEFAULT);
    }

    protected static Position encodeChild(int root, int child) {
        return PositionCodec.encode(Coordinate.parse("users/" + root + "/orders/" + child), RootDepths.DEFAULT);
    }

    protected static PutDocument createPut(int root, int child, long version) {
        byte[] json = "1".repeat(1 + (int) (version % 50)).getBytes(UTF_8);
        return new PutDocument(ARC_ID, 0, new StoredDocument(encodeChild(root, child), version, json));
    }

    protected static List<StoreOperation> createPuts(int root, int firstChild, int endChild) {
        return IntStream.range(firstChild, endChild)
                .<StoreOperation>mapToObj(child -> createPut(root, child, child))
                .toList();
    }

    protected final void writeBatch(List<StoreOperation> batch) {
        awaitCallback(callback -> store.write(batch, callback));
    }

    protected final Usage awaitExactUsage(long arcId) {
        runUntil(() -> store.isUsageExact(arcId));
        return store.getUsage(arcId);
    }

    protected final <T> T readResult(StoreReader reader, Function<StoreView, T> task) {
        return awaitResult(callback -> reader.read(task, callback));
    }

    protected final List<Long> scanVersions(
            StoreReader reader, int keyPrefix, Interval interval, boolean isDescending) {
        return scanDocuments(reader, keyPrefix, interval, isDescending).stream()
                .map(StoredDocument::version)
                .toList();
    }

    protected final List<String> loadMetadata() {
        List<String> entries = new ArrayList<>();
        HexFormat hex = HexFormat.of();
        store.loadMetadata((key, value) -> entries.add(hex.formatHex(key) + "=" + hex.formatHex(value)));
        return entries;
    }

    private List<StoredDocument> scanDocuments(
            StoreReader reader, int keyPrefix, Interval interval, boolean isDescending) {
        return readResult(reader, view -> {
            List<StoredDocument> documents = new ArrayList<>();
            try (DocumentCursor cursor = view.openCursor(keyPrefix, interval, isDescending)) {
                while (cursor.advance() != null) {
                    documents.add(cursor.getDocument());
                }
            }
            return documents;
        });
    }
}
