package io.arcstore.storage.documents;

import io.arcstore.storage.common.CallbackDispatcher;
import io.arcstore.storage.common.WorkerPool;
import io.arcstore.storage.documents.FullCompactionSchedule.Horizon;
import io.arcstore.storage.encoding.StoredUsage;
import io.arcstore.storage.integrity.ParitySidecar;
import io.arcstore.storage.space.DataDisk;
import io.arcstore.storage.space.StoreFootprint;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Polls RocksDB on the thread of the {@link DataDisk}. It reports the footprint, starts the full compactions that are due,
 * pauses compactions while the disk is contended, and repeats a flush that found the disk full, which RocksDB does only for a compaction.
 */
final class StoreSpaceMonitor implements AutoCloseable {
    private static final long FLUSH_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    /** Well below the time after which a store counts as stalled. */
    private static final long MAX_BACKLOG_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Limits the writer to 8 MB/s. */
    private static final long BACKLOG_DELAY_NANOS_PER_BYTE = 125;

    private static final long MIN_BACKLOG_GARBAGE_BYTES = 512 << 20;

    private final RocksDatabase database;
    private final DataDisk disk;
    private final UsageTable usage;
    private final SpaceReclaimer reclaimer;
    private final CallbackDispatcher dispatcher;
    private final WorkerPool flushRetrier;
    private final WorkerPool pauser;
    private final AtomicBoolean isPaused = new AtomicBoolean();
    private final AtomicBoolean isFlushRequested = new AtomicBoolean();

    private volatile boolean isBacklogLarge;
    private volatile boolean hasLargeDocuments = true;

    // Guarded by disk.
    private TableStatistics tables = new TableStatistics(0, 0, 0);
    private long measuredVersion = -1;
    private StoreFootprint footprint = StoreFootprint.EMPTY;
    private boolean wasFlushAbandoned;

    StoreSpaceMonitor(
            RocksDatabase database,
            DataDisk disk,
            UsageTable usage,
            SpaceReclaimer reclaimer,
            CallbackDispatcher dispatcher) {
        this.database = database;
        this.disk = disk;
        this.usage = usage;
        this.reclaimer = reclaimer;
        this.dispatcher = dispatcher;
        flushRetrier = new WorkerPool("arcstore-flush-retry", 1, dispatcher);
        pauser = new WorkerPool("arcstore-compaction-pause", 1, dispatcher);
    }

    /** The usage counters must have been published. */
    void startPolling() {
        disk.setStorePoller(this::pollStore);
    }

    /**
     * Blocks the writer while all memtables are full, or a flush can make room for {@code batchBytes}. Inside RocksDB it would
     * also block the request that repeats a failed flush. It also delays the writer while compactions are far behind, or their debt takes the reserve of the disk.
     */
    void awaitFreeMemtable(long batchBytes) throws RocksDBException {
        long deadlineNanos =
                System.nanoTime() + Math.min(MAX_BACKLOG_DELAY_NANOS, batchBytes * BACKLOG_DELAY_NANOS_PER_BYTE);
        while ((isBacklogLarge || disk.isDebtUrgent()) && System.nanoTime() - deadlineNanos < 0) {
            LockSupport.parkNanos(FLUSH_POLL_NANOS);
        }
        long maxBytes = database.options().getMaxMemtableTotalBytes() - batchBytes;
        while (!dispatcher.isStopped()
                && database.rocks().getLongProperty("rocksdb.num-immutable-mem-table") > 0
                && database.rocks().getLongProperty("rocksdb.cur-size-all-mem-tables") > maxBytes) {
            LockSupport.parkNanos(FLUSH_POLL_NANOS);
        }
        for (ColumnFamilyHandle family : database.listFamilies()) {
            while (!dispatcher.isStopped()
                    && database.rocks().getLongProperty(family, "rocksdb.num-immutable-mem-table")
                            >= RocksOptions.MAX_MEMTABLE_COUNT) {
                LockSupport.parkNanos(FLUSH_POLL_NANOS);
            }
        }
    }

    /** Blocks the writer of large documents while level 0 has many files, because every cursor holds a block of each. */
    void awaitTopLevelCompaction() throws RocksDBException {
        while (!dispatcher.isStopped()
                && Long.parseLong(database.rocks().getProperty("rocksdb.num-files-at-level0"))
                        >= database.options().getMaxTopLevelFileCount()
                && database.rocks().getLongProperty("rocksdb.num-running-compactions") > 0) {
            LockSupport.parkNanos(FLUSH_POLL_NANOS);
        }
    }

    /** Returns whether a reader may meet a large block. */
    boolean hasLargeDocuments() {
        return hasLargeDocuments;
    }

    @Override
    public void close() {
        disk.setStorePoller(null);
        pauser.close();
        flushRetrier.close();
    }

    private StoreFootprint pollStore() {
        // A reopening can wait for the monitor of the disk, which this thread holds.
        if (!database.getAccessLock().tryLock()) {
            return footprint;
        }
        try {
            if (database.isOpen()) {
                footprint = inspectDatabase(database.rocks(), database.metadata());
            }
        } catch (RocksDBException _) {
            // A table file is unreadable. The last footprint stays in force until that is repaired.
        } finally {
            database.getAccessLock().unlock();
        }
        return footprint;
    }

    private StoreFootprint inspectDatabase(RocksDB rocks, ColumnFamilyHandle metadata) throws RocksDBException {
        pauseIfContended();
        boolean isFlushDue = rocks.getAggregatedLongProperty("rocksdb.num-immutable-mem-table") > 0;
        retryFlush(isFlushDue && rocks.getLongProperty("rocksdb.num-running-flushes") == 0);
        long version = rocks.getLongProperty("rocksdb.current-super-version-number");
        if (version != measuredVersion) {
            measuredVersion = version;
            tables = TableStatistics.measureTables(rocks);
        }
        StoredUsage live = usage.sumPublished();
        hasLargeDocuments = live.largeCount() > 0;
        long garbageBytes = tables.estimateGarbageBytes(live, usage.computeMaxError());
        isBacklogLarge = tables.topLevelBytes() > disk.getAvailableBytes() / 16
                || (reclaimer.isBusy() && garbageBytes > Math.max(MIN_BACKLOG_GARBAGE_BYTES, tables.fileBytes() / 2));
        reclaimer.reportGarbage(Horizon.measureHorizon(rocks), tables.fileBytes(), garbageBytes);
        long metadataBytes = rocks.getLongProperty(metadata, "rocksdb.live-sst-files-size");
        long compactionBytes = database.options().getCompactionBytes(tables.topLevelBytes());
        // The tables of rows take used space, but add nothing to the capacity for documents.
        ColumnFamilyHandle rows = database.findRows();
        long rowCompactionBytes = rows == null
                ? 0
                : Math.min(
                        rocks.getLongProperty(rows, "rocksdb.live-sst-files-size"),
                        database.options().getCompactionBytes(0));
        long outputBytes = Math.min(tables.fileBytes(), database.options().getCompactionBytes(0));
        long backlogBytes = Math.min(tables.fileBytes(), compactionBytes) - outputBytes;
        boolean isCompactionRunning = rocks.getLongProperty("rocksdb.num-running-compactions") > 0;
        disk.setCompactionState(
                (int) ((outputBytes + backlogBytes + rowCompactionBytes)
                        / database.options().getTargetTableBytes()),
                isCompactionRunning);
        return new StoreFootprint(
                ParitySidecar.addSidecarBytes(tables.fileBytes()),
                tables.getCompressionRatio(live),
                ParitySidecar.addSidecarBytes(rocks.getAggregatedLongProperty("rocksdb.cur-size-all-mem-tables")
                        + metadataBytes
                        + rowCompactionBytes),
                ParitySidecar.addSidecarBytes(compactionBytes),
                ParitySidecar.addSidecarBytes(database.measureTransientBytes()),
                ParitySidecar.addSidecarBytes(backlogBytes),
                database.measureWrittenBytes(),
                isFlushDue
                        || reclaimer.isBusy()
                        || rocks.getAggregatedLongProperty("rocksdb.compaction-pending") > 0
                        || isCompactionRunning);
    }

    private void pauseIfContended() {
        if (disk.isContended() && !isPaused.getAndSet(true)) {
            pauser.submitTask(() -> {
                database.pauseWhileContended();
                isPaused.set(false);
            });
        }
    }

    /** A flush that is about to start looks abandoned too, but not in two successive polls. */
    private void retryFlush(boolean isFlushAbandoned) {
        if (isFlushAbandoned && wasFlushAbandoned && !isFlushRequested.getAndSet(true)) {
            flushRetrier.submitTask(() -> {
                disk.runWithSpace(database::repeatFlush);
                isFlushRequested.set(false);
            });
        }
        wasFlushAbandoned = isFlushAbandoned;
    }
}
