package io.arcstore.storage;

import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.storage.api.DamagedDataException;
import io.arcstore.storage.api.DocumentCursor;
import io.arcstore.storage.api.StoreView;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/** The view of one read task. Closing it closes the cursors that the task left open. */
final class RocksView implements StoreView, AutoCloseable {
    private final SharedSnapshot snapshot;
    private final RocksDatabase database;
    private final @Nullable Consumer<KeyRange> tombstoneListener;
    private final Map<RootKey, List<Interval>> emptyIntervalsByRoot;
    private final List<RocksCursor> cursors = new ArrayList<>();

    RocksView(SharedSnapshot snapshot, @Nullable Consumer<KeyRange> tombstoneListener) {
        this.tombstoneListener = tombstoneListener;
        emptyIntervalsByRoot = snapshot.getEmptyIntervals();
        this.snapshot = snapshot;
        database = snapshot.getDatabase();
    }

    @Override
    public @Nullable StoredDocument findDocument(int lane, Position position) {
        if (snapshot.hasMarks() && findDamagedInterval(lane, Interval.ofDocument(position)) != null) {
            throw new DamagedDataException("the position is in a damaged interval of lane " + lane);
        }
        try {
            byte[] value = database.rocks().get(snapshot.getReadOptions(), RecordCodec.encodeKey(lane, position));
            return value == null ? null : RecordCodec.decodeDocument(position, value, value.length);
        } catch (RocksDBException exception) {
            throw database.reportFailure(exception);
        }
    }

    @Override
    public DocumentCursor openCursor(int lane, Interval interval, boolean isDescending) {
        List<Interval> emptyIntervals =
                emptyIntervalsByRoot.get(new RootKey(lane, interval.start().getRootHash()));
        DocumentCursor cursor = emptyIntervals == null
                ? openRocksCursor(lane, interval, isDescending)
                : new ConcatenatedCursor(
                        interval, emptyIntervals, isDescending, part -> openRocksCursor(lane, part, isDescending));
        return snapshot.hasMarks()
                ? new MarkCheckingCursor(cursor, getMarks(), new KeyRange(lane, interval), isDescending)
                : cursor;
    }

    @Override
    public @Nullable Interval findDamagedInterval(int lane, Interval interval) {
        return snapshot.hasMarks() ? getMarks().findMarkedPart(new KeyRange(lane, interval), false) : null;
    }

    /** Opens a cursor that ignores damage marks. */
    RocksCursor openRocksCursor(int lane, Interval interval, boolean isDescending) {
        RocksCursor cursor = new RocksCursor(
                database, snapshot.getReadOptions(), new KeyRange(lane, interval), isDescending, tombstoneListener);
        cursors.add(cursor);
        return cursor;
    }

    @Override
    public void close() {
        cursors.forEach(RocksCursor::close);
    }

    private DamageMarks getMarks() {
        return new DamageMarks(database, snapshot.getReadOptions());
    }
}
