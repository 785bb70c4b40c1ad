package io.arcstore.storage.documents;

import io.arcstore.storage.api.StoreOperation;
import io.arcstore.storage.common.CallbackDispatcher;
import io.arcstore.storage.common.WorkerPool;
import io.arcstore.storage.encoding.KeyRange;
import io.arcstore.storage.encoding.StoredUsage;
import java.io.IOException;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * Orders all changes of a store, and publishes a snapshot after each batch for the readers to share. Its state belongs to
 * the holder of the write lock: a task of the writer thread or, between two of those, a salvage.
 */
final class StoreWriter implements AutoCloseable {
    static final int LARGE_DOCUMENT_BYTES = 512 << 10;

    private final RocksDatabase database;
    private final SizeReader sizeReader;
    private final UsageTable usage;
    private final UsageMeasurer measurer;
    private final DamageTable damage;
    private final SpaceReclaimer reclaimer;
    private final StoreSpaceMonitor spaceMonitor;
    private final EmptyIntervalTracker emptyIntervalTracker = new EmptyIntervalTracker();
    private final Lock writeLock = new ReentrantLock(true);
    private final WorkerPool thread;
    /** A batch that starts before this time finds the writer busy for over a third of its time. */
    private long busyUntilNanos = System.nanoTime();

    /** Reused, so that its native buffer is allocated once, unless a batch is larger than its share of the memory. */
    private WriteBatch writeBatch = new WriteBatch();

    private volatile State latestState;

    /** A snapshot after {@code batchCount} calls of {@link #writeBatch}. */
    record State(SharedSnapshot snapshot, long batchCount) {}

    interface BatchFiller {
        void fillBatch(WriteBatch batch) throws RocksDBException;
    }

    interface Ingestion {
        /** Returns the ranges that were lost because a file of the import is damaged. */
        List<KeyRange> ingestTables() throws IOException, RocksDBException;
    }

    StoreWriter(
            RocksDatabase database,
            UsageTable usage,
            SpaceReclaimer reclaimer,
            StoreSpaceMonitor spaceMonitor,
            WorkerPool bulkReader,
            CallbackDispatcher dispatcher) {
        this.database = database;
        this.usage = usage;
        this.reclaimer = reclaimer;
        this.spaceMonitor = spaceMonitor;
        sizeReader = new SizeReader(database);
        damage = new DamageTable(database);
        thread = new WorkerPool("arcstore-store-writer", 1, dispatcher, writeLock);
        measurer =
                new UsageMeasurer(usage, bulkReader, update -> submitTask(() -> writeInternalBatch(_ -> update.run())));
        latestState = new State(captureLatestState(), 0);
    }

    /** Publishes the stored usage, and resumes its measurements. */
    void start() {
        writeLock.lock();
        try {
            publishUsage();
        } finally {
            writeLock.unlock();
        }
    }

    /** Runs {@code task} on the writer thread, after all earlier ones. */
    void submitTask(WorkerPool.Task task) {
        thread.submitTask(task);
    }

    /** Only a task of the writer thread calls it. */
    void writeBatch(List<StoreOperation> operations) throws RocksDBException {
        applyBatch(operations, latestState.batchCount() + 1);
    }

    /** Runs {@code filler} under the write lock, and writes a batch that does not count as one. Any thread may call it. */
    void writeInternalBatch(BatchFiller filler) throws RocksDBException {
        writeLock.lock();
        try {
            filler.fillBatch(writeBatch);
            applyBatch(List.of(), latestState.batchCount());
        } finally {
            writeLock.unlock();
        }
    }

    /** Like {@link #writeInternalBatch}, for {@code operations}. */
    void writeInternalOperations(List<StoreOperation> operations) throws RocksDBException {
        writeLock.lock();
        try {
            applyBatch(operations, latestState.batchCount());
        } finally {
            writeLock.unlock();
        }
    }

    /**
     * Runs {@code ingestion}, and writes the final operations in a batch that does not count as one. Any thread may call it.
     *
     * @param importedUsage null if it is unknown, so that the arc is measured
     */
    void commitImport(PreparedImport prepared, @Nullable StoredUsage importedUsage, Ingestion ingestion)
            throws IOException, RocksDBException {
        writeLock.lock();
        try {
            List<KeyRange> lostRanges = ingestion.ingestTables();
            lostRanges.forEach(damage::markRange);
            if (importedUsage == null || !lostRanges.isEmpty()) {
                usage.invalidateCounter(prepared.arcId());
            } else {
                usage.recordImport(prepared.arcId(), importedUsage);
            }
            emptyIntervalTracker.clear();
            applyBatch(prepared.listFinalOperations(), latestState.batchCount());
        } finally {
            writeLock.unlock();
        }
    }

    /** Removes the document tables that a {@link TableSalvage} has made redundant. */
    void removeTables(Set<String> names) throws IOException, RocksDBException {
        // The counters include the documents under marks, which change with the removal.
        BatchFiller invalidation = _ -> usage.invalidateCounters(
                counter -> damage.overlapsUnreadableRange(new KeyRange(counter.keyPrefix(), counter.interval())));
        writeLock.lock();
        try {
            writeInternalBatch(invalidation);
            database.flushMemtables(true);
            database.reopenWithoutTables(names, () -> {
                emptyIntervalTracker.clear();
                publishState(latestState.batchCount());
            });
            writeInternalBatch(invalidation);
        } finally {
            writeLock.unlock();
        }
    }

    /** Restarts the measurements that met damage, or lost their snapshot to a removal of tables. */
    void endSalvage() throws RocksDBException {
        writeInternalBatch(_ -> {
            damage.clearUnreadableRanges();
            usage.invalidateCounters(counter -> !counter.isMeasured());
        });
    }

    /** Only the holder of the write lock may use the result. */
    DamageTable getDamageTable() {
        return damage;
    }

    boolean hasMarks() {
        return latestState.snapshot().hasMarks();
    }

    /** Returns the latest state, whose snapshot the caller releases. */
    State retainLatestState() {
        State state = latestState;
        while (!state.snapshot().tryRetain()) {
            state = latestState;
        }
        return state;
    }

    /** Takes a snapshot that bypasses the block cache. Only the holder of the write lock calls it. */
    SharedSnapshot captureBulkSnapshot() {
        return new SharedSnapshot(database, false, hasMarks());
    }

    /** The dispatcher must be stopped, and the readers must have ended. */
    @Override
    public void close() {
        thread.close();
        sizeReader.close();
        latestState.snapshot().release();
        writeBatch.close();
    }

    private void applyBatch(List<StoreOperation> operations, long batchCount) throws RocksDBException {
        LongSummaryStatistics documentBytes = measureDocuments(operations);
        if (documentBytes.getMax() >= LARGE_DOCUMENT_BYTES) {
            spaceMonitor.awaitTopLevelCompaction();
        }
        long batchBytes = documentBytes.getSum();
        boolean isOversized = batchBytes > database.options().getMaxMemtableTotalBytes() / 16;
        if (isOversized) {
            // RocksDB starts to flush a full memtable only at the next write, so this empty one makes the wait
            // effective.
            database.writeBatch(writeBatch);
        }
        spaceMonitor.awaitFreeMemtable(batchBytes);
        if (isOversized) {
            replaceWriteBatch(Math.toIntExact(2 * batchBytes));
        }
        long startNanos = System.nanoTime();
        new BatchTranslator(
                        database,
                        latestState.snapshot().getReadOptions(),
                        sizeReader,
                        usage,
                        damage,
                        reclaimer,
                        emptyIntervalTracker,
                        writeBatch)
                .translateBatch(operations, startNanos - busyUntilNanos < 0);

        database.writeBatch(writeBatch);
        long endNanos = System.nanoTime();
        busyUntilNanos = endNanos + 2 * (endNanos - startNanos);
        writeBatch.clear();
        if (isOversized) {
            replaceWriteBatch(0);
        }
        for (StoreOperation operation : operations) {
            if (operation instanceof StoreOperation.AddDictionary addition) {
                database.getDictionaries().addDictionary(addition.dictionary());
            }
        }
        publishState(batchCount);
        publishUsage();
        reclaimer.startReclamation();
    }

    private void publishState(long batchCount) {
        SharedSnapshot previous = latestState.snapshot();
        latestState = new State(captureLatestState(), batchCount);
        previous.release();
    }

    private void publishUsage() {
        usage.forEachChange(reclaimer::recordUsage);
        usage.publishChanges((arcId, counter) -> measurer.startMeasurement(arcId, counter, captureBulkSnapshot()));
    }

    /** Only the part of {@code capacityBytes} that is written becomes resident, whereas growing would copy the buffer. */
    private void replaceWriteBatch(int capacityBytes) {
        writeBatch.close();
        writeBatch = new WriteBatch(capacityBytes);
    }

    private static LongSummaryStatistics measureDocuments(List<StoreOperation> operations) {
        return operations.stream()
                .mapToLong(operation -> switch (operation) {
                    case StoreOperation.PutDocument put -> put.document().getByteCount();
                    case StoreOperation.PutRow put -> put.row().getByteCount();
                    default -> 0;
                })
                .summaryStatistics();
    }

    private SharedSnapshot captureLatestState() {
        SharedSnapshot snapshot = new SharedSnapshot(database, true, damage.checkForMarks());
        // The probes skip the intervals that are already known, so they visit only the new tombstones.
        snapshot.setEmptyIntervals(emptyIntervalTracker.getEmptyIntervals());
        try (RocksView view = new RocksView(snapshot, null)) {
            emptyIntervalTracker.probeRuns(view);
        }
        snapshot.setEmptyIntervals(emptyIntervalTracker.getEmptyIntervals());
        return snapshot;
    }
}
