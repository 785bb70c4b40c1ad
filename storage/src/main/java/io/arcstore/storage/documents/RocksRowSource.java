package io.arcstore.storage.documents;

import io.arcstore.model.row.Row;
import io.arcstore.model.row.RowKey;
import io.arcstore.model.row.RowRange;
import io.arcstore.storage.api.RowSource;
import io.arcstore.storage.encoding.RecordCodec;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/** The rows in one snapshot of the database. */
record RocksRowSource(SharedSnapshot snapshot) implements RowSource {
    /** A read into this array returns only the length of a value. */
    private static final byte[] NO_BYTES = {};

    /** A skipped value is read and decompressed with its block, but not copied. */
    private static final int SKIPPED_BYTES_PER_READ_BYTE = 16;

    @Override
    public @Nullable Row findRow(RowKey key) {
        RocksDatabase database = snapshot.getDatabase();
        ColumnFamilyHandle rows = database.findRows();
        try {
            byte[] value = rows == null
                    ? null
                    : database.rocks().get(rows, snapshot.getReadOptions(), RecordCodec.encodeKey(key));
            return value == null ? null : new Row(key, value);
        } catch (RocksDBException exception) {
            if (database.restoreAfterFailure(exception)) {
                return findRow(key);
            }
            throw database.reportFailure(exception);
        }
    }

    @Override
    public void visitRows(RowRange range, Predicate<Row> visitor) {
        visitKeys(range, (key, value, _) -> visitor.test(new Row(key, value.get())));
    }

    @Override
    public void visitKeys(RowRange range, KeyVisitor visitor) {
        iterateRows(
                range,
                /* isDescending= */ false,
                (key, iterator) -> visitor.visitKey(
                        RowKey.decode(key), iterator::value, iterator.value(NO_BYTES) / SKIPPED_BYTES_PER_READ_BYTE));
    }

    @Override
    public void visitEncodedKeys(RowRange range, boolean isDescending, Predicate<byte[]> visitor) {
        iterateRows(range, isDescending, (key, _) -> visitor.test(key));
    }

    private void iterateRows(RowRange range, boolean isDescending, BiPredicate<byte[], RocksIterator> visitor) {
        RocksDatabase database = snapshot.getDatabase();
        ColumnFamilyHandle rows = database.findRows();
        if (rows == null) {
            return;
        }
        byte[] lastKey = null;
        try (Slice start = new Slice(RecordCodec.encodeKey(RecordCodec.ROW_PREFIX, range.start()));
                Slice end = new Slice(RecordCodec.encodeKey(RecordCodec.ROW_PREFIX, range.end()));
                ReadOptions options = new ReadOptions(snapshot.getReadOptions())
                        .setIterateLowerBound(start)
                        .setIterateUpperBound(end);
                RocksIterator iterator = database.rocks().newIterator(rows, options)) {
            Runnable seek = isDescending ? iterator::seekToLast : iterator::seekToFirst;
            Runnable advance = isDescending ? iterator::prev : iterator::next;
            for (seek.run(); iterator.isValid(); advance.run()) {
                lastKey = RecordCodec.decodeKeySuffix(iterator.key());
                if (!visitor.test(lastKey, iterator)) {
                    return;
                }
            }
            iterator.status();
        } catch (RocksDBException exception) {
            if (!database.restoreAfterFailure(exception)) {
                throw database.reportFailure(exception);
            }
            RowRange rest = lastKey == null
                    ? range
                    : isDescending
                            ? new RowRange(range.start(), lastKey)
                            : range.startAt(RecordCodec.getSuccessor(lastKey));
            iterateRows(rest, isDescending, visitor);
        }
    }
}
