package io.arcstore.client;

import io.arcstore.model.Coordinate;
import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.Stripe;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The arcs that hold a subtree, in position order. */
public record Location(long epoch, List<ArcLocation> arcs) {
    /** One arc. {@code leader} is null if none of its reachable owners knows of a leader. */
    public record ArcLocation(long id, @Nullable String leader, List<String> owners, Piece piece) {
        /** Creates the location of an arc without boundaries inside a root. */
        public ArcLocation(long id, @Nullable String leader, List<String> owners) {
            this(id, leader, owners, new Piece(null, null, null));
        }
    }

    /** The part of the subtree that an arc holds. A null boundary is that of the subtree. */
    public record Piece(
            @Nullable Boundary start,
            @Nullable Boundary end,
            @Nullable Stripe stripe) {
        static Piece of(Extent extent, Interval subtree) {
            Interval interval = extent.interval();
            return new Piece(
                    subtree.start().isBefore(interval.start()) ? Boundary.of(interval.start()) : null,
                    interval.end().isBefore(subtree.end()) ? Boundary.of(interval.end()) : null,
                    extent.stripe());
        }
    }

    /** A point between two documents, described relative to {@code coordinate}. */
    public record Boundary(Side side, Coordinate coordinate) {
        /** Where the boundary is. {@code AFTER} means after the whole subtree. */
        public enum Side {
            BEFORE,
            BEFORE_CHILDREN_OF,
            AFTER
        }

        static Boundary of(Position position) {
            byte[] bytes = position.bytes();
            int length = Position.HASH_BYTES;
            for (int end = length; end >= 0; end = PositionCodec.findSegmentEnd(bytes, end)) {
                length = end;
            }
            Side side =
                    length == bytes.length ? Side.BEFORE : bytes[length] == 0 ? Side.BEFORE_CHILDREN_OF : Side.AFTER;
            return new Boundary(side, PositionCodec.decode(position.getPrefix(length)));
        }

        @Override
        public String toString() {
            return side.name().toLowerCase(Locale.ROOT).replace('_', ' ') + " " + coordinate;
        }
    }
}
