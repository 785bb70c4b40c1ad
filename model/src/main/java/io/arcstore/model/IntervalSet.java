package io.arcstore.model;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A mutable set of positions, held as intervals that neither overlap nor touch. */
public final class IntervalSet {
    private final NavigableMap<Position, Position> endsByStart = new TreeMap<>();

    public static IntervalSet copyOf(Collection<Interval> intervals) {
        IntervalSet set = new IntervalSet();
        intervals.forEach(set::add);
        return set;
    }

    public void add(Interval interval) {
        if (interval.isEmpty()) {
            return;
        }
        remove(interval);
        Map.Entry<Position, Position> previous = endsByStart.lowerEntry(interval.start());
        endsByStart.put(
                previous != null && previous.getValue().equals(interval.start()) ? previous.getKey() : interval.start(),
                Objects.requireNonNullElse(endsByStart.remove(interval.end()), interval.end()));
    }

    public void remove(Interval interval) {
        for (Interval overlapping : findOverlapping(interval)) {
            endsByStart.remove(overlapping.start());
            if (overlapping.start().isBefore(interval.start())) {
                endsByStart.put(overlapping.start(), interval.start());
            }
            if (interval.end().isBefore(overlapping.end())) {
                endsByStart.put(interval.end(), overlapping.end());
            }
        }
    }

    public boolean isEmpty() {
        return endsByStart.isEmpty();
    }

    public @Nullable Interval findContaining(Position position) {
        Map.Entry<Position, Position> floor = endsByStart.floorEntry(position);
        return floor != null && position.isBefore(floor.getValue())
                ? new Interval(floor.getKey(), floor.getValue())
                : null;
    }

    /** Returns the parts of {@code interval} that are in this set, in ascending order. */
    public List<Interval> intersect(Interval interval) {
        return findOverlapping(interval).stream().map(interval::intersect).toList();
    }

    /** Returns the intervals in ascending order. */
    public List<Interval> toList() {
        return toList(endsByStart);
    }

    private List<Interval> findOverlapping(Interval interval) {
        if (interval.isEmpty()) {
            return List.of();
        }
        Position firstStart = Objects.requireNonNullElse(endsByStart.floorKey(interval.start()), interval.start());
        List<Interval> candidates = toList(endsByStart.subMap(firstStart, interval.end()));
        candidates.removeIf(candidate -> !candidate.overlaps(interval));
        return candidates;
    }

    private static List<Interval> toList(Map<Position, Position> entries) {
        List<Interval> intervals = new ArrayList<>();
        entries.forEach((start, end) -> intervals.add(new Interval(start, end)));
        return intervals;
    }
}
