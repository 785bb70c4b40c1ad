package io.arcstore.model;

/**
 * One of {@code count} hash partitions of the children of a collection. A child and its whole subtree are in one stripe.
 *
 * @param collectionLength the length in bytes of the position of the collection
 */
public record Stripe(int index, int count, int collectionLength) {
    public static final int MAX_COUNT = 16;

    /** Returns the index of the stripe that holds {@code position}, or -1 if it is not inside one child. */
    public int findIndex(Position position) {
        int end = PositionCodec.findSegmentEnd(position.bytes(), collectionLength);
        return end < 0
                ? -1
                : (int) Long.remainderUnsigned(PositionCodec.hashBytes(position.bytes(), collectionLength, end), count);
    }

    /** Returns whether all of {@code interval} is inside the subtree of one child. */
    boolean isInsideOneChild(Interval interval) {
        int end = PositionCodec.findSegmentEnd(interval.start().bytes(), collectionLength);
        return end >= 0 && interval.end().startsWith(interval.start().getPrefix(end));
    }
}
