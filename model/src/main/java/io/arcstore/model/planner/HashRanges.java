package io.arcstore.model.planner;

import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import java.util.Optional;

/** Measures extents as fractions of the space of root hashes. */
public final class HashRanges {
    /** The number of leading hash bits that a {@code double} represents exactly. */
    private static final int FRACTION_BITS = 53;

    private HashRanges() {}

    static double toFraction(Position position) {
        return position.isBefore(Position.MAX)
                ? Math.scalb((double) (position.getRootHash() >>> (Long.SIZE - FRACTION_BITS)), -FRACTION_BITS)
                : 1;
    }

    /** Returns the root boundary at {@code fraction}, which is at least 0 and less than 1. */
    static Position toBoundary(double fraction) {
        return Position.fromHash((long) Math.scalb(fraction, FRACTION_BITS) << (Long.SIZE - FRACTION_BITS));
    }

    public static double getWidth(Extent extent) {
        return toFraction(extent.interval().end())
                - toFraction(extent.interval().start());
    }

    /** Returns the start of {@code extent} if it is inside a root or, failing that, its end. */
    public static Optional<Position> findBoundaryInsideRoot(Extent extent) {
        Interval interval = extent.interval();
        return Optional.of(isInsideRoot(interval.start()) ? interval.start() : interval.end())
                .filter(HashRanges::isInsideRoot);
    }

    private static boolean isInsideRoot(Position boundary) {
        return boundary.bytes().length > Position.HASH_BYTES && boundary.isBefore(Position.MAX);
    }
}
