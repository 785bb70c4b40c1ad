package io.arcstore.model;

import org.jspecify.annotations.Nullable;

/** The positions that an arc holds: an interval, or one stripe of an interval. */
public record Extent(Interval interval, @Nullable Stripe stripe) {
    /** Returns the storage prefix: 0 without a stripe. Extents with one key prefix number have disjoint intervals. */
    public int getKeyPrefix() {
        return stripe == null ? 0 : 1 + stripe.index();
    }

    public boolean contains(Position position) {
        return interval.contains(position) && (stripe == null || stripe.findIndex(position) == stripe.index());
    }

    /** Returns whether every document position in {@code other} belongs to this extent. */
    public boolean encloses(Interval other) {
        return interval.encloses(other)
                && (stripe == null || (stripe.isInsideOneChild(other) && contains(other.start())));
    }

    /** Returns whether some document position in {@code other} can belong to this extent. */
    public boolean overlaps(Interval other) {
        return interval.overlaps(other)
                && (stripe == null
                        || !stripe.isInsideOneChild(other)
                        || stripe.findIndex(other.start()) == stripe.index());
    }

    public boolean overlaps(Extent other) {
        return interval.overlaps(other.interval)
                && (stripe == null || other.stripe == null || stripe.index() == other.stripe.index());
    }
}
