package io.arcstore.storage.documents;

import io.arcstore.model.Position;
import io.arcstore.storage.common.CallbackDispatcher;
import io.arcstore.storage.common.RocksErrors;
import io.arcstore.storage.common.WorkerPool;
import io.arcstore.storage.documents.FullCompactionSchedule.Horizon;
import io.arcstore.storage.encoding.KeyRange;
import io.arcstore.storage.space.DataDisk;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.Range;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.Status;

/**
 * Compacts deleted data sooner than RocksDB would, to free its disk space and to keep scans from stepping over it. It
 * works in rounds with a pause after each, so that a long series of deletions shares few compactions.
 *
 * <p>Only the writer thread records deletions and usage. Readers report the tombstones that {@link ReclamationPolicy} has
 * missed, and the {@link FullCompactionSchedule} bounds whatever remains.
 */
final class SpaceReclaimer implements AutoCloseable {
    /** The pause after a round is as long as the round, up to this limit. */
    private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final long MIN_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Reports are ignored for this many times the duration of the last round, which limits them to 5% of a core. */
    private static final int REPORT_BACKOFF_FACTOR = 20;

    /** Each range also costs a flush and a compaction of level 0, so more are left to a full compaction that is due. */
    private static final int MAX_RANGES_BEFORE_FULL_COMPACTION = 4;

    private static final long MIN_DELETED_INDEX_BYTES = 1 << 20;

    private final RocksDatabase database;
    private final DataDisk disk;
    private final FullCompactionSchedule schedule;
    private final WorkerPool compactor;
    private final CompactRangeOptions compactionOptions = new CompactRangeOptions();
    private final CountDownLatch closeSignal = new CountDownLatch(1);

    /** Updates of the policy that wait until their batch is written. Owned by the writer thread. */
    private final List<Runnable> pendingUpdates = new ArrayList<>();

    // Guarded by this.
    private final ReclamationPolicy policy = new ReclamationPolicy(this::estimateRangeBytes);
    private boolean isRoundQueued;
    private boolean isFullCompactionDue;
    private boolean hasDeletedChangeRows;
    private long deletedIndexBytes;
    private boolean isRowCompactionDue;
    private long nextReportNanos = System.nanoTime();

    private interface Compaction {
        void run() throws RocksDBException, IOException;
    }

    SpaceReclaimer(
            RocksDatabase database, DataDisk disk, FullCompactionSchedule schedule, CallbackDispatcher dispatcher) {
        this.database = database;
        this.disk = disk;
        this.schedule = schedule;
        compactor = new WorkerPool("arcstore-reclaim", 1, dispatcher);
        compactionOptions.setExclusiveManualCompaction(false);
        // Otherwise a file can reach the last level by a move, with its tombstones.
        compactionOptions.setBottommostLevelCompaction(BottommostLevelCompaction.kForceOptimized);
    }

    void recordPointDeletion(int keyPrefix, Position position, int byteCount) {
        pendingUpdates.add(() -> policy.recordPointDeletion(keyPrefix, position, byteCount));
    }

    void recordRangeDeletion(KeyRange range, boolean isRemovedArc) {
        pendingUpdates.add(isRemovedArc ? () -> policy.recordRemovedArc(range) : () -> policy.addDueRange(range));
    }

    /** Change rows can take more space than the documents. RocksDB frees it by itself, but a full disk cannot wait for that. */
    void recordChangeRowDeletion() {
        pendingUpdates.add(() -> hasDeletedChangeRows = true);
    }

    /** Nothing overwrites the rows of a dropped index, so RocksDB alone could keep them and their tombstones. */
    void recordIndexRowDeletion(long byteCount) {
        pendingUpdates.add(() -> deletedIndexBytes += byteCount);
    }

    /** @param counter null if the arc is no longer tracked */
    void recordUsage(long arcId, @Nullable UsageCounter counter) {
        if (counter == null || !counter.isMeasured()) {
            pendingUpdates.add(() -> policy.resetArcSize(arcId));
        } else {
            KeyRange range = new KeyRange(counter.keyPrefix(), counter.interval());
            pendingUpdates.add(
                    () -> policy.recordArcSize(arcId, range, counter.usage().byteCount()));
        }
    }

    /** Starts the work for what was recorded, which must have been written. */
    synchronized void startReclamation() {
        pendingUpdates.forEach(Runnable::run);
        pendingUpdates.clear();
        queueRoundIfDue();
    }

    /** Reports that a scan stepped over many tombstones in {@code range}. Any thread may call it. */
    synchronized void reportTombstones(KeyRange range) {
        if (System.nanoTime() - nextReportNanos >= 0) {
            policy.addDueRange(range);
            queueRoundIfDue();
        }
    }

    synchronized void reportGarbage(Horizon horizon, long tableBytes, long garbageBytes) {
        isFullCompactionDue = schedule.isDue(horizon, tableBytes, garbageBytes);
        isRowCompactionDue = (hasDeletedChangeRows && disk.getSpace().isFull()) || hasManyDeletedIndexRows();
        queueRoundIfDue();
    }

    synchronized boolean isBusy() {
        return isRoundQueued;
    }

    /**
     * Must follow {@link RocksDatabase#cancelBackgroundWork}, which ends the running compactions. The flag
     * {@code CompactRangeOptions.canceled} cannot: RocksDB sets it at each abort, which would cancel all later compactions too.
     */
    @Override
    public void close() {
        closeSignal.countDown();
        compactor.close();
        compactionOptions.close();
    }

    private void queueRoundIfDue() {
        if (!isRoundQueued && updateRoundQueued()) {
            compactor.submitTask(this::runRounds);
        }
    }

    private synchronized boolean updateRoundQueued() {
        isRoundQueued = isFullCompactionDue || isRowCompactionDue || policy.hasDueRanges();
        return isRoundQueued;
    }

    private void runRounds() throws RocksDBException, IOException, InterruptedException {
        while (updateRoundQueued()) {
            long startNanos = System.nanoTime();
            runRound();
            long roundNanos = System.nanoTime() - startNanos;
            ignoreReports(REPORT_BACKOFF_FACTOR * Math.min(roundNanos, MAX_PAUSE_NANOS));
            long maxPauseNanos = disk.getSpace().isFull() ? MIN_PAUSE_NANOS : MAX_PAUSE_NANOS;
            if (closeSignal.await(Math.clamp(roundNanos, MIN_PAUSE_NANOS, maxPauseNanos), TimeUnit.NANOSECONDS)) {
                return;
            }
        }
    }

    /** Work that meets a full disk, damage or a salvage stays due. */
    private void runRound() throws RocksDBException, IOException {
        disk.applyBudget();
        Deque<KeyRange> ranges = takeRanges();
        database.getAccessLock().lock();
        try {
            compactRowsIfDue();
            while (!ranges.isEmpty() && !(ranges.size() > MAX_RANGES_BEFORE_FULL_COMPACTION && isFullCompactionDue())) {
                KeyRange range = ranges.getFirst();
                database.rocks()
                        .compactRange(database.documents(), range.encodeStart(), range.encodeEnd(), compactionOptions);
                ranges.removeFirst();
                disk.applyBudget();
            }
            if (isFullCompactionDue()) {
                ranges.addAll(takeRanges());
                compactAllTables(true);
                ranges.clear();
            }
        } catch (RocksDBException exception) {
            throwUnlessTransient(exception);
        } finally {
            database.getAccessLock().unlock();
            restoreRanges(ranges);
        }
    }

    private void compactRowsIfDue() throws RocksDBException, IOException {
        if (!takeRowCompaction()) {
            return;
        }
        try {
            database.flushMemtables(true);
            ColumnFamilyHandle rows = database.findRows();
            if (rows != null) {
                database.rocks().compactRange(rows, null, null, compactionOptions);
            }
        } catch (RocksDBException failure) {
            restoreRowCompaction();
            throw failure;
        }
        disk.applyBudget();
    }

    private synchronized boolean takeRowCompaction() {
        boolean isDue = isRowCompactionDue;
        isRowCompactionDue = false;
        hasDeletedChangeRows &= !isDue;
        deletedIndexBytes = isDue ? 0 : deletedIndexBytes;
        return isDue;
    }

    /** A stored row takes about a quarter of its logical size, so this holds once that share of all rows is deleted. */
    private boolean hasManyDeletedIndexRows() {
        ColumnFamilyHandle rows = deletedIndexBytes < MIN_DELETED_INDEX_BYTES ? null : database.findRows();
        return rows != null
                && (disk.getSpace().isFull()
                        || deletedIndexBytes
                                >= database.rocks()
                                        .getColumnFamilyMetaData(rows)
                                        .size());
    }

    private synchronized void restoreRowCompaction() {
        hasDeletedChangeRows = true;
    }

    /** Compacts on the calling thread. Returns false if it must be repeated, or a snapshot is older than {@code minSequence}. */
    boolean tryFullCompaction(long minSequence, boolean includesDocuments) throws RocksDBException, IOException {
        return tryCompaction(minSequence, () -> compactAllTables(includesDocuments));
    }

    /** Like {@link #tryFullCompaction}, for the documents between two keys. */
    boolean tryRangeCompaction(long minSequence, byte[] startKey, byte[] endKey) throws RocksDBException, IOException {
        return tryCompaction(
                minSequence,
                () -> database.rocks().compactRange(database.documents(), startKey, endKey, compactionOptions));
    }

    private boolean tryCompaction(long minSequence, Compaction compaction) throws RocksDBException, IOException {
        database.getAccessLock().lock();
        try {
            if (Horizon.measureHorizon(database.rocks()).sequence() < minSequence) {
                return false;
            }
            compaction.run();
            return true;
        } catch (RocksDBException exception) {
            throwUnlessTransient(exception);
            return false;
        } finally {
            database.getAccessLock().unlock();
        }
    }

    private void throwUnlessTransient(RocksDBException exception) throws RocksDBException {
        if (!DataDisk.isOutOfSpace(exception)
                && !RocksErrors.hasStatus(exception, Status.Code.Incomplete)
                && !database.restoreAfterFailure(exception)) {
            database.reportDamageOrThrow(exception);
        }
    }

    /** The metadata holds documents too, in prepared transactions. */
    private void compactAllTables(boolean includesDocuments) throws RocksDBException, IOException {
        Horizon horizon = Horizon.measureHorizon(database.rocks());
        database.flushMemtables(true);
        database.rocks().compactRange(database.metadata(), null, null, compactionOptions);
        if (includesDocuments) {
            ColumnFamilyHandle rows = database.findRows();
            if (rows != null) {
                database.rocks().compactRange(rows, null, null, compactionOptions);
            }
            database.rocks().compactRange(database.documents(), null, null, compactionOptions);
            schedule.recordCompaction(horizon);
        }
    }

    private synchronized boolean isFullCompactionDue() {
        return isFullCompactionDue;
    }

    private synchronized Deque<KeyRange> takeRanges() {
        return new ArrayDeque<>(policy.takeDueRanges());
    }

    private synchronized void restoreRanges(Deque<KeyRange> ranges) {
        ranges.forEach(policy::addDueRange);
    }

    private synchronized void ignoreReports(long durationNanos) {
        nextReportNanos = System.nanoTime() + durationNanos;
    }

    private long estimateRangeBytes(KeyRange range) {
        try (Slice start = new Slice(range.encodeStart());
                Slice end = new Slice(range.encodeEnd())) {
            return database.rocks()
                    .getApproximateSizes(
                            List.of(new Range(start, end)),
                            SizeApproximationFlag.INCLUDE_FILES,
                            SizeApproximationFlag.INCLUDE_MEMTABLES)[0];
        }
    }
}
