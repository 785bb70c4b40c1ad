package io.arcstore.routing;

import io.arcstore.model.Limits;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A selection below the coordinate of a read: the document at {@code path}, if there is one, then up to {@code limit}
 * of its descendants down to {@code depth} levels. The values are validated when the read is sent.
 *
 * @param path relative to the coordinate of the read; empty for the coordinate itself
 * @param after selects only the children whose segment is greater, with their subtrees, in either order
 * @param before selects only the children whose segment is less, with their subtrees, in either order
 * @param cursor from an earlier result of the same coordinate, path and order; the read continues behind that result
 */
public record Subring(
        String path,
        int depth,
        int limit,
        boolean isDescending,
        @Nullable String after,
        @Nullable String before,
        @Nullable String cursor) {
    public static final int DEFAULT_DEPTH = 1;
    public static final int DEFAULT_LIMIT = 100;

    public Subring {
        Objects.requireNonNull(path, "path");
    }

    /** Selects the document at {@code path} and its first 100 children. */
    public static Subring of(String path) {
        return new Subring(path, DEFAULT_DEPTH, DEFAULT_LIMIT, false, null, null, null);
    }

    /** Selects only the document at {@code path}. */
    public static Subring ofDocument(String path) {
        return of(path).withDepth(0);
    }

    /** Selects the document at {@code path} and its first 100 descendants of any depth. */
    public static Subring ofSubtree(String path) {
        return of(path).withDepth(Limits.MAX_COORDINATE_SEGMENTS);
    }

    public Subring withDepth(int newDepth) {
        return new Subring(path, newDepth, limit, isDescending, after, before, cursor);
    }

    public Subring withLimit(int newLimit) {
        return new Subring(path, depth, newLimit, isDescending, after, before, cursor);
    }

    public Subring withDescendingOrder() {
        return new Subring(path, depth, limit, true, after, before, cursor);
    }

    public Subring withAfter(@Nullable String segment) {
        return new Subring(path, depth, limit, isDescending, segment, before, cursor);
    }

    public Subring withBefore(@Nullable String segment) {
        return new Subring(path, depth, limit, isDescending, after, segment, cursor);
    }

    public Subring withCursor(@Nullable String newCursor) {
        return new Subring(path, depth, limit, isDescending, after, before, newCursor);
    }
}
