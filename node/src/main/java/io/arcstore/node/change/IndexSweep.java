package io.arcstore.node.change;

import io.arcstore.model.Interval;
import io.arcstore.model.IntervalSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Where an arc can have index rows that are the entry of no document. The running sweep may have passed what is added, so that waits for the next.
 *
 * @param nextKey the encoded row at which the running sweep continues
 */
@SuppressWarnings("ArrayRecordComponent")
public record IndexSweep(Scope running, byte[] nextKey, Scope queued) {
    private static final byte[] FIRST_KEY = {0};

    static final IndexSweep NONE = new IndexSweep(Scope.EMPTY, FIRST_KEY, Scope.EMPTY);

    /** The state of an arc is stored with each batch. Further intervals are merged with the nearest, and so cost a longer sweep. */
    private static final int MAX_INTERVAL_COUNT = 16;

    /**
     * The rows of one sweep.
     *
     * @param intervals ascending. The rows with these owners are compared with their documents.
     * @param hasDroppedIndex whether any row can belong to an index that the arc no longer has
     * @param checksGlobalEntries whether the document of each global entry is probed
     */
    public record Scope(List<Interval> intervals, boolean hasDroppedIndex, boolean checksGlobalEntries) {
        static final Scope EMPTY = new Scope(List.of(), false, false);

        public boolean isEmpty() {
            return intervals.isEmpty() && !passesAllRows();
        }

        public boolean passesAllRows() {
            return hasDroppedIndex || checksGlobalEntries;
        }
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof IndexSweep sweep
                && running.equals(sweep.running)
                && Arrays.equals(nextKey, sweep.nextKey)
                && queued.equals(sweep.queued);
    }

    @Override
    public int hashCode() {
        return Objects.hash(running, Arrays.hashCode(nextKey), queued);
    }

    public boolean isRunning() {
        return !running.isEmpty();
    }

    IndexSweep addDroppedIndex() {
        return withQueued(new Scope(queued.intervals(), /* hasDroppedIndex= */ true, queued.checksGlobalEntries()));
    }

    IndexSweep addEntryCheck() {
        return withQueued(new Scope(queued.intervals(), queued.hasDroppedIndex(), /* checksGlobalEntries= */ true));
    }

    IndexSweep addInterval(Interval interval) {
        IntervalSet union = IntervalSet.copyOf(queued.intervals());
        union.add(interval);
        List<Interval> intervals = new ArrayList<>(union.toList());
        if (intervals.size() > MAX_INTERVAL_COUNT) {
            int index = findSmallestGap(intervals);
            intervals.set(
                    index,
                    new Interval(
                            intervals.get(index).start(),
                            intervals.remove(index + 1).end()));
        }
        return withQueued(new Scope(List.copyOf(intervals), queued.hasDroppedIndex(), queued.checksGlobalEntries()));
    }

    IndexSweep advanceTo(byte @Nullable [] key) {
        return key == null ? new IndexSweep(queued, FIRST_KEY, Scope.EMPTY) : new IndexSweep(running, key, queued);
    }

    private IndexSweep withQueued(Scope scope) {
        return isRunning() ? new IndexSweep(running, nextKey, scope) : new IndexSweep(scope, FIRST_KEY, Scope.EMPTY);
    }

    /** Returns the index of the interval that has the fewest root hashes before the next. */
    private static int findSmallestGap(List<Interval> intervals) {
        int smallestIndex = 0;
        long smallestGap = -1;
        for (int index = 0; index + 1 < intervals.size(); index++) {
            long gap = intervals.get(index + 1).start().getRootHash()
                    - intervals.get(index).end().getRootHash();
            if (Long.compareUnsigned(gap, smallestGap) < 0) {
                smallestIndex = index;
                smallestGap = gap;
            }
        }
        return smallestIndex;
    }
}
