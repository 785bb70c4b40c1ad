package io.arcstore.node.state;

import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.Split;
import io.arcstore.model.Stripe;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Computes the extents into which a split divides an arc, lowest first. A split that does not fit yields the arc's own. */
final class SplitExtents {
    private SplitExtents() {}

    /** Returns the part of the arc whose highest position {@link #divide} needs; it may be empty. */
    static Interval getStripedCollection(Extent extent, Split.StripeSplit split) {
        return extent.interval().intersect(Interval.ofDescendants(split.collection()));
    }

    static List<Extent> divide(Extent extent, Split split, @Nullable Position lastPosition) {
        return switch (split) {
            case Split.RangeSplit rangeSplit -> divideAtBoundaries(extent, rangeSplit.boundaries());
            case Split.StripeSplit stripeSplit -> divideIntoStripes(extent, stripeSplit, lastPosition);
        };
    }

    private static List<Extent> divideAtBoundaries(Extent extent, List<Position> boundaries) {
        List<Extent> childArcs = new ArrayList<>();
        Position start = extent.interval().start();
        for (Position boundary : boundaries) {
            if (start.isBefore(boundary) && boundary.isBefore(extent.interval().end())) {
                childArcs.add(new Extent(new Interval(start, boundary), extent.stripe()));
                start = boundary;
            }
        }
        childArcs.add(new Extent(new Interval(start, extent.interval().end()), extent.stripe()));
        return childArcs;
    }

    private static List<Extent> divideIntoStripes(
            Extent extent, Split.StripeSplit split, @Nullable Position lastPosition) {
        if (Position.MAX.equals(lastPosition)) {
            return List.of(extent);
        }
        Interval whole = extent.interval();
        Interval collection = getStripedCollection(extent, split);
        int collectionLength = split.collection().bytes().length;
        // In an empty arc that starts at a child, that child stays with the arc, which must keep some extent.
        Position last = Objects.requireNonNullElse(lastPosition, collection.start());
        int childEnd = PositionCodec.findSegmentEnd(last.bytes(), collectionLength);
        Position tailStart = childEnd < 0 || collection.isEmpty()
                ? collection.start()
                : last.getPrefix(childEnd).getSubtreeEnd();
        Interval tail = new Interval(tailStart, collection.end());
        if (extent.stripe() != null || tail.isEmpty() || !whole.start().isBefore(tailStart)) {
            return List.of(extent);
        }
        List<Extent> childArcs = new ArrayList<>();
        Interval root = Interval.ofRootHash(split.collection());
        childArcs.addAll(
                divideAtBoundaries(new Extent(new Interval(whole.start(), tailStart), null), List.of(root.start())));
        for (int index = 0; index < split.stripeCount(); index++) {
            childArcs.add(new Extent(tail, new Stripe(index, split.stripeCount(), collectionLength)));
        }
        if (tail.end().isBefore(whole.end())) {
            childArcs.addAll(
                    divideAtBoundaries(new Extent(new Interval(tail.end(), whole.end()), null), List.of(root.end())));
        }
        return childArcs;
    }
}
