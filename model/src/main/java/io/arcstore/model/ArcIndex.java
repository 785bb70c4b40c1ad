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

    private final List<KeyPrefix> keyPrefixes = new ArrayList<>();

    public ArcIndex(Collection<Arc> arcs) {
        this(List.of(), arcs);
    }

    private ArcIndex(List<KeyPrefix> previousKeyPrefixes, Collection<Arc> arcs) {
        Set<Long> hiddenIds =
                arcs.stream().filter(Arc::isHidden).map(Arc::id).collect(Collectors.toCollection(TreeSet::new));
        previousKeyPrefixes.forEach(keyPrefix -> keyPrefixes.add(keyPrefix.copyWithout(hiddenIds)));
        for (Arc arc :
                arcs.stream().filter(arc -> !arc.isHidden()).sorted(BY_START).toList()) {
            while (keyPrefixes.size() <= arc.extent().getKeyPrefix()) {
                keyPrefixes.add(new KeyPrefix(new ArrayList<>(), new ArrayList<>()));
            }
            keyPrefixes.get(arc.extent().getKeyPrefix()).putArc(arc);
        }
    }

    /** Returns a copy with new or newer {@code arcs}. An arc keeps its key prefix and its start position in a split, or becomes hidden. */
    public ArcIndex withArcs(Collection<Arc> arcs) {
        return new ArcIndex(keyPrefixes, arcs);
    }

    public @Nullable Arc findContaining(Position position) {
        for (KeyPrefix keyPrefix : keyPrefixes) {
            int index = keyPrefix.findFloorIndex(position);
            if (index >= 0 && keyPrefix.arcs.get(index).extent().contains(position)) {
                return keyPrefix.arcs.get(index);
            }
        }
        return null;
    }

    /** Returns the arcs that can hold a document in {@code interval}, by start position and then by key prefix. */
    public List<Arc> findOverlapping(Interval interval) {
        List<Arc> found = new ArrayList<>();
        if (interval.isEmpty()) {
            return found;
        }
        for (KeyPrefix keyPrefix : keyPrefixes) {
            int startIndex = Math.max(0, keyPrefix.findFloorIndex(interval.start()));
            for (Arc arc : keyPrefix.arcs.subList(startIndex, keyPrefix.findFloorIndex(interval.end()) + 1)) {
                if (arc.extent().overlaps(interval)) {
                    found.add(arc);
                }
            }
        }
        found.sort(BY_START);
        return found;
    }

    /** The arcs of one key prefix and their start positions, both in ascending order. */
    private record KeyPrefix(List<Position> starts, List<Arc> arcs) {
        /** Returns the index of the last arc that starts at or before {@code position}, or -1. */
        int findFloorIndex(Position position) {
            int index = Collections.binarySearch(starts, position);
            return index >= 0 ? index : -index - 2;
        }

        KeyPrefix copyWithout(Set<Long> arcIds) {
            if (arcIds.isEmpty()) {
                return new KeyPrefix(new ArrayList<>(starts), new ArrayList<>(arcs));
            }
            KeyPrefix copy = new KeyPrefix(new ArrayList<>(), new ArrayList<>());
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
