package io.arcstore.storage;

import io.arcstore.model.Position;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.Range;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;

/**
 * Removes deleted data sooner than RocksDB would. Many point deletes in one root cause a flush, after which RocksDB
 * compacts the run of tombstones, so scans stop stepping over it. A large deleted range is compacted to free its disk
 * space. Only the writer thread records deletions.
 */
final class SpaceReclaimer implements AutoCloseable {
    private static final int MAX_MEMTABLE_TOMBSTONES_PER_ROOT = 4096;
    private static final int ROOT_BUCKET_COUNT = 1024;
    /** A compaction rewrites at least one file per level, which a smaller range does not justify. */
    private static final long MIN_COMPACTED_RANGE_BYTES = 1 << 20;

    private final RocksDatabase database;
    private final WorkerPool compactor;
    private final CompactRangeOptions compactionOptions = new CompactRangeOptions();
    private final int[] tombstoneCounts = new int[ROOT_BUCKET_COUNT];
    private final List<WorkerPool.Task> pendingCompactions = new ArrayList<>();
    private boolean isFlushNeeded;

    SpaceReclaimer(RocksDatabase database, CallbackDispatcher dispatcher) {
        this.database = database;
        compactor = new WorkerPool("arcstore-reclaim", 1, dispatcher);
        compactionOptions.setExclusiveManualCompaction(false);
    }

    void recordPointDeletion(Position position) {
        int bucket = Math.floorMod(position.getRootHash(), ROOT_BUCKET_COUNT);
        isFlushNeeded |= ++tombstoneCounts[bucket] >= MAX_MEMTABLE_TOMBSTONES_PER_ROOT;
    }

    void recordRangeDeletion(byte[] startKey, byte[] endKey) {
        if (estimateRangeBytes(startKey, endKey) >= MIN_COMPACTED_RANGE_BYTES) {
            pendingCompactions.add(
                    () -> database.rocks().compactRange(database.documents(), startKey, endKey, compactionOptions));
        }
    }

    /** Starts the work for the recorded deletions, which must have been written. */
    void startReclamation() throws RocksDBException {
        if (isFlushNeeded) {
            isFlushNeeded = false;
            Arrays.fill(tombstoneCounts, 0);
            database.flushMemtables(false);
        }
        pendingCompactions.forEach(compactor::submitTask);
        pendingCompactions.clear();
    }

    @Override
    public void close() {
        compactionOptions.setCanceled(true);
        compactor.close();
        compactionOptions.close();
    }

    private long estimateRangeBytes(byte[] startKey, byte[] endKey) {
        try (Slice start = new Slice(startKey);
                Slice end = new Slice(endKey)) {
            return database.rocks()
                    .getApproximateSizes(
                            List.of(new Range(start, end)),
                            SizeApproximationFlag.INCLUDE_FILES,
                            SizeApproximationFlag.INCLUDE_MEMTABLES)[0];
        }
    }
}
