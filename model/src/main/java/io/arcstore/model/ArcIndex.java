package io.arcstore.model;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** An immutable index from positions to arcs. The extents of the arcs must be disjoint. */
public final class ArcIndex {
    private final List<NavigableMap<Position, Arc>> lanes = new ArrayList<>();

    public ArcIndex(Collection<Arc> arcs) {
        for (Arc arc : arcs) {
            while (lanes.size() <= arc.extent().getLane()) {
                lanes.add(new TreeMap<>());
            }
            lanes.get(arc.extent().getLane()).put(arc.extent().interval().start(), arc);
        }
    }

    public @Nullable Arc findContaining(Position position) {
        for (NavigableMap<Position, Arc> lane : lanes) {
            Map.Entry<Position, Arc> floor = lane.floorEntry(position);
            if (floor != null && floor.getValue().extent().contains(position)) {
                return floor.getValue();
            }
        }
        return null;
    }

    /** Returns the arcs that can hold a document in {@code interval}, by start position and then by lane. */
    public List<Arc> findOverlapping(Interval interval) {
        List<Arc> found = new ArrayList<>();
        if (interval.isEmpty()) {
            return found;
        }
        for (NavigableMap<Position, Arc> lane : lanes) {
            Position start = Objects.requireNonNullElse(lane.floorKey(interval.start()), interval.start());
            for (Arc arc : lane.subMap(start, interval.end()).values()) {
                if (arc.extent().overlaps(interval)) {
                    found.add(arc);
                }
            }
        }
        found.sort(Comparator.comparing(arc -> arc.extent().interval().start()));
        return found;
    }
}
