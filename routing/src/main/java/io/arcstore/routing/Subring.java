package io.arcstore.routing;

import io.arcstore.model.Limits;
import io.arcstore.model.json.FieldPredicate;
import io.arcstore.protocol.Selection;
import java.util.List;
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
 * @param selection applies to the document at {@code path} too. {@code limit} counts the descendants that match.
 */
public record Subring(
        String path,
        int depth,
        int limit,
        boolean isDescending,
        @Nullable String after,
        @Nullable String before,
        @Nullable String cursor,
        Selection selection) {
    public static final int DEFAULT_DEPTH = 1;
    public static final int DEFAULT_LIMIT = 100;

    public Subring {
        Objects.requireNonNull(path, "path");
        Objects.requireNonNull(selection, "selection");
    }

    public Subring(
            String path,
            int depth,
            int limit,
            boolean isDescending,
            @Nullable String after,
            @Nullable String before,
            @Nullable String cursor) {
        this(path, depth, limit, isDescending, after, before, cursor, Selection.ALL);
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

    /** Counts the document at {@code path} and all of its children, in {@link SubringResult#count}. */
    public static Subring ofCount(String path) {
        return of(path).toCount();
    }

    public Subring withPath(String newPath) {
        return new Subring(newPath, depth, limit, isDescending, after, before, cursor, selection);
    }

    public Subring withDepth(int newDepth) {
        return new Subring(path, newDepth, limit, isDescending, after, before, cursor, selection);
    }

    public Subring withLimit(int newLimit) {
        return new Subring(path, depth, newLimit, isDescending, after, before, cursor, selection);
    }

    public Subring withDescendingOrder() {
        return new Subring(path, depth, limit, true, after, before, cursor, selection);
    }

    public Subring withAfter(@Nullable String segment) {
        return new Subring(path, depth, limit, isDescending, segment, before, cursor, selection);
    }

    public Subring withBefore(@Nullable String segment) {
        return new Subring(path, depth, limit, isDescending, after, segment, cursor, selection);
    }

    public Subring withCursor(@Nullable String newCursor) {
        return new Subring(path, depth, limit, isDescending, after, before, newCursor, selection);
    }

    public Subring withSelection(Selection newSelection) {
        return new Subring(path, depth, limit, isDescending, after, before, cursor, newSelection);
    }

    /** Selects only the documents for which all {@code predicates} hold. */
    public Subring withWhere(FieldPredicate... predicates) {
        return withSelection(selection.withWhere(List.of(predicates)));
    }

    /** Reduces each document to the members at the JSON Pointers {@code fields}. */
    public Subring withFields(String... fields) {
        return withSelection(selection.withFields(List.of(fields)));
    }

    public boolean countsDocuments() {
        return selection.output() == Selection.Output.COUNT;
    }

    /** Returns the subring that counts what this one selects, without a limit. */
    public Subring toCount() {
        return withLimit(Integer.MAX_VALUE).withSelection(selection.withOutput(Selection.Output.COUNT));
    }
}
