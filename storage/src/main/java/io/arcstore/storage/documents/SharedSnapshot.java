package io.arcstore.storage.documents;

import io.arcstore.model.Interval;
import io.arcstore.storage.api.DamagedDataException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.Snapshot;

/** A reference-counted RocksDB snapshot. Reads share one, because taking one locks the mutex of the database. */
final class SharedSnapshot {
    /** Each chunk of a bulk read has a new iterator, which would otherwise start with single blocks. */
    private static final int BULK_READAHEAD_BYTES = 128 << 10;

    private final RocksDatabase database;
    private final RocksHandles handles;
    private final boolean hasMarks;
    private final Snapshot snapshot;
    private final ReadOptions readOptions;
    private final AtomicInteger referenceCount = new AtomicInteger(1);
    private Map<RootKey, List<Interval>> emptyIntervals = Map.of();

    /** Takes a snapshot with one reference. */
    SharedSnapshot(RocksDatabase database, boolean isCacheFilled, boolean hasMarks) {
        this.database = database;
        this.hasMarks = hasMarks;
        handles = database.getHandles();
        snapshot = handles.openSnapshot();
        readOptions = new ReadOptions()
                .setSnapshot(snapshot)
                .setFillCache(isCacheFilled)
                .setReadaheadSize(isCacheFilled ? 0 : BULK_READAHEAD_BYTES);
    }

    RocksDatabase getDatabase() {
        return database;
    }

    /** Returns whether this snapshot has any of the {@link DamageMarks}. */
    boolean hasMarks() {
        return hasMarks;
    }

    /** Returns the options that read this snapshot. Nobody modifies them. */
    ReadOptions getReadOptions() {
        if (handles.rocks().isClosed()) {
            throw new DamagedDataException("the snapshot precedes the removal of a damaged table");
        }
        return readOptions;
    }

    /** Returns null after a reopening of the database. */
    @Nullable
    Snapshot findSnapshot() {
        return handles.rocks().isClosed() ? null : snapshot;
    }

    Map<RootKey, List<Interval>> getEmptyIntervals() {
        return emptyIntervals;
    }

    /** Declares intervals that hold no document in this snapshot, which must not be shared yet. */
    void setEmptyIntervals(Map<RootKey, List<Interval>> intervals) {
        emptyIntervals = intervals;
    }

    /** Adds a reference, unless the last one has been released. */
    boolean tryRetain() {
        return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
    }

    void release() {
        if (referenceCount.decrementAndGet() == 0) {
            readOptions.close();
            handles.releaseSnapshot(snapshot);
        }
    }
}
