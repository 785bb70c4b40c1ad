package io.arcstore.controller.split;

import io.arcstore.model.Coordinate;
import io.arcstore.model.Limits;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Statistics over samples of document positions. */
public final class PositionSamples {
    /** A collection is busy if this fraction of a sample lies below it. */
    static final double MIN_COLLECTION_SHARE = 0.25;

    private PositionSamples() {}

    /** Returns the root of a document position, or of a boundary inside a root. */
    public static Position getRoot(Position position, RootDepths rootDepths) {
        Coordinate firstSegment = PositionCodec.decode(PositionCodec.truncate(position, 1));
        return PositionCodec.truncate(position, rootDepths.getDepth(firstSegment));
    }

    public static List<Position> filterSubtree(List<Position> sample, Position ancestor) {
        return sample.stream().filter(position -> position.startsWith(ancestor)).toList();
    }

    /** Returns the fraction of a non-empty {@code sample} that matches {@code predicate}. */
    static double computeShare(List<Position> sample, Predicate<Position> predicate) {
        return (double) sample.stream().filter(predicate).count() / sample.size();
    }

    static Map<Position, Long> countOccurrences(Stream<Position> positions) {
        return positions.collect(Collectors.groupingBy(position -> position, TreeMap::new, Collectors.counting()));
    }

    /** Returns the deepest busy collection on the path of the most frequent ancestors. */
    public static @Nullable Position findBusyCollection(List<Position> sample) {
        Position collection = null;
        for (int depth = 1; depth < Limits.MAX_COORDINATE_SEGMENTS; depth++) {
            int segmentCount = depth;
            Stream<Position> ancestors = sample.stream()
                    .flatMap(position -> Stream.of(PositionCodec.truncate(position, segmentCount))
                            .filter(ancestor -> !ancestor.equals(position)));
            Optional<Map.Entry<Position, Long>> busiest = countOccurrences(ancestors).entrySet().stream()
                    .max(Map.Entry.comparingByValue())
                    .filter(entry -> entry.getValue() >= MIN_COLLECTION_SHARE * sample.size());
            if (busiest.isEmpty()) {
                break;
            }
            collection = busiest.get().getKey();
        }
        return collection;
    }

    /**
     * Returns ascending boundaries that divide a sample of one root into at most {@code partitionCount} equal parts. Each
     * has the fewest segments that separate two sampled positions, so the subtree of a small child stays whole.
     */
    static List<Position> findQuantiles(List<Position> sample, int partitionCount) {
        List<Position> sorted = sample.stream().sorted().toList();
        NavigableSet<Position> distinct = new TreeSet<>(sorted);
        NavigableSet<Position> boundaries = new TreeSet<>();
        for (int index = 1; index < partitionCount && !sorted.isEmpty(); index++) {
            Position quantile = sorted.get(sorted.size() * index / partitionCount);
            Position previous = distinct.lower(quantile);
            if (previous != null) {
                int segmentCount = 1;
                while (!previous.isBefore(PositionCodec.truncate(quantile, segmentCount))) {
                    segmentCount++;
                }
                boundaries.add(PositionCodec.truncate(quantile, segmentCount));
            }
        }
        return List.copyOf(boundaries);
    }
}
