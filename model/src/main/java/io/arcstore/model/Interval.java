package io.arcstore.model;

/** The positions from {@code start} (inclusive) to {@code end} (exclusive). It is empty unless start precedes end. */
public record Interval(Position start, Position end) {
    public static final Interval ALL = new Interval(Position.MIN, Position.MAX);

    public static Interval ofDocument(Position position) {
        return new Interval(position, position.getSuccessor());
    }

    public static Interval ofDescendants(Position position) {
        return new Interval(position.getSuccessor(), position.getSubtreeEnd());
    }

    public static Interval ofSubtree(Position position) {
        return new Interval(position, position.getSubtreeEnd());
    }

    /** Returns the positions that have the same root hash as {@code position}. */
    public static Interval ofRootHash(Position position) {
        long hash = position.getRootHash();
        return new Interval(Position.fromHash(hash), hash == -1 ? Position.MAX : Position.fromHash(hash + 1));
    }

    public boolean isEmpty() {
        return !start.isBefore(end);
    }

    public boolean contains(Position position) {
        return !position.isBefore(start) && position.isBefore(end);
    }

    public boolean encloses(Interval other) {
        return !other.start.isBefore(start) && !end.isBefore(other.end);
    }

    public boolean overlaps(Interval other) {
        return !intersect(other).isEmpty();
    }

    public Interval intersect(Interval other) {
        return new Interval(Position.max(start, other.start), Position.min(end, other.end));
    }
}
