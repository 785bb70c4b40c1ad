package io.arcstore.model;

import io.arcstore.model.format.Tag;
import java.util.List;

/**
 * A placement operation to split an arc. The arc keeps its id and the lowest extent; the child arcs get consecutive ids from
 * {@link #firstArcId}. It is complete when {@link Arc#splitEpoch} reaches {@link #epoch}, and cannot be withdrawn.
 */
public sealed interface Split {
    long epoch();

    long firstArcId();

    /** Returns how many ids the split reserves. It may use fewer. */
    int getReservedIdCount();

    /** Cuts at ascending {@code boundaries}. Those not strictly inside the arc are ignored. */
    @Tag(522)
    record RangeSplit(long epoch, long firstArcId, List<Position> boundaries) implements Split {
        @Override
        public int getReservedIdCount() {
            return boundaries.size();
        }
    }

    /**
     * Divides the empty part of {@code collection} above its highest child into stripes, so that nothing is copied.
     * The rest of the root after the collection becomes one more arc, as do the other roots on either side.
     * A striped arc is not striped again.
     */
    @Tag(62902)
    record StripeSplit(long epoch, long firstArcId, Position collection, int stripeCount) implements Split {
        @Override
        public int getReservedIdCount() {
            return stripeCount + 3;
        }
    }
}
