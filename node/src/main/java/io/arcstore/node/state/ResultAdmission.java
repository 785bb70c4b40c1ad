package io.arcstore.node.state;

import io.arcstore.model.Arc;
import java.nio.LongBuffer;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;

/** Bounds the heap of deduplication tables that are loaded in sequence. It visits each table once, so none may change meanwhile. */
public final class ResultAdmission {
    private final Set<ResultBuffer> buffers = new LinkedHashSet<>();
    private final Map<ResultRing.Kind, Set<ResultBuffer>> sharedBuffersByKind = new EnumMap<>(ResultRing.Kind.class);
    private long heapBytes;

    /** The node already holds {@code tables}. */
    public ResultAdmission(List<DeduplicationTable> tables) {
        buffers.addAll(new ResultMemory(tables).listBuffers());
        heapBytes = buffers.stream().mapToLong(ResultBuffer::getHeapBytes).sum();
        tables.forEach(this::addSharedBuffers);
    }

    /**
     * Adds {@code loaded}, which comes with {@code state} from the store or a snapshot. It shares what the other tables
     * already hold. A replica cannot evict the rest by itself, since results decide the outcomes of entries, so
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
            loaded.getRing(kind).shareSegments(getSharedBuffers(kind), newestArc.firstIndex());
        }
        addSharedBuffers(loaded);
        for (ResultBuffer buffer : new ResultMemory(List.of(loaded)).listBuffers()) {
            if (buffers.add(buffer)) {
                if (heapBytes + buffer.getHeapBytes() > maxHeapBytes) {
                    buffer.spillTo(fileAllocator);
                }
                heapBytes += buffer.getHeapBytes();
            }
        }
    }

    private void addSharedBuffers(DeduplicationTable table) {
        for (ResultRing.Kind kind : ResultRing.Kind.values()) {
            table.getRing(kind).visitSharedBuffers(getSharedBuffers(kind)::add);
        }
    }

    private Set<ResultBuffer> getSharedBuffers(ResultRing.Kind kind) {
        return sharedBuffersByKind.computeIfAbsent(kind, _ -> new LinkedHashSet<>());
    }
}
