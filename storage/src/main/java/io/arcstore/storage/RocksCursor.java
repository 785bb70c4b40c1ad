package io.arcstore.storage;

import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.node.port.DocumentCursor;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/** A bounded RocksDB iterator. Inside one root it skips every file whose prefix filter excludes that root. */
final class RocksCursor implements DocumentCursor {
    /** Receives every key, and each value that fits, which saves two allocations per document. */
    private static final ThreadLocal<byte[]> BUFFER = ThreadLocal.withInitial(() -> new byte[16 << 10]);

    private final int lane;
    private final Interval interval;
    private final boolean isDescending;
    private final Slice lowerBound;
    private final Slice upperBound;
    private final ReadOptions readOptions;
    private final RocksIterator iterator;
    private final byte[] buffer = BUFFER.get();
    private @Nullable Position pendingBoundary;
    private @Nullable Position position;

    RocksCursor(RocksDB rocks, ReadOptions baseOptions, int lane, Interval interval, boolean isDescending) {
        this.lane = lane;
        this.interval = interval;
        this.isDescending = isDescending;
        boolean isInsideOneRoot =
                interval.start().getRootHash() == interval.end().getRootHash();
        lowerBound = new Slice(RecordCodec.encodeKey(lane, interval.start()));
        upperBound = new Slice(RecordCodec.encodeKey(lane, interval.end()));
        readOptions = new ReadOptions(baseOptions)
                .setIterateLowerBound(lowerBound)
                .setIterateUpperBound(upperBound)
                .setTotalOrderSeek(!isInsideOneRoot);
        iterator = rocks.newIterator(readOptions);
        pendingBoundary = isDescending ? interval.end() : interval.start();
    }

    @Override
    public @Nullable Position advance() {
        Position boundary = pendingBoundary;
        pendingBoundary = null;
        if (boundary != null) {
            position = seekBoundary(boundary);
        } else if (position != null) {
            position = stepIterator();
        }
        return position;
    }

    @Override
    public StoredDocument getDocument() {
        Position current = getPosition();
        int length = iterator.value(buffer);
        return RecordCodec.decodeDocument(current, length <= buffer.length ? buffer : iterator.value(), length);
    }

    /** Returns the logical size of the current document, without copying it. */
    int getByteCount() {
        return RecordCodec.getByteCount(getPosition(), iterator.value(buffer, 0, 0));
    }

    @Override
    public void skipTo(Position boundary) {
        pendingBoundary = boundary;
    }

    @Override
    public void close() {
        position = null;
        pendingBoundary = null;
        iterator.close();
        readOptions.close();
        lowerBound.close();
        upperBound.close();
    }

    private Position getPosition() {
        return Objects.requireNonNull(position, "the cursor is not at a document");
    }

    private @Nullable Position seekBoundary(Position boundary) {
        Interval remaining = interval.intersect(
                isDescending ? new Interval(interval.start(), boundary) : new Interval(boundary, interval.end()));
        if (remaining.isEmpty()) {
            return null;
        }
        if (!isDescending) {
            iterator.seek(RecordCodec.encodeKey(lane, remaining.start()));
            return readPosition();
        }
        iterator.seekForPrev(RecordCodec.encodeKey(lane, remaining.end()));
        Position found = readPosition();
        return remaining.end().equals(found) ? stepIterator() : found;
    }

    private @Nullable Position stepIterator() {
        if (isDescending) {
            iterator.prev();
        } else {
            iterator.next();
        }
        return readPosition();
    }

    private @Nullable Position readPosition() {
        if (iterator.isValid()) {
            int keyLength = iterator.key(buffer);
            return new Position(Arrays.copyOfRange(buffer, 1, keyLength));
        }
        try {
            iterator.status();
            return null;
        } catch (RocksDBException exception) {
            throw RocksDatabase.translateException(exception);
        }
    }
}
