package io.arcstore.storage.documents;

import io.arcstore.model.Extent;
import io.arcstore.model.row.Row;
import io.arcstore.model.row.RowPage;
import io.arcstore.model.row.RowRange;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.storage.api.DamagedDataException;
import io.arcstore.storage.api.RowView;
import io.arcstore.storage.api.StoreOperation;
import io.arcstore.storage.common.CallbackDispatcher;
import io.arcstore.storage.encoding.KeyRange;
import io.arcstore.storage.encoding.RecordCodec;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * Carries out each {@link StoreOperation.PurgeRows} in small batches, so that other writes continue. The batch of the operation
 * stores a record of it, and the last small batch deletes that, so a restart repeats an unfinished purge.
 */
final class RowPurger {
    private static final Codec<StoreOperation.PurgeRows> CODEC = Codec.of(StoreOperation.PurgeRows.class);
    private static final int STEP_BYTES = 256 << 10;

    private final RocksDatabase database;
    private final StoreWriter writer;
    private final CallbackDispatcher dispatcher;

    RowPurger(RocksDatabase database, StoreWriter writer, CallbackDispatcher dispatcher) {
        this.database = database;
        this.writer = writer;
        this.dispatcher = dispatcher;
    }

    /** Adds the record of {@code purge} to {@code batch}, unless the store has never held a row, and removes its marks. */
    static void recordPurge(
            StoreOperation.PurgeRows purge, RocksDatabase database, DamageTable damage, WriteBatch batch)
            throws RocksDBException {
        if (database.findRows() != null) {
            batch.put(database.metadata(), encodeKey(purge), new byte[0]);
        }
        for (int keyPrefix : damage.isActive() ? purge.listMarkPrefixes() : List.<Integer>of()) {
            KeyRange range = new KeyRange(keyPrefix, purge.extent().interval());
            // The end of a running salvage can expose rows that the purge has not seen.
            if (!damage.overlapsUnreadableRange(range)) {
                damage.recordWrite(range);
            }
        }
    }

    /** Completes the purges of the batches written so far. Only one thread at a time calls it, and without the write lock. */
    void completePurges() throws RocksDBException {
        List<StoreOperation.PurgeRows> purges = new ArrayList<>();
        database.scanMetadata(RecordCodec.ROW_PURGE_PREFIX, (key, _) -> purges.add(CODEC.decode(key)));
        for (StoreOperation.PurgeRows purge : purges) {
            boolean isComplete = deleteRows(purge);
            writer.writeInternalBatch(batch -> {
                batch.delete(database.metadata(), encodeKey(purge));
                if (!isComplete) {
                    purge.listMarkPrefixes()
                            .forEach(keyPrefix -> writer.getDamageTable()
                                    .markRange(new KeyRange(
                                            keyPrefix, purge.extent().interval())));
                }
            });
        }
    }

    /** Returns false if damage has hidden some rows. */
    private boolean deleteRows(StoreOperation.PurgeRows purge) throws RocksDBException {
        for (byte[] nextKey = RowRange.ALL.start(); nextKey != null; ) {
            dispatcher.checkNotStopped();
            RowPage page = readPage(purge.extent(), RowRange.ALL.startAt(nextKey));
            if (page == null) {
                return false;
            }
            List<StoreOperation> deletions = page.rows().stream()
                    .map(Row::key)
                    .filter(purge::deletesRow)
                    .<StoreOperation>map(StoreOperation.DeleteRow::new)
                    .toList();
            if (!deletions.isEmpty()) {
                writer.writeInternalOperations(deletions);
            }
            nextKey = page.nextKey();
        }
        return true;
    }

    /** Returns null at damage. */
    private @Nullable RowPage readPage(Extent extent, RowRange range) {
        database.getAccessLock().lock();
        SharedSnapshot snapshot = new SharedSnapshot(database, /* isCacheFilled= */ false, /* hasMarks= */ false);
        try {
            return RowView.scanIgnoringMarks(new RocksRowSource(snapshot), extent, range, STEP_BYTES);
        } catch (DamagedDataException _) {
            return null;
        } finally {
            snapshot.release();
            database.getAccessLock().unlock();
        }
    }

    private static byte[] encodeKey(StoreOperation.PurgeRows purge) {
        return RecordCodec.encodeKey(RecordCodec.ROW_PURGE_PREFIX, CODEC.encode(purge));
    }
}
