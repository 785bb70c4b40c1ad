package io.arcstore.storage.documents;

import io.arcstore.storage.common.RocksErrors;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Snapshot;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The native objects of one opening of a {@link RocksDatabase}, and the order in which they end.
 *
 * <p>A compaction that finishes during the shutdown is installed without a call to the {@link RocksEventListener}, so the copy of the
 * manifest still names its input. Therefore no file is deleted between {@link #beginShutdown} and {@link #close}.
 */
final class RocksHandles {
    private static final Logger LOGGER = LoggerFactory.getLogger(RocksHandles.class);

    private final RocksDB rocks;
    private final ColumnFamilyHandle documents;
    private final ColumnFamilyHandle metadata;
    private volatile @Nullable ColumnFamilyHandle rows;
    private final Set<Snapshot> openSnapshots = ConcurrentHashMap.newKeySet();

    /** Guarded by this. */
    private boolean isShuttingDown;

    RocksHandles(RocksDB rocks, ColumnFamilyHandle documents, ColumnFamilyHandle metadata) {
        this.rocks = rocks;
        this.documents = documents;
        this.metadata = metadata;
    }

    RocksDB rocks() {
        return rocks;
    }

    ColumnFamilyHandle documents() {
        return documents;
    }

    ColumnFamilyHandle metadata() {
        return metadata;
    }

    /** Returns null until the store has got its first row. */
    @Nullable
    ColumnFamilyHandle findRows() {
        return rows;
    }

    void setRows(ColumnFamilyHandle handle) {
        rows = handle;
    }

    List<ColumnFamilyHandle> listFamilies() {
        ColumnFamilyHandle rowFamily = rows;
        return rowFamily == null ? List.of(documents, metadata) : List.of(documents, metadata, rowFamily);
    }

    Snapshot openSnapshot() {
        Snapshot snapshot = rocks.getSnapshot();
        openSnapshots.add(snapshot);
        return snapshot;
    }

    /** Does nothing if {@link #close} has released {@code snapshot}. */
    void releaseSnapshot(Snapshot snapshot) {
        if (openSnapshots.remove(snapshot)) {
            rocks.releaseSnapshot(snapshot);
        }
    }

    /** Cancels all flushes and compactions, also the manual ones, and does not wait for them. Any thread may call it. */
    synchronized void beginShutdown() {
        if (!isShuttingDown) {
            isShuttingDown = true;
            try {
                rocks.disableFileDeletions();
            } catch (RocksDBException exception) {
                throw RocksErrors.toFatalError(exception);
            }
            rocks.cancelAllBackgroundWork(false);
        }
    }

    /** Like {@link #beginShutdown}, and returns once the manifest is final. */
    void stopBackgroundWork() {
        beginShutdown();
        rocks.cancelAllBackgroundWork(true);
    }

    /** Must follow {@link #stopBackgroundWork} and an update of the manifest's copy. No thread may use a snapshot any more. */
    void close() {
        openSnapshots.forEach(this::releaseSnapshot);
        try (rocks) {
            rocks.enableFileDeletions();
            listFamilies().forEach(ColumnFamilyHandle::close);
            rocks.closeE();
        } catch (RocksDBException exception) {
            if (RocksErrors.hasStatus(exception, Status.Code.Aborted)) {
                throw new IllegalStateException("the database is still in use: " + exception.getMessage(), exception);
            }
            // As after a crash, the log has every batch that no table holds.
            LOGGER.warn("RocksDB reported a failure while it closed: {}", exception.getMessage());
        }
    }
}
