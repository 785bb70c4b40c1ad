package io.arcstore.storage.documents;

import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.storage.encoding.KeyRange;
import io.arcstore.storage.encoding.RecordCodec;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/**
 * The damaged intervals in one state of the database. Each is a metadata record, a mark, whose key has its key prefix and its
 * end and whose value is its start. Marks neither overlap nor touch.
 */
record DamageMarks(RocksDatabase database, ReadOptions readOptions) {
    static byte[] encodeKey(int keyPrefix, Position end) {
        return RecordCodec.encodeKey(RecordCodec.DAMAGE_PREFIX, RecordCodec.encodeKey(keyPrefix, end));
    }

    /** Returns the mark at an iterator of the metadata, or null if it is not at one. */
    static @Nullable KeyRange decodeMark(RocksIterator iterator) throws RocksDBException {
        iterator.status();
        if (!iterator.isValid() || iterator.key()[0] != RecordCodec.DAMAGE_PREFIX) {
            return null;
        }
        byte[] endKey = RecordCodec.decodeKeySuffix(iterator.key());
        return new KeyRange(
                RecordCodec.decodeKeyPrefix(endKey),
                new Interval(new Position(iterator.value()), new Position(RecordCodec.decodeKeySuffix(endKey))));
    }

    /** Returns the lowest marked part of {@code range} or, if descending, the highest. */
    @Nullable
    Interval findMarkedPart(KeyRange range, boolean isDescending) {
        Interval interval = range.interval();
        return database.readMetadata(readOptions, iterator -> {
                    iterator.seek(encodeKey(
                            range.keyPrefix(),
                            isDescending ? interval.end() : interval.start().getSuccessor()));
                    Interval part = intersectMark(decodeMark(iterator), range);
                    if (part == null && isDescending) {
                        iterator.seekForPrev(encodeKey(range.keyPrefix(), interval.end()));
                        part = intersectMark(decodeMark(iterator), range);
                    }
                    return Optional.ofNullable(part);
                })
                .orElse(null);
    }

    private static @Nullable Interval intersectMark(@Nullable KeyRange mark, KeyRange range) {
        return mark != null
                        && mark.keyPrefix() == range.keyPrefix()
                        && mark.interval().overlaps(range.interval())
                ? mark.interval().intersect(range.interval())
                : null;
    }
}
