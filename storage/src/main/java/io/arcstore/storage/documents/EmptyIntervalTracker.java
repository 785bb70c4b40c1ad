package io.arcstore.storage.documents;

import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.storage.api.DamagedDataException;
import io.arcstore.storage.api.StoreView;
import io.arcstore.storage.encoding.KeyRange;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the intervals that deletions have emptied, so that a scan seeks past their tombstones before any compaction. Only
 * the writer thread uses it. See journal/storage-deletions.md.
 *
 * <p>An interval is listed only after it was deleted whole or a scan of the latest state found no document in it, and is
 * removed by the first put into it. Each snapshot carries the intervals of its own state. Losing an interval, as in a
 * restart, only costs time.
 */
final class EmptyIntervalTracker {
    static final int DELETIONS_PER_PROBE = 64;

    static final int MAX_TRACKED_ROOTS = 256;

    // Both are in order of the last update.
    private final SequencedMap<RootKey, DeletionRun> runs = new LinkedHashMap<>();
    private final SequencedMap<RootKey, List<Interval>> emptyIntervals = new LinkedHashMap<>();

    private final Set<RootKey> rootsToProbe = new HashSet<>();
    private @Nullable Map<RootKey, List<Interval>> immutableCopy;

    void recordPut(int keyPrefix, Position position) {
        RootKey root = new RootKey(keyPrefix, position.getRootHash());
        List<Interval> intervals = emptyIntervals.get(root);
        if (intervals != null && intervals.stream().anyMatch(interval -> interval.contains(position))) {
            emptyIntervals.remove(root);
            runs.remove(root);
            immutableCopy = null;
        }
    }

    /** Discards every interval. A change that adds documents without {@link #recordPut} must call it. */
    void clear() {
        emptyIntervals.clear();
        immutableCopy = null;
    }

    void recordDeletion(int keyPrefix, Position position) {
        RootKey root = new RootKey(keyPrefix, position.getRootHash());
        DeletionRun run = runs.merge(root, new DeletionRun(position, 0), DeletionRun::merge);
        runs.putLast(root, run);
        if (run.deletionCount() % DELETIONS_PER_PROBE == 0) {
            rootsToProbe.add(root);
        }
    }

    /** Lists a deleted range that is inside one root. The puts that follow it must be recorded afterwards. */
    void recordRangeDeletion(KeyRange range) {
        long rootHash = range.interval().start().getRootHash();
        if (rootHash == range.interval().end().getRootHash()) {
            emptyIntervals.putLast(new RootKey(range.keyPrefix(), rootHash), List.of(range.interval()));
            immutableCopy = null;
        }
    }

    /** Returns an immutable copy of the empty intervals of each root, which are disjoint and in ascending order. */
    Map<RootKey, List<Interval>> getEmptyIntervals() {
        if (immutableCopy == null) {
            immutableCopy = Map.copyOf(emptyIntervals);
        }
        return immutableCopy;
    }

    /** Finds the empty ends of the runs that have grown. {@code view} has every recorded change. */
    void probeRuns(StoreView view) {
        for (RootKey root : rootsToProbe) {
            DeletionRun run = runs.get(root);
            if (run != null) {
                runs.putLast(root, run);
                emptyIntervals.putLast(root, findEmptyEnds(view, run.toRange(root.keyPrefix())));
                immutableCopy = null;
            }
        }
        rootsToProbe.clear();
        evictOldest(runs);
        if (emptyIntervals.size() > MAX_TRACKED_ROOTS) {
            // No put removes an evicted interval, so the next snapshot must not have it.
            immutableCopy = null;
            evictOldest(emptyIntervals);
        }
    }

    private static List<Interval> findEmptyEnds(StoreView view, KeyRange range) {
        Interval interval = range.interval();
        Position first;
        Position last;
        try {
            first = view.openCursor(range.keyPrefix(), interval, false).advance();
            last = first == null
                    ? null
                    : view.openCursor(range.keyPrefix(), interval, true).advance();
        } catch (DamagedDataException _) {
            return List.of();
        }
        if (first == null || last == null) {
            return List.of(interval);
        }
        return Stream.of(new Interval(interval.start(), first), new Interval(last.getSuccessor(), interval.end()))
                .filter(end -> !end.isEmpty())
                .toList();
    }

    private static void evictOldest(SequencedMap<RootKey, ?> entries) {
        while (entries.size() > MAX_TRACKED_ROOTS) {
            entries.pollFirstEntry();
        }
    }
}
