package io.arcstore.routing;

import io.arcstore.model.Arc;
import io.arcstore.model.Interval;
import io.arcstore.model.Topology;
import io.arcstore.protocol.Scan;
import java.lang.ref.WeakReference;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The hints of a {@link SplitRootReader} about recent queries. Beyond either limit, it evicts the least recently used. */
final class QueryCache {
    private static final int MAX_QUERIES = 256;
    private static final long MAX_BYTES = 2 << 20;

    /** The heap of a scan or a set entry, without the bytes of its positions. */
    private static final int INTERVAL_OVERHEAD_BYTES = 128;

    private final Map<List<Scan>, QueryState> states = new LinkedHashMap<>(16, 0.75f, true);
    private long totalBytes;

    /** A read in progress can still use it after its eviction. */
    static final class QueryState {
        final DelegationPolicy policy = new DelegationPolicy();
        final SnapshotPolicy snapshotPolicy = new SnapshotPolicy();
        final RecentPrimaries primaries = new RecentPrimaries();
        final EntryBounds entryBounds = new EntryBounds();

        /** The partitions of the root under {@link #topology}, or null. One that has been split since refuses its scan. */
        @Nullable
        List<Arc> partitions;

        WeakReference<Topology> topology = new WeakReference<>(null);

        private Set<PartitionInterval> emptyIntervals = Set.of();
        private long scanBytes;
        private long emptyIntervalBytes;
        private boolean isEvicted;

        /** Returns whether the last snapshot found {@code interval} empty. */
        boolean wasEmpty(PartitionInterval interval) {
            return emptyIntervals.contains(interval);
        }
    }

    /** Returns the cached state of {@code scans}, or a new one. */
    QueryState getState(List<Scan> scans) {
        QueryState state = states.get(scans);
        if (state == null) {
            state = new QueryState();
            for (Scan scan : scans) {
                state.scanBytes += estimateBytes(scan.interval())
                        + scan.getSelection().countBytes()
                        + (scan.index() == null ? 0 : EntryBounds.MAX_BYTES);
            }
            states.put(scans, state);
            chargeBytes(state.scanBytes);
        }
        return state;
    }

    void setEmptyIntervals(QueryState state, Set<PartitionInterval> emptyIntervals) {
        long previousBytes = state.emptyIntervalBytes;
        state.emptyIntervals = emptyIntervals;
        state.emptyIntervalBytes = 0;
        for (PartitionInterval empty : emptyIntervals) {
            state.emptyIntervalBytes += estimateBytes(empty.interval());
        }
        if (!state.isEvicted) {
            chargeBytes(state.emptyIntervalBytes - previousBytes);
        }
    }

    private void chargeBytes(long byteCount) {
        totalBytes += byteCount;
        Iterator<QueryState> candidates = states.values().iterator();
        while (totalBytes > MAX_BYTES || states.size() > MAX_QUERIES) {
            QueryState evicted = candidates.next();
            candidates.remove();
            evicted.isEvicted = true;
            totalBytes -= evicted.scanBytes + evicted.emptyIntervalBytes;
        }
    }

    private static int estimateBytes(Interval interval) {
        return INTERVAL_OVERHEAD_BYTES
                + interval.start().bytes().length
                + interval.end().bytes().length;
    }
}
