package io.arcstore.storage;

import io.arcstore.model.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.Range;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;

/**
 * Compacts deleted data sooner than RocksDB would, to free its disk space and to keep scans from stepping over it. It
 * works in rounds with a pause after each, so that a long series of deletions shares few compactions.
 *
 * <p>Only the writer thread records deletions and usage. Readers report the tombstones that {@link ReclamationPolicy} has
 * missed, for example because of a restart, or because a snapshot kept them through a compaction.
 */
final class SpaceReclaimer implements AutoCloseable {
    /** The pause after a round is as long as the round, up to this limit. */
    private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final long MIN_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Reports are ignored for this many times the duration of the last round, which limits them to 5% of a core. */
    private static final int REPORT_BACKOFF_FACTOR = 20;

    private final RocksDatabase database;
    private final WorkerPool compactor;
    private final CompactRangeOptions compactionOptions = new CompactRangeOptions();
    private final CountDownLatch closeSignal = new CountDownLatch(1);

    /** Updates of the policy that wait until their batch is written. Owned by the writer thread. */
    private final List<Runnable> pendingUpdates = new ArrayList<>();

    // Guarded by this.
    private final ReclamationPolicy policy = new ReclamationPolicy(this::estimateRangeBytes);
    private boolean isRoundQueued;
    private long nextReportNanos = System.nanoTime();

    SpaceReclaimer(RocksDatabase database, CallbackDispatcher dispatcher) {
        this.database = database;
        compactor = new WorkerPool("arcstore-reclaim", 1, dispatcher);
        compactionOptions.setExclusiveManualCompaction(false);
        // Otherwise a file can reach the last level by a move, with its tombstones.
        compactionOptions.setBottommostLevelCompaction(BottommostLevelCompaction.kForceOptimized);
    }

    void recordPointDeletion(int lane, Position position, int byteCount) {
        pendingUpdates.add(() -> policy.recordPointDeletion(lane, position, byteCount));
    }

    void recordRangeDeletion(KeyRange range, boolean isRemovedArc) {
        pendingUpdates.add(isRemovedArc ? () -> policy.recordRemovedArc(range) : () -> policy.addDueRange(range));
    }

    /** @param counter null if the arc is no longer tracked */
    void recordUsage(long arcId, @Nullable UsageCounter counter) {
        if (counter == null || !counter.isExact()) {
            pendingUpdates.add(() -> policy.resetArcSize(arcId));
        } else {
            KeyRange range = new KeyRange(counter.lane(), counter.interval());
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

    @Override
    public void close() {
        closeSignal.countDown();
        compactionOptions.setCanceled(true);
        compactor.close();
        compactionOptions.close();
    }

    private void queueRoundIfDue() {
        if (!isRoundQueued && policy.hasDueRanges()) {
            isRoundQueued = true;
            compactor.submitTask(this::runRounds);
        }
    }

    private void runRounds() throws RocksDBException, InterruptedException {
        for (List<KeyRange> ranges = takeRanges(); !ranges.isEmpty(); ranges = takeRanges()) {
            long startNanos = System.nanoTime();
            for (KeyRange range : ranges) {
                database.rocks()
                        .compactRange(database.documents(), range.encodeStart(), range.encodeEnd(), compactionOptions);
            }
            long roundNanos = System.nanoTime() - startNanos;
            ignoreReports(REPORT_BACKOFF_FACTOR * roundNanos);
            if (closeSignal.await(Math.clamp(roundNanos, MIN_PAUSE_NANOS, MAX_PAUSE_NANOS), TimeUnit.NANOSECONDS)) {
                return;
            }
        }
    }

    private synchronized List<KeyRange> takeRanges() {
        isRoundQueued = policy.hasDueRanges();
        return policy.takeDueRanges();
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
