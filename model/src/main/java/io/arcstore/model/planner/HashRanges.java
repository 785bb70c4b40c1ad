package io.arcstore.model.planner;

import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import java.util.OptionalLong;

/** Measures extents as fractions of the space of root hashes. */
final class HashRanges {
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

    static double getWidth(Extent extent) {
        return toFraction(extent.interval().end())
                - toFraction(extent.interval().start());
    }

    /** Returns the hash of the root inside which {@code extent} starts or, failing that, ends. */
    static OptionalLong findSplitRoot(Extent extent) {
        Interval interval = extent.interval();
        if (isInsideRoot(interval.start())) {
            return OptionalLong.of(interval.start().getRootHash());
        }
        return isInsideRoot(interval.end()) ? OptionalLong.of(interval.end().getRootHash()) : OptionalLong.empty();
    }

    private static boolean isInsideRoot(Position boundary) {
        return boundary.bytes().length > Position.HASH_BYTES && boundary.isBefore(Position.MAX);
    }
}
