package io.arcstore.protocol.write;

import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.Stripe;
import org.jspecify.annotations.Nullable;

/**
 * Routes to the arc of one part of a transaction or, after a split, to exactly one of its children.
 *
 * @param position that of the first statement that lies in the arc. A part can also consist of subtree deletes that start in
 *     another arc, and then has the first boundary that they share with its own arc.
 * @param stripeIndex for a boundary, the stripe of the arc, or 0 if it has none; null for the position of a statement
 */
public record PartAddress(Position position, @Nullable Integer stripeIndex) {
    public static PartAddress ofPosition(Position position) {
        return new PartAddress(position, null);
    }

    /** Returns the address of the arc with {@code extent}, which overlaps {@code subtree}. */
    public static PartAddress ofBoundary(Interval subtree, Extent extent) {
        Stripe stripe = extent.stripe();
        return new PartAddress(
                Position.max(subtree.start(), extent.interval().start()), stripe == null ? 0 : stripe.index());
    }

    public boolean isIn(Extent extent) {
        Stripe stripe = extent.stripe();
        return stripeIndex == null
                ? extent.contains(position)
                : extent.interval().contains(position) && (stripe == null || stripe.index() == stripeIndex);
    }
}
