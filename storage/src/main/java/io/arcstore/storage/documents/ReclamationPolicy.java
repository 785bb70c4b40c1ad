package io.arcstore.storage.documents;

import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.storage.encoding.KeyRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.ToLongFunction;

/**
 * Chooses the key ranges whose deletions justify a compaction: a dense run of deletions in one root, which would slow
 * down scans, and an arc that has lost a quarter of its bytes. Scattered deletions in an arc that does not shrink are left
 * to the compactions that its writes cause. See journal/storage-deletions.md. It is not thread-safe.
 */
final class ReclamationPolicy {
    static final int MIN_RUN_DELETIONS = 4096;

    static final int MAX_TRACKED_RUNS = 1024;

    /** Further ranges are left to the compactions of RocksDB. */
    static final int MAX_DUE_RANGES = 4096;

    /** A range is due once it has at most this many bytes per deleted byte. */
    private static final int MAX_BYTES_PER_DELETED_BYTE = 4;

    /** A compaction rewrites whole files, so sizes below this one make no difference. */
    private static final long NEGLIGIBLE_BYTES = 1 << 20;

    /** A quarter of the largest file. */
    private static final long MIN_LARGE_ARC_BYTES = 16 << 20;

    private final ToLongFunction<KeyRange> sizeEstimator;

    /** In order of the last deletion. */
    private final SequencedMap<RootKey, DeletionRun> trackedRuns = new LinkedHashMap<>();

    /** A due run grows until it is taken, so that its compaction includes the latest deletions. */
    private final Map<RootKey, DeletionRun> dueRuns = new HashMap<>();

    private final Map<Long, Long> peakBytesByArcId = new HashMap<>();
    private final Map<Integer, Long> removedBytesByKeyPrefix = new HashMap<>();
    private final List<KeyRange> dueRanges = new ArrayList<>();

    ReclamationPolicy(ToLongFunction<KeyRange> sizeEstimator) {
        this.sizeEstimator = sizeEstimator;
    }

    void recordPointDeletion(int keyPrefix, Position position, int byteCount) {
        RootKey root = new RootKey(keyPrefix, position.getRootHash());
        DeletionRun deletion = new DeletionRun(position, byteCount);
        if (dueRuns.computeIfPresent(root, (_, run) -> run.merge(deletion)) != null) {
            return;
        }
        DeletionRun previous = trackedRuns.remove(root);
        DeletionRun run = previous == null ? deletion : previous.merge(deletion);
        if (run.deletionCount() % MIN_RUN_DELETIONS == 0 && isDense(keyPrefix, run)) {
            dueRuns.put(root, run);
            return;
        }
        trackedRuns.put(root, run);
        if (trackedRuns.size() > MAX_TRACKED_RUNS) {
            trackedRuns.pollFirstEntry();
        }
    }

    void recordArcSize(long arcId, KeyRange range, long byteCount) {
        long peakBytes = peakBytesByArcId.merge(arcId, byteCount, Math::max);
        if (peakBytes - byteCount >= Math.max(NEGLIGIBLE_BYTES, peakBytes / MAX_BYTES_PER_DELETED_BYTE)) {
            peakBytesByArcId.put(arcId, byteCount);
            addDueRange(range);
        }
    }

    /** Discards the earlier sizes of an arc that was removed or is being measured again, as after a split. */
    void resetArcSize(long arcId) {
        peakBytesByArcId.remove(arcId);
    }

    /** Compacting a small arc rewrites its neighbours too, so small arcs wait until they are a quarter of their key prefix. */
    void recordRemovedArc(KeyRange range) {
        long byteCount = sizeEstimator.applyAsLong(range);
        if (byteCount >= MIN_LARGE_ARC_BYTES) {
            addDueRange(range);
            return;
        }
        KeyRange keyPrefix = new KeyRange(range.keyPrefix(), Interval.ALL);
        long removedBytes = removedBytesByKeyPrefix.merge(range.keyPrefix(), byteCount, Long::sum);
        if (sizeEstimator.applyAsLong(keyPrefix) <= MAX_BYTES_PER_DELETED_BYTE * removedBytes + MIN_LARGE_ARC_BYTES) {
            removedBytesByKeyPrefix.remove(range.keyPrefix());
            addDueRange(keyPrefix);
        }
    }

    void addDueRange(KeyRange range) {
        dueRanges.removeIf(range::encloses);
        if (dueRanges.size() < MAX_DUE_RANGES && dueRanges.stream().noneMatch(other -> other.encloses(range))) {
            dueRanges.add(range);
        }
    }

    boolean hasDueRanges() {
        return !dueRanges.isEmpty() || !dueRuns.isEmpty();
    }

    List<KeyRange> takeDueRanges() {
        dueRuns.forEach((root, run) -> addDueRange(run.toRange(root.keyPrefix())));
        dueRuns.clear();
        List<KeyRange> ranges = List.copyOf(dueRanges);
        dueRanges.clear();
        return ranges;
    }

    private boolean isDense(int keyPrefix, DeletionRun run) {
        return sizeEstimator.applyAsLong(run.toRange(keyPrefix))
                <= MAX_BYTES_PER_DELETED_BYTE * run.byteCount() + NEGLIGIBLE_BYTES;
    }
}
