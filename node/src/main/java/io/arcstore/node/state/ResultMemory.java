package io.arcstore.node.state;

import io.arcstore.model.Arc;
import java.nio.LongBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;

/** Accounts for the deduplication {@code tables} of a node. A result that the arcs of a split share counts once. */
public record ResultMemory(List<DeduplicationTable> tables) {
    public long countRequestIds() {
        return countResults(ResultRing.Kind.REQUEST_IDS);
    }

    public long countKeys() {
        return countResults(ResultRing.Kind.IDEMPOTENCY_KEYS);
    }

    /**
     * Bounds the heap of {@code loaded}, which comes with {@code state} from the store or a snapshot and is not among the tables. It
     * shares what they already hold. A replica cannot evict the rest by itself, since results decide the outcomes of entries, so
     * what exceeds {@code maxHeapBytes} for all tables goes to buffers of {@code fileAllocator}.
     */
    public void admitTable(
            DeduplicationTable loaded, ArcState state, long maxHeapBytes, IntFunction<LongBuffer> fileAllocator) {
        if (loaded.getRequestCount() + loaded.getKeyCount() == 0) {
            return;
        }
        Arc newestArc = state.lastSplitChildren().isEmpty()
                ? state.arc()
                : state.lastSplitChildren().getFirst();
        for (ResultRing.Kind kind : ResultRing.Kind.values()) {
            loaded.getRing(kind)
                    .shareSegments(
                            tables.stream().map(table -> table.getRing(kind)).toList(), newestArc.firstIndex());
        }
        Set<ResultBuffer> buffers = listBuffers();
        long heapBytes = buffers.stream().mapToLong(ResultBuffer::getHeapBytes).sum();
        for (ResultBuffer buffer : new ResultMemory(List.of(loaded)).listBuffers()) {
            if (!buffers.contains(buffer)) {
                if (heapBytes + buffer.getHeapBytes() > maxHeapBytes) {
                    buffer.spillTo(fileAllocator);
                }
                heapBytes += buffer.getHeapBytes();
            }
        }
    }

    private Set<ResultBuffer> listBuffers() {
        return countResultsByBuffer(ResultRing.Kind.values()).keySet();
    }

    private long countResults(ResultRing.Kind kind) {
        return countResultsByBuffer(kind).values().stream()
                .mapToLong(Integer::longValue)
                .sum();
    }

    /** Returns the number of results that any table has not evicted, for each buffer that has some. */
    private Map<ResultBuffer, Integer> countResultsByBuffer(ResultRing.Kind... kinds) {
        Map<ResultBuffer, Integer> counts = new LinkedHashMap<>();
        for (DeduplicationTable table : tables) {
            for (ResultRing.Kind kind : kinds) {
                table.getRing(kind).visitBuffers((buffer, count) -> {
                    if (count > counts.getOrDefault(buffer, 0)) {
                        counts.put(buffer, count);
                    }
                });
            }
        }
        return counts;
    }
}
