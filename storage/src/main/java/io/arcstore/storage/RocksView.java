package io.arcstore.storage;

import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.node.port.DocumentCursor;
import io.arcstore.node.port.StoreView;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** The view of one read task. Closing it closes the cursors that the task left open. */
final class RocksView implements StoreView, AutoCloseable {
    private final RocksDB rocks;
    private final ReadOptions readOptions;
    private final @Nullable Consumer<KeyRange> tombstoneListener;
    private final Map<RootKey, List<Interval>> emptyIntervalsByRoot;
    private final List<RocksCursor> cursors = new ArrayList<>();

    RocksView(SharedSnapshot snapshot, @Nullable Consumer<KeyRange> tombstoneListener) {
        this.tombstoneListener = tombstoneListener;
        emptyIntervalsByRoot = snapshot.getEmptyIntervals();
        rocks = snapshot.getRocks();
        readOptions = snapshot.getReadOptions();
    }

    @Override
    public @Nullable StoredDocument findDocument(int lane, Position position) {
        try {
            byte[] value = rocks.get(readOptions, RecordCodec.encodeKey(lane, position));
            return value == null ? null : RecordCodec.decodeDocument(position, value, value.length);
        } catch (RocksDBException exception) {
            throw RocksDatabase.translateException(exception);
        }
    }

    @Override
    public DocumentCursor openCursor(int lane, Interval interval, boolean isDescending) {
        List<Interval> emptyIntervals =
                emptyIntervalsByRoot.get(new RootKey(lane, interval.start().getRootHash()));
        return emptyIntervals == null
                ? openRocksCursor(lane, interval, isDescending)
                : new ConcatenatedCursor(
                        interval, emptyIntervals, isDescending, part -> openRocksCursor(lane, part, isDescending));
    }

    @Override
    public @Nullable Interval findDamagedInterval(int lane, Interval interval) {
        return null;
    }

    RocksCursor openRocksCursor(int lane, Interval interval, boolean isDescending) {
        RocksCursor cursor =
                new RocksCursor(rocks, readOptions, new KeyRange(lane, interval), isDescending, tombstoneListener);
        cursors.add(cursor);
        return cursor;
    }

    @Override
    public void close() {
        cursors.forEach(RocksCursor::close);
    }
}
