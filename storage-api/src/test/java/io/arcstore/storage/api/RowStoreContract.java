package io.arcstore.storage.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Coordinate;
import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.Stripe;
import io.arcstore.model.Usage;
import io.arcstore.model.row.KeyFamily;
import io.arcstore.model.row.Row;
import io.arcstore.model.row.RowKey;
import io.arcstore.model.row.RowPage;
import io.arcstore.model.row.RowRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The promises of {@link DocumentStore} about hidden rows, which every implementation inherits as tests. */
public abstract class RowStoreContract extends StoreContract<DocumentStore> {
    protected static final Extent WHOLE_SPACE = new Extent(Interval.ALL, null);

    private static final int ROOT_COUNT = 40;
    private static final int CHILD_COUNT = 20;

    protected DocumentStore store;

    @BeforeEach
    protected final void reopenStore() {
        store = restartStore();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void randomBatchesMatchASortedMap(long seed) {
        Random random = new Random(seed);
        NavigableMap<byte[], Row> expected = new TreeMap<>(Arrays::compareUnsigned);
        for (int step = 0; step < 60; step++) {
            List<StoreOperation> batch = new ArrayList<>();
            for (int count = random.nextInt(400); count > 0; count--) {
                Row row = drawRow(random);
                if (random.nextInt(4) == 0) {
                    batch.add(new StoreOperation.DeleteRow(row.key()));
                    expected.remove(row.key().encode());
                } else {
                    batch.add(new StoreOperation.PutRow(row));
                    expected.put(row.key().encode(), row);
                }
            }
            boolean isPurge = random.nextInt(5) == 0;
            if (isPurge) {
                Extent purged = drawExtent(random);
                List<Extent> spared = random.nextBoolean() ? List.of() : List.of(drawExtent(random));
                batch.add(new StoreOperation.PurgeRows(purged, spared));
                expected.values()
                        .removeIf(row -> purged.contains(row.key().owner())
                                && (spared.isEmpty()
                                        || !spared.getFirst().contains(row.key().owner())));
            }
            writeBatch(batch);
            if (isPurge) {
                awaitCallback(store::flush);
                if (random.nextBoolean()) {
                    reopenStore();
                }
            }
            Extent extent = drawExtent(random);
            RowKey key = drawRow(random).key();

            assertThat(scanRows(store, extent, 1 + random.nextInt(20_000)))
                    .isEqualTo(expected.values().stream()
                            .filter(row -> extent.contains(row.key().owner()))
                            .toList());
            assertThat(findRow(WHOLE_SPACE, key)).isEqualTo(Optional.ofNullable(expected.get(key.encode())));
        }
        assertThat(scanRows(store, WHOLE_SPACE, 1 << 20)).containsExactlyElementsOf(expected.values());
    }

    @Test
    void rowsAreNeitherDocumentsNorUsageAndOutliveTheDocumentsOfTheirOwners() {
        Row row = createRow(1, 1);
        writeBatch(
                List.of(new StoreOperation.TrackUsage(1, 0, Interval.ALL, Usage.ZERO), new StoreOperation.PutRow(row)));
        runUntil(() -> store.isUsageExact(1));

        assertThat(store.getUsage(1)).isEqualTo(Usage.ZERO);
        assertThat(countDocuments()).isZero();
        writeBatch(List.of(new StoreOperation.DeleteInterval(1, 0, Interval.ALL)));
        assertThat(scanRows(store, WHOLE_SPACE, 1)).containsExactly(row);
    }

    @Test
    void crashKeepsRowsAndDocumentsAtTheSameBatch() {
        for (int index = 0; index < 60; index++) {
            Row row = new Row(createRow(1, index).key(), new byte[index < 30 ? 1 : 400_000]);
            writeBatch(List.of(
                    new StoreOperation.PutRow(row),
                    new StoreOperation.PutDocument(
                            1, 0, new StoredDocument(row.key().owner(), 1, new byte[1]))));
            if (index == 19) {
                awaitCallback(store::flush);
            }
        }

        reopenStore();

        assertThat(scanRows(store, WHOLE_SPACE, 1 << 20))
                .hasSize(countDocuments())
                .hasSizeGreaterThanOrEqualTo(20);
    }

    @Test
    void snapshotKeepsItsRowsThroughAPurge() {
        StoreSnapshot empty = store.openSnapshot();
        writeBatch(List.of(new StoreOperation.PutRow(createRow(1, 1))));
        StoreSnapshot filled = store.openSnapshot();

        writeBatch(List.of(new StoreOperation.PurgeRows(WHOLE_SPACE, List.of())));
        awaitCallback(store::flush);

        assertThat(scanRows(empty, WHOLE_SPACE, 1)).isEmpty();
        assertThat(scanRows(filled, WHOLE_SPACE, 1)).containsExactly(createRow(1, 1));
        assertThat(scanRows(store, WHOLE_SPACE, 1)).isEmpty();
        empty.close();
        filled.close();
    }

    @Test
    void pageEndsAfterTheRowsOfOtherStripesToo() {
        Extent stripe = createStripe(1, 0);
        writeBatch(IntStream.range(0, 2000)
                .mapToObj(child -> createRow(1, child))
                .filter(row -> !stripe.contains(row.key().owner()))
                .<StoreOperation>map(StoreOperation.PutRow::new)
                .toList());

        RowPage page = awaitResult(callback ->
                store.read(view -> new RowView(view, stripe).scanRows(RowRange.ALL, 1000), callback));

        assertThat(page.rows()).isEmpty();
        assertThat(page.nextKey()).isNotNull();
    }

    @Test
    void markFailsReadsOfRowsUntilThePurgeOfTheirOwnStripe() {
        Extent purged = createStripe(1, 0);
        Extent other = createStripe(1, 1);
        RowKey key = createRow(1, 1).key();
        writeBatch(RowMarks.listKeyPrefixes().stream()
                .<StoreOperation>map(keyPrefix -> new StoreOperation.MarkDamaged(keyPrefix, purged.interval()))
                .toList());
        writeBatch(List.of(new StoreOperation.PutRow(createRow(1, 1))));
        assertThat(isReadable(view -> new RowView(view, WHOLE_SPACE).findRow(key)))
                .isFalse();
        assertThat(isReadable(view ->
                        new RowView(view, WHOLE_SPACE).findRow(createRow(2, 1).key())))
                .isTrue();
        assertThat(isReadable(view -> view.findDocument(0, key.owner()))).isTrue();

        writeBatch(List.of(new StoreOperation.PurgeRows(purged, List.of())));
        awaitCallback(store::flush);

        assertThat(isReadable(view -> new RowView(view, purged).scanRows(RowRange.ALL, 1)))
                .isTrue();
        assertThat(isReadable(view -> new RowView(view, other).scanRows(RowRange.ALL, 1)))
                .isFalse();
        writeBatch(List.of(new StoreOperation.PurgeRows(WHOLE_SPACE, List.of())));
        assertThat(store.hasDamage()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"true, 0", "true, 1", "true, 2", "false, 0", "false, 1", "false, 2"})
    void preparedImportReplacesTheRowsThroughACrash(boolean hasOldRows, int stepCount) {
        List<Row> rows =
                IntStream.range(0, 100).mapToObj(child -> createRow(1, child)).toList();
        if (hasOldRows) {
            writeBatch(List.of(new StoreOperation.PutRow(createRow(1, 5)), new StoreOperation.PutRow(createRow(2, 5))));
        }
        DocumentImport imported = store.startImport(1, 0);
        awaitCallback(callback -> imported.appendRows(rows.subList(0, 50), callback));
        awaitCallback(callback -> imported.appendRows(rows.subList(50, 100), callback));
        awaitCallback(callback -> imported.append(List.of(), true, callback));
        writeBatch(List.of(
                new StoreOperation.PurgeRows(WHOLE_SPACE, List.of()),
                new StoreOperation.PrepareImport(imported, List.of())));
        awaitCallback(store::flush);
        if (stepCount > 0) {
            imported.commit();
            writeBatch(List.of());
        }
        if (stepCount > 1) {
            awaitCallback(store::flush);
        }

        reopenStore();

        assertThat(scanRows(store, WHOLE_SPACE, 1000)).isEqualTo(rows);
    }

    private static Row drawRow(Random random) {
        KeyFamily family = List.of(KeyFamily.values()).get(random.nextInt(KeyFamily.values().length));
        RowKey key = new RowKey(
                family,
                family.getOrder() == KeyFamily.Order.SECOND_FIRST ? random.nextInt(2) : 0,
                drawOwner(random),
                new byte[random.nextInt(2)]);
        byte[] value = new byte[random.nextInt(50)];
        random.nextBytes(value);
        return new Row(key, value);
    }

    private static Extent drawExtent(Random random) {
        Position first = drawOwner(random);
        Position second = drawOwner(random);
        return first.equals(second) || random.nextInt(3) == 0
                ? createStripe(random.nextInt(ROOT_COUNT), random.nextInt(2))
                : new Extent(new Interval(Position.min(first, second), Position.max(first, second)), null);
    }

    private static Position drawOwner(Random random) {
        return DocumentStoreContract.encodeChild(random.nextInt(ROOT_COUNT), random.nextInt(CHILD_COUNT));
    }

    protected static Extent createStripe(int root, int index) {
        Position orders = PositionCodec.encode(Coordinate.parse("users/" + root + "/orders"), RootDepths.DEFAULT);
        return new Extent(Interval.ofDescendants(orders), new Stripe(index, 2, orders.bytes().length));
    }

    protected static Row createRow(int root, int child) {
        return new Row(
                RowKey.of(KeyFamily.IDEMPOTENCY_KEY, DocumentStoreContract.encodeChild(root, child), new byte[] {7}),
                new byte[] {(byte) child});
    }

    protected final void writeBatch(List<StoreOperation> batch) {
        awaitCallback(callback -> store.write(batch, callback));
    }

    protected final List<Row> scanRows(StoreReader reader, Extent extent, int pageBytes) {
        return awaitResult(callback -> reader.read(
                view -> {
                    List<Row> rows = new ArrayList<>();
                    for (byte[] nextKey = RowRange.ALL.start(); nextKey != null; ) {
                        RowPage page = new RowView(view, extent).scanRows(RowRange.ALL.startAt(nextKey), pageBytes);
                        rows.addAll(page.rows());
                        nextKey = page.nextKey();
                    }
                    return rows;
                },
                callback));
    }

    protected final Optional<Row> findRow(Extent extent, RowKey key) {
        return awaitResult(callback ->
                store.read(view -> Optional.ofNullable(new RowView(view, extent).findRow(key)), callback));
    }

    protected final boolean isReadable(Consumer<StoreView> read) {
        Optional<Boolean> result = awaitResult(callback -> store.read(
                DamagedDataException.catchIn(view -> {
                    read.accept(view);
                    return true;
                }),
                callback));
        return result.isPresent();
    }

    private int countDocuments() {
        return awaitResult(callback -> store.read(
                view -> DamageModel.scanVersions(view, 0, Interval.ALL, false, Position.MIN)
                        .size(),
                callback));
    }
}
