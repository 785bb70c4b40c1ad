package io.arcstore.storage.documents;

import io.arcstore.model.EncodedDocument;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.storage.api.DamagedDataException;
import io.arcstore.storage.api.DocumentCursor;
import io.arcstore.storage.api.RowSource;
import io.arcstore.storage.api.StoreView;
import io.arcstore.storage.encoding.KeyRange;
import io.arcstore.storage.encoding.RecordCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.Snapshot;

/** The view of one read task. Closing it closes the cursors that the task left open. */
final class RocksView implements StoreView, AutoCloseable {
    private final SharedSnapshot snapshot;
    private final RocksDatabase database;
    private final @Nullable Consumer<KeyRange> tombstoneListener;
    private final Map<RootKey, List<Interval>> emptyIntervalsByRoot;
    private final List<DocumentCursor> cursors = new ArrayList<>();
    private @Nullable PrefetchedRange prefetched;

    RocksView(SharedSnapshot snapshot, @Nullable Consumer<KeyRange> tombstoneListener) {
        this.tombstoneListener = tombstoneListener;
        emptyIntervalsByRoot = snapshot.getEmptyIntervals();
        this.snapshot = snapshot;
        database = snapshot.getDatabase();
    }

    @Override
    public void prefetchInterval(int keyPrefix, Interval interval) {
        long rootHash = interval.start().getRootHash();
        Snapshot current = snapshot.findSnapshot();
        // The highest hash has no successor to bound the iterator.
        if (current != null
                && rootHash == interval.end().getRootHash()
                && rootHash != -1
                && !snapshot.hasMarks()
                && !emptyIntervalsByRoot.containsKey(new RootKey(keyPrefix, rootHash))) {
            prefetched = PrefetchedRange.readRange(database, current, new KeyRange(keyPrefix, interval));
        }
    }

    @Override
    public @Nullable StoredDocument findDocument(int keyPrefix, Position position) {
        EncodedDocument document = findEncodedDocument(keyPrefix, position);
        return document == null ? null : database.getDictionaries().decompressDocument(document);
    }

    @Override
    public @Nullable EncodedDocument findEncodedDocument(int keyPrefix, Position position) {
        if (prefetched != null && prefetched.coversPosition(keyPrefix, position)) {
            return prefetched.findDocument(position);
        }
        if (snapshot.hasMarks() && findDamagedInterval(keyPrefix, Interval.ofDocument(position)) != null) {
            throw new DamagedDataException("the position is in a damaged interval of key prefix " + keyPrefix);
        }
        try {
            byte[] value = database.rocks().get(snapshot.getReadOptions(), RecordCodec.encodeKey(keyPrefix, position));
            return value == null ? null : RecordCodec.decodeValue(position, value, value.length);
        } catch (RocksDBException exception) {
            if (database.restoreAfterFailure(exception)) {
                return findEncodedDocument(keyPrefix, position);
            }
            throw database.reportFailure(exception);
        }
    }

    @Override
    public DocumentCursor openCursor(int keyPrefix, Interval interval, boolean isDescending) {
        if (prefetched != null && prefetched.coversInterval(keyPrefix, interval)) {
            return prefetched.openCursor(interval, isDescending);
        }
        List<Interval> emptyIntervals =
                emptyIntervalsByRoot.get(new RootKey(keyPrefix, interval.start().getRootHash()));
        DocumentCursor cursor = emptyIntervals == null
                ? openRocksCursor(keyPrefix, interval, isDescending)
                : new ConcatenatedCursor(
                        interval, emptyIntervals, isDescending, part -> openRocksCursor(keyPrefix, part, isDescending));
        return snapshot.hasMarks()
                ? new MarkCheckingCursor(cursor, getMarks(), new KeyRange(keyPrefix, interval), isDescending)
                : cursor;
    }

    @Override
    public DocumentCursor openCursorIgnoringMarks(int keyPrefix, Interval interval) {
        DocumentCursor cursor = new ReadableVersionCursor(
                database,
                new KeyRange(keyPrefix, interval),
                openRocksCursor(keyPrefix, interval, false),
                position -> findDamagedInterval(keyPrefix, Interval.ofDocument(position)) != null);
        cursors.add(cursor);
        return cursor;
    }

    @Override
    public @Nullable Interval findDamagedInterval(int keyPrefix, Interval interval) {
        return snapshot.hasMarks() ? getMarks().findMarkedPart(new KeyRange(keyPrefix, interval), false) : null;
    }

    @Override
    public RowSource getRowSource() {
        return new RocksRowSource(snapshot);
    }

    /** Opens a cursor that ignores damage marks. */
    RocksCursor openRocksCursor(int keyPrefix, Interval interval, boolean isDescending) {
        RocksCursor cursor = new RocksCursor(
                database,
                snapshot.getReadOptions(),
                new KeyRange(keyPrefix, interval),
                isDescending,
                tombstoneListener);
        cursors.add(cursor);
        return cursor;
    }

    @Override
    public void close() {
        cursors.forEach(DocumentCursor::close);
    }

    private DamageMarks getMarks() {
        return new DamageMarks(database, snapshot.getReadOptions());
    }
}
