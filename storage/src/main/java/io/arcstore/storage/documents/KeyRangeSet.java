package io.arcstore.storage.documents;

import io.arcstore.model.IntervalSet;
import io.arcstore.storage.encoding.KeyRange;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A set of document keys: one {@link IntervalSet} per key prefix. */
final class KeyRangeSet {
    private final Map<Integer, IntervalSet> intervalsByKeyPrefix = new TreeMap<>();

    /** Returns the ranges in ascending order. They neither overlap nor touch. */
    List<KeyRange> getRanges() {
        return intervalsByKeyPrefix.entrySet().stream()
                .flatMap(entry ->
                        entry.getValue().toList().stream().map(interval -> new KeyRange(entry.getKey(), interval)))
                .toList();
    }

    boolean isEmpty() {
        return intervalsByKeyPrefix.isEmpty();
    }

    void clear() {
        intervalsByKeyPrefix.clear();
    }

    /** {@code range} must not be empty. */
    void addRange(KeyRange range) {
        intervalsByKeyPrefix
                .computeIfAbsent(range.keyPrefix(), _ -> new IntervalSet())
                .add(range.interval());
    }

    void removeRange(KeyRange range) {
        intervalsByKeyPrefix.computeIfPresent(range.keyPrefix(), (_, intervals) -> {
            intervals.remove(range.interval());
            return intervals.isEmpty() ? null : intervals;
        });
    }

    /** Returns the parts of {@code range} that are in this set, in ascending order. */
    List<KeyRange> intersectRange(KeyRange range) {
        IntervalSet intervals = intervalsByKeyPrefix.get(range.keyPrefix());
        return intervals == null
                ? List.of()
                : intervals.intersect(range.interval()).stream()
                        .map(part -> new KeyRange(range.keyPrefix(), part))
                        .toList();
    }
}
