package io.arcstore.model;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** An immutable index from positions to arcs. The extents of the arcs must be disjoint. */
public final class ArcIndex {
    private static final Comparator<Arc> BY_START =
            Comparator.comparing(arc -> arc.extent().interval().start());

    private final List<Lane> lanes = new ArrayList<>();

    public ArcIndex(Collection<Arc> arcs) {
        this(List.of(), arcs);
    }

    private ArcIndex(List<Lane> previousLanes, Collection<Arc> arcs) {
        Set<Long> hiddenIds =
                arcs.stream().filter(Arc::isHidden).map(Arc::id).collect(Collectors.toCollection(TreeSet::new));
        previousLanes.forEach(lane -> lanes.add(lane.copyWithout(hiddenIds)));
        for (Arc arc :
                arcs.stream().filter(arc -> !arc.isHidden()).sorted(BY_START).toList()) {
            while (lanes.size() <= arc.extent().getLane()) {
                lanes.add(new Lane(new ArrayList<>(), new ArrayList<>()));
            }
            lanes.get(arc.extent().getLane()).putArc(arc);
        }
    }

    /** Returns a copy with new or newer {@code arcs}. An arc keeps its lane and its start position in a split, or becomes hidden. */
    public ArcIndex withArcs(Collection<Arc> arcs) {
        return new ArcIndex(lanes, arcs);
    }

    public @Nullable Arc findContaining(Position position) {
        for (Lane lane : lanes) {
            int index = lane.findFloorIndex(position);
            if (index >= 0 && lane.arcs.get(index).extent().contains(position)) {
                return lane.arcs.get(index);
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
        for (Lane lane : lanes) {
            int startIndex = Math.max(0, lane.findFloorIndex(interval.start()));
            for (Arc arc : lane.arcs.subList(startIndex, lane.findFloorIndex(interval.end()) + 1)) {
                if (arc.extent().overlaps(interval)) {
                    found.add(arc);
                }
            }
        }
        found.sort(BY_START);
        return found;
    }

    /** The arcs of one lane and their start positions, both in ascending order. */
    private record Lane(List<Position> starts, List<Arc> arcs) {
        /** Returns the index of the last arc that starts at or before {@code position}, or -1. */
        int findFloorIndex(Position position) {
            int index = Collections.binarySearch(starts, position);
            return index >= 0 ? index : -index - 2;
        }

        Lane copyWithout(Set<Long> arcIds) {
            if (arcIds.isEmpty()) {
                return new Lane(new ArrayList<>(starts), new ArrayList<>(arcs));
            }
            Lane copy = new Lane(new ArrayList<>(), new ArrayList<>());
            for (int index = 0; index < arcs.size(); index++) {
                if (!arcIds.contains(arcs.get(index).id())) {
                    copy.starts.add(starts.get(index));
                    copy.arcs.add(arcs.get(index));
                }
            }
            return copy;
        }

        void putArc(Arc arc) {
            Position start = arc.extent().interval().start();
            int index = Collections.binarySearch(starts, start);
            if (index >= 0) {
                arcs.set(index, arc);
            } else {
                starts.add(-index - 1, start);
                arcs.add(-index - 1, arc);
            }
        }
    }
}
