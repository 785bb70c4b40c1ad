package io.arcstore.verification.history;

import org.jspecify.annotations.Nullable;

/**
 * One subring of a read: the document at {@code coordinate} (a full coordinate), if any, then at most {@code limit}
 * descendants down to {@code depth}, in coordinate order or its exact reverse. {@code after} and {@code before} are
 * exclusive bounds on the child segment in either order.
 */
public record SubringQuery(
        String coordinate,
        int depth,
        int limit,
        boolean descending,
        @Nullable String after,
        @Nullable String before) {
    /** Selects only the document at {@code coordinate}. */
    public static SubringQuery ofDocument(String coordinate) {
        return ofDescendants(coordinate, 0, 0, false);
    }

    public static SubringQuery ofDescendants(String coordinate, int depth, int limit, boolean descending) {
        return new SubringQuery(coordinate, depth, limit, descending, null, null);
    }

    public SubringQuery withBounds(@Nullable String after, @Nullable String before) {
        return new SubringQuery(coordinate, depth, limit, descending, after, before);
    }

    public SubringQuery withLimit(int newLimit) {
        return new SubringQuery(coordinate, depth, newLimit, descending, after, before);
    }

    @Override
    public String toString() {
        return depth == 0
                ? coordinate
                : coordinate + " depth " + depth + " limit " + limit + (descending ? " desc" : " asc")
                        + (after == null ? "" : " after " + after) + (before == null ? "" : " before " + before);
    }
}
