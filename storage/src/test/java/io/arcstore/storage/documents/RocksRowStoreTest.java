package io.arcstore.storage.documents;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.row.Row;
import io.arcstore.model.row.RowRange;
import io.arcstore.storage.TestEventLoop;
import io.arcstore.storage.TestFiles;
import io.arcstore.storage.api.DocumentStore;
import io.arcstore.storage.api.ErasureDeadline;
import io.arcstore.storage.api.RowStoreContract;
import io.arcstore.storage.api.RowView;
import io.arcstore.storage.api.StoreOperation;
import io.arcstore.storage.common.CallbackDispatcher;
import io.arcstore.storage.encoding.RecordCodec;
import io.arcstore.storage.integrity.TableFile;
import io.arcstore.storage.space.DataDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

class RocksRowStoreTest extends RowStoreContract {
    private static final int ROW_COUNT = 3000;

    @TempDir
    Path directory;

    private final TestEventLoop loop = new TestEventLoop();
    private final Random random = new Random(1);
    private DataDisk disk;
    private RocksDocumentStore openStore;
    private Duration erasureDeadline = ErasureDeadline.DURATION;

    @Override
    protected DocumentStore restartStore() {
        closeStore();
        try {
            disk = DataDisk.open(directory);
            openStore = RocksDocumentStore.open(
                    directory,
                    disk,
                    true,
                    32 << 20,
                    erasureDeadline,
                    new CallbackDispatcher(loop, loop::recordFatalError));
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
    void storeWithoutRowsHasNothingThatTheLastReleaseCannotOpen() {
        writeBatch(List.of(
                new StoreOperation.DeleteRow(createRow(1, 1).key()),
                new StoreOperation.PurgeRows(WHOLE_SPACE, List.of())));
        awaitCallback(store::flush);
        reopenStore();

        assertThat(openStore.getDatabase().listFamilies()).hasSize(2);
    }

    @Test
    void restartCompletesAPurge() throws RocksDBException {
        writeRows();
        RocksDatabase database = openStore.getDatabase();
        try (WriteBatch batch = new WriteBatch()) {
            RowPurger.recordPurge(
                    new StoreOperation.PurgeRows(createStripe(1, 0), List.of()),
                    database,
                    new DamageTable(database),
                    batch);
            database.writeBatch(batch);
        }
        awaitCallback(store::flush);

        reopenStore();

        assertThat(scanRows(store, createStripe(1, 0), 1 << 20)).isEmpty();
        assertThat(scanRows(store, createStripe(1, 1), 1 << 20)).hasSizeBetween(ROW_COUNT / 3, 2 * ROW_COUNT / 3);
    }

    @Test
    void flushOfRowsIsDurableWhileAnotherFlushRuns() throws RocksDBException {
        for (int round = 0; round < 12; round++) {
            // The memtable ids of the column families then differ.
            writeBatch(List.of(new StoreOperation.PutMetadata(new byte[1], new byte[0])));
            awaitCallback(store::flush);
            writeBatch(List.of(
                    new StoreOperation.PutDocument(1, 0, new StoredDocument(Position.MIN, 1, createValue(2 << 20)))));
            openStore.getDatabase().flushMemtables(false);
            Row row = new Row(createRow(1, round).key(), createValue(1 << 20));
            store.write(List.of(new StoreOperation.PutRow(row)), () -> {});
            awaitCallback(store::flush);

            reopenStore();

            assertThat(findRow(WHOLE_SPACE, row.key())).contains(row);
        }
    }

    @Test
    void parityRestoresATableOfRows() throws IOException {
        List<Row> rows = writeRows();
        TableFile table = getLastRowTable();
        closeStore();
        TestFiles.flipBit(table.path(), table.byteCount() / 2, 0);

        reopenStore();

        assertThat(scanRows(store, WHOLE_SPACE, 1 << 20)).isEqualTo(rows);
        assertThat(store.hasDamage()).isFalse();
    }

    @Test
    void damageBeyondParityMarksOnlyTheOwnersOfTheLostRowsAndNoDocument() throws IOException {
        Position otherOwner = createRow(2, 1).key().owner();
        writeBatch(List.of(
                new StoreOperation.PutRow(createRow(2, 1)),
                new StoreOperation.PutDocument(
                        1, 0, new StoredDocument(createRow(1, 1).key().owner(), 1, new byte[1]))));
        Extent root = new Extent(Interval.ofRootHash(createRow(1, 1).key().owner()), null);
        TableFile table = writeRowsAndDamageThem();

        assertThat(isReadable(view -> new RowView(view, root).scanRows(RowRange.ALL, Long.MAX_VALUE)))
                .isFalse();
        runUntil(() -> Files.notExists(table.path()));

        assertThat(isReadable(
                        view -> new RowView(view, root).findRow(createRow(1, 1).key())))
                .isFalse();
        assertThat(isReadable(view -> view.openCursor(0, Interval.ALL, false).advance()))
                .isTrue();
        assertThat(scanRows(store, new Extent(Interval.ofRootHash(otherOwner), null), 1))
                .containsExactly(createRow(2, 1));
        purgeUntilIntact(root);
        reopenStore();
        assertThat(scanRows(store, WHOLE_SPACE, 1)).containsExactly(createRow(2, 1));
    }

    @Test
    void purgeThatMeetsDamageLeavesAMark() throws IOException {
        TableFile table = writeRowsAndDamageThem();

        writeBatch(List.of(new StoreOperation.PurgeRows(WHOLE_SPACE, List.of())));
        awaitCallback(store::flush);

        assertThat(store.hasDamage()).isTrue();
        runUntil(() -> Files.notExists(table.path()));
        purgeUntilIntact(WHOLE_SPACE);
        assertThat(scanRows(store, WHOLE_SPACE, 1)).isEmpty();
    }

    @Test
    void deletedRowIsErasedWithinTheDeadline() {
        erasureDeadline = Duration.ofSeconds(4);
        reopenStore();
        List<Row> rows = writeRows();
        Row deleted = rows.get(ROW_COUNT / 2);
        assertThat(hasTableWith(deleted.value())).isTrue();

        writeBatch(List.of(new StoreOperation.DeleteRow(deleted.key())));

        runUntil(() -> !hasTableWith(deleted.value()));
        assertThat(scanRows(store, WHOLE_SPACE, 1 << 20)).hasSize(ROW_COUNT - 1);
    }

    @Test
    void purgedRowsReleaseTheirDiskSpace() {
        writeBatch(IntStream.range(0, 20_000)
                .<StoreOperation>mapToObj(child ->
                        new StoreOperation.PutRow(new Row(createRow(1, child).key(), createValue(200))))
                .toList());
        awaitCallback(store::flush);
        assertThat(TestFiles.sumFileBytes(directory, ".sst")).isGreaterThan(4_000_000);

        writeBatch(List.of(new StoreOperation.PurgeRows(WHOLE_SPACE, List.of())));
        awaitCallback(store::flush);

        runUntil(() -> TestFiles.sumFileBytes(directory, ".sst") < 100_000);
    }

    /** A purge keeps the marks while the salvage runs, so a node repeats it. */
    private void purgeUntilIntact(Extent extent) {
        while (store.hasDamage()) {
            writeBatch(List.of(new StoreOperation.PurgeRows(extent, List.of())));
            awaitCallback(store::flush);
        }
    }

    private TableFile writeRowsAndDamageThem() throws IOException {
        writeRows();
        TableFile table = getLastRowTable();
        closeStore();
        Files.write(directory.resolve("copies").resolve(table.getName() + ".copy.parity"), new byte[0]);
        TestFiles.flipBit(table.path(), table.byteCount() / 2, 0);
        reopenStore();
        return table;
    }

    private List<Row> writeRows() {
        List<Row> rows = IntStream.range(0, ROW_COUNT)
                .mapToObj(child -> new Row(createRow(1, child).key(), createValue(500)))
                .toList();
        writeBatch(rows.stream().<StoreOperation>map(StoreOperation.PutRow::new).toList());
        awaitCallback(store::flush);
        return rows;
    }

    private TableFile getLastRowTable() {
        return openStore.getDatabase().listLiveFiles().tables().stream()
                .filter(table -> RecordCodec.isRowKey(table.keys().start()))
                .toList()
                .getLast();
    }

    private boolean hasTableWith(byte[] value) {
        String text = new String(value, 100, 32, StandardCharsets.ISO_8859_1);
        return TestFiles.listFiles(directory, ".sst").stream().anyMatch(file -> {
            try {
                return Files.readString(file, StandardCharsets.ISO_8859_1).contains(text);
            } catch (NoSuchFileException _) {
                return false;
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        });
    }

    private byte[] createValue(int byteCount) {
        byte[] value = new byte[byteCount];
        random.nextBytes(value);
        return value;
    }
}
