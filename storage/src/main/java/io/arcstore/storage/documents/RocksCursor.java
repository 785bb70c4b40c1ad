package io.arcstore.storage.documents;

import io.arcstore.model.EncodedDocument;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.storage.api.DocumentCursor;
import io.arcstore.storage.common.RocksErrors;
import io.arcstore.storage.encoding.KeyRange;
import io.arcstore.storage.encoding.RecordCodec;
import io.arcstore.storage.encoding.StoredUsage;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;

/** A bounded RocksDB iterator. Inside one root it skips every file whose prefix filter excludes that root. */
final class RocksCursor implements DocumentCursor {
    /** A step over more deleted or overwritten entries than this is reported. */
    static final int MAX_UNREPORTED_TOMBSTONES = 128;

    static final int BUFFER_BYTES = 16 << 10;

    /** Receives every key, and each value that fits, which saves two allocations per document. */
    private static final ThreadLocal<byte[]> BUFFER = ThreadLocal.withInitial(() -> new byte[BUFFER_BYTES]);

    private final int keyPrefix;
    private final Interval interval;
    private final boolean isDescending;
    private final Slice lowerBound;
    private final Slice upperBound;
    private final ReadOptions readOptions;
    private final RocksDatabase database;
    private final @Nullable Consumer<KeyRange> tombstoneListener;
    private final byte[] buffer = BUFFER.get();
    private RocksIterator iterator;
    private @Nullable Position pendingBoundary;
    private @Nullable Position position;
    /** A failed iterator must not move again. */
    private @Nullable RuntimeException failure;

    /** @param tombstoneListener receives the first long run of tombstones that the cursor steps over */
    RocksCursor(
            RocksDatabase database,
            ReadOptions baseOptions,
            KeyRange range,
            boolean isDescending,
            @Nullable Consumer<KeyRange> tombstoneListener) {
        this.database = database;
        this.tombstoneListener = tombstoneListener;
        this.keyPrefix = range.keyPrefix();
        this.interval = range.interval();
        this.isDescending = isDescending;
        boolean isInsideOneRoot =
                interval.start().getRootHash() == interval.end().getRootHash();
        lowerBound = new Slice(range.encodeStart());
        upperBound = new Slice(range.encodeEnd());
        readOptions = new ReadOptions(baseOptions)
                .setIterateLowerBound(lowerBound)
                .setIterateUpperBound(upperBound)
                .setMaxSkippableInternalKeys(tombstoneListener == null ? 0 : MAX_UNREPORTED_TOMBSTONES)
                .setTotalOrderSeek(!isInsideOneRoot);
        iterator = database.rocks().newIterator(readOptions);
        pendingBoundary = isDescending ? interval.end() : interval.start();
    }

    /** Returns a buffer that holds any key. Each call of a cursor on this thread overwrites it. */
    static byte[] getThreadBuffer() {
        return BUFFER.get();
    }

    @Override
    public @Nullable Position advance() {
        if (failure != null) {
            throw failure;
        }
        Position boundary = pendingBoundary;
        pendingBoundary = null;
        try {
            if (boundary != null) {
                position = moveIterator(boundary, true);
            } else if (position != null) {
                position = moveIterator(position, false);
            }
            return position;
        } catch (RocksDBException exception) {
            if (!database.restoreAfterFailure(exception)) {
                failure = database.reportFailure(exception);
                throw failure;
            }
        }
        reopenIterator();
        pendingBoundary = boundary != null ? boundary : getBoundaryAfter(getPosition());
        return advance();
    }

    @Override
    public StoredDocument getDocument() {
        return database.getDictionaries().decompressDocument(getEncodedDocument());
    }

    @Override
    public EncodedDocument getEncodedDocument() {
        Position current = getPosition();
        int length = iterator.value(buffer);
        return RecordCodec.decodeValue(current, length <= buffer.length ? buffer : iterator.value(), length);
    }

    /** Returns the usage of the current document, without copying it. */
    StoredUsage getUsage() {
        return RecordCodec.decodeUsage(getPosition(), buffer, iterator.value(buffer, 0, RecordCodec.MAX_HEADER_BYTES));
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

    /** Returns the boundary from which a seek continues the scan after the document at {@code current}. */
    private Position getBoundaryAfter(Position current) {
        return isDescending ? current : current.getSuccessor();
    }

    private void reopenIterator() {
        iterator.close();
        iterator = database.rocks().newIterator(readOptions);
    }

    /** Seeks the boundary {@code origin}, or steps on from the document at {@code origin}. */
    private @Nullable Position moveIterator(Position origin, boolean isSeek) throws RocksDBException {
        try {
            return isSeek ? seekBoundary(origin) : stepIterator();
        } catch (RocksDBException exception) {
            if (tombstoneListener == null || !RocksErrors.hasStatus(exception, Status.Code.Incomplete)) {
                throw exception;
            }
        }
        readOptions.setMaxSkippableInternalKeys(0);
        reopenIterator();
        Position found = seekBoundary(isSeek ? origin : getBoundaryAfter(origin));
        Interval skipped = isDescending
                ? new Interval(found == null ? interval.start() : found, origin)
                : new Interval(origin, found == null ? interval.end() : found.getSuccessor());
        tombstoneListener.accept(new KeyRange(keyPrefix, skipped.intersect(interval)));
        return found;
    }

    private @Nullable Position seekBoundary(Position boundary) throws RocksDBException {
        Interval remaining = interval.intersect(
                isDescending ? new Interval(interval.start(), boundary) : new Interval(boundary, interval.end()));
        if (remaining.isEmpty()) {
            return null;
        }
        if (!isDescending) {
            iterator.seek(RecordCodec.encodeKey(keyPrefix, remaining.start()));
            return readPosition();
        }
        iterator.seekForPrev(RecordCodec.encodeKey(keyPrefix, remaining.end()));
        Position found = readPosition();
        return remaining.end().equals(found) ? stepIterator() : found;
    }

    private @Nullable Position stepIterator() throws RocksDBException {
        if (isDescending) {
            iterator.prev();
        } else {
            iterator.next();
        }
        return readPosition();
    }

    private @Nullable Position readPosition() throws RocksDBException {
        if (!iterator.isValid()) {
            iterator.status();
            return null;
        }
        int keyLength = iterator.key(buffer);
        return new Position(Arrays.copyOfRange(buffer, 1, keyLength));
    }
}
