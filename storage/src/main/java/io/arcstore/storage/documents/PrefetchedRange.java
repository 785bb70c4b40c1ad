package io.arcstore.storage.documents;

import io.arcstore.model.EncodedDocument;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.storage.api.DocumentCursor;
import io.arcstore.storage.documents.RootIteratorPool.RootIterator;
import io.arcstore.storage.encoding.KeyRange;
import io.arcstore.storage.encoding.RecordCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Snapshot;

/**
 * The stored values at the start of a range inside one root, from one forward scan. That costs less than a lookup for each
 * document and a reverse scan for each collection. See journal/compressed-values.md.
 */
final class PrefetchedRange {
    static final int MAX_DOCUMENT_COUNT = 48;
    private static final int MAX_VALUE_BYTES = 64 << 10;

    private final DictionaryTable dictionaries;
    private final int keyPrefix;
    private final List<Position> positions = new ArrayList<>(16);
    private final List<EncodedDocument> documents = new ArrayList<>(16);

    /** The interval whose documents are all in {@link #positions}. */
    private Interval covered;

    private PrefetchedRange(DictionaryTable dictionaries, KeyRange range) {
        this.dictionaries = dictionaries;
        keyPrefix = range.keyPrefix();
        covered = range.interval();
    }

    /** Returns null if the scan meets damage or many tombstones, which the ordinary reads then handle. */
    static @Nullable PrefetchedRange readRange(RocksDatabase database, Snapshot snapshot, KeyRange range) {
        RootIterator iterator = database.getRootIterators().acquireIterator(database.rocks(), snapshot);
        boolean isReusable = false;
        try {
            PrefetchedRange prefetched = new PrefetchedRange(database.getDictionaries(), range);
            isReusable = prefetched.copyValues(iterator.seekRange(range, snapshot));
            return prefetched;
        } catch (RocksDBException _) {
            return null;
        } finally {
            database.getRootIterators().releaseIterator(iterator, isReusable);
        }
    }

    boolean coversInterval(int otherKeyPrefix, Interval interval) {
        return keyPrefix == otherKeyPrefix && covered.encloses(interval);
    }

    boolean coversPosition(int otherKeyPrefix, Position position) {
        return keyPrefix == otherKeyPrefix && covered.contains(position);
    }

    @Nullable
    EncodedDocument findDocument(Position position) {
        int index = Collections.binarySearch(positions, position);
        return index < 0 ? null : documents.get(index);
    }

    DocumentCursor openCursor(Interval interval, boolean isDescending) {
        return new Cursor(findIndex(interval.start()), findIndex(interval.end()), isDescending);
    }

    /** Returns false if it has stopped at {@link #MAX_VALUE_BYTES}. */
    private boolean copyValues(RocksIterator iterator) throws RocksDBException {
        byte[] buffer = RocksCursor.getThreadBuffer();
        int remainingBytes = MAX_VALUE_BYTES;
        for (; iterator.isValid(); iterator.next()) {
            Position position = new Position(Arrays.copyOfRange(buffer, 1, iterator.key(buffer)));
            if (!position.isBefore(covered.end())) {
                return true;
            }
            int length = iterator.value(buffer);
            remainingBytes -= length;
            if (remainingBytes < 0 || positions.size() == MAX_DOCUMENT_COUNT) {
                covered = new Interval(covered.start(), position);
                return remainingBytes >= 0;
            }
            positions.add(position);
            documents.add(
                    RecordCodec.decodeValue(position, length <= buffer.length ? buffer : iterator.value(), length));
        }
        iterator.status();
        return true;
    }

    /** Returns the index of the first position that is not before {@code boundary}. */
    private int findIndex(Position boundary) {
        int index = Collections.binarySearch(positions, boundary);
        return index < 0 ? -1 - index : index;
    }

    private final class Cursor implements DocumentCursor {
        private final boolean isDescending;

        // The indexes that remain.
        private int startIndex;
        private int endIndex;

        private int currentIndex = -1;

        Cursor(int startIndex, int endIndex, boolean isDescending) {
            this.startIndex = startIndex;
            this.endIndex = endIndex;
            this.isDescending = isDescending;
        }

        @Override
        public @Nullable Position advance() {
            if (startIndex >= endIndex) {
                currentIndex = -1;
                return null;
            }
            currentIndex = isDescending ? --endIndex : startIndex++;
            return positions.get(currentIndex);
        }

        @Override
        public StoredDocument getDocument() {
            return dictionaries.decompressDocument(getEncodedDocument());
        }

        @Override
        public EncodedDocument getEncodedDocument() {
            return documents.get(currentIndex);
        }

        @Override
        public void skipTo(Position boundary) {
            if (isDescending) {
                endIndex = Math.min(endIndex, findIndex(boundary));
            } else {
                startIndex = Math.max(startIndex, findIndex(boundary));
            }
        }

        @Override
        public void close() {}
    }
}
