package io.arcstore.node.state;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Accounts for the deduplication {@code tables} of a node. A result that the arcs of a split share counts once. */
public record ResultMemory(List<DeduplicationTable> tables) {
    public long countRequestIds() {
        return countResults(ResultRing.Kind.REQUEST_IDS);
    }

    public long countKeys() {
        return countResults(ResultRing.Kind.IDEMPOTENCY_KEYS);
    }

    /** Drops values for retries above {@code maxHeapBytes}. The tables that hold less than an equal share keep theirs. */
    public void trimValues(long maxHeapBytes) {
        List<ResultValues> ascending = tables.stream()
                .map(DeduplicationTable::getValues)
                .filter(values -> values.getHeapBytes() > 0)
                .sorted(Comparator.comparingLong(ResultValues::getHeapBytes))
                .toList();
        long remainingBytes = maxHeapBytes;
        for (int index = 0; index < ascending.size(); index++) {
            ascending.get(index).trimValues(remainingBytes / (ascending.size() - index));
            remainingBytes -= ascending.get(index).getHeapBytes();
        }
    }

    Set<ResultBuffer> listBuffers() {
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
