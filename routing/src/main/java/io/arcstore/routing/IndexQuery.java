package io.arcstore.routing;

import io.arcstore.model.AccessToken;
import io.arcstore.model.json.FieldPredicate;
import io.arcstore.model.json.JsonScalars;
import io.arcstore.protocol.Selection;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A look-up of documents by their fields in an index. The values are validated when it is sent.
 *
 * @param root null for a global index
 * @param equalsJson the values of the first fields, as JSON text
 * @param afterJson with {@code beforeJson}, exclusive bounds of the next field, as the JSON text of numbers or of strings
 * @param limit the most documents of one page
 * @param cursor from an earlier page of the same index, root, values and order
 * @param token for gateways: limits the query to its prefixes, in addition to the token of the client
 */
public record IndexQuery(
        String index,
        @Nullable String root,
        List<String> equalsJson,
        @Nullable String afterJson,
        @Nullable String beforeJson,
        boolean isDescending,
        int limit,
        Selection selection,
        @Nullable String cursor,
        AccessToken token) {

    public IndexQuery {
        equalsJson = List.copyOf(equalsJson);
    }

    public IndexQuery(
            String index,
            @Nullable String root,
            List<String> equalsJson,
            @Nullable String afterJson,
            @Nullable String beforeJson,
            boolean isDescending,
            int limit,
            Selection selection,
            @Nullable String cursor) {
        this(index, root, equalsJson, afterJson, beforeJson, isDescending, limit, selection, cursor, AccessToken.ROOT);
    }

    /** Selects the first 100 documents of {@code root} in an index with the scope root. */
    public static IndexQuery of(String index, String root) {
        return new IndexQuery(index, root, List.of(), null, null, false, Subring.DEFAULT_LIMIT, Selection.ALL, null);
    }

    /** Selects the first 100 documents with {@code values}, which are as in {@link #withEquals}, in a global index. */
    public static IndexQuery ofGlobal(String index, @Nullable Object... values) {
        return new IndexQuery(index, null, List.of(), null, null, false, Subring.DEFAULT_LIMIT, Selection.ALL, null)
                .withEquals(values);
    }

    /** Fixes the first fields. Each value is a {@link String}, a {@link Number}, a {@link Boolean} or null. */
    public IndexQuery withEquals(@Nullable Object... values) {
        List<String> json = Arrays.stream(values).map(JsonScalars::formatScalar).toList();
        return new IndexQuery(index, root, json, afterJson, beforeJson, isDescending, limit, selection, cursor, token);
    }

    /** Selects the documents whose next field is greater than the {@link String} or {@link Number} {@code value}, in either order. */
    public IndexQuery withAfter(Object value) {
        String json = JsonScalars.formatScalar(value);
        return new IndexQuery(index, root, equalsJson, json, beforeJson, isDescending, limit, selection, cursor, token);
    }

    /** Selects the documents whose next field is less than the {@link String} or {@link Number} {@code value}, in either order. */
    public IndexQuery withBefore(Object value) {
        String json = JsonScalars.formatScalar(value);
        return new IndexQuery(index, root, equalsJson, afterJson, json, isDescending, limit, selection, cursor, token);
    }

    public IndexQuery withDescendingOrder() {
        return new IndexQuery(index, root, equalsJson, afterJson, beforeJson, true, limit, selection, cursor, token);
    }

    public IndexQuery withLimit(int newLimit) {
        return new IndexQuery(
                index, root, equalsJson, afterJson, beforeJson, isDescending, newLimit, selection, cursor, token);
    }

    public IndexQuery withCursor(@Nullable String newCursor) {
        return new IndexQuery(
                index, root, equalsJson, afterJson, beforeJson, isDescending, limit, selection, newCursor, token);
    }

    public IndexQuery withSelection(Selection newSelection) {
        return new IndexQuery(
                index, root, equalsJson, afterJson, beforeJson, isDescending, limit, newSelection, cursor, token);
    }

    /** Selects only the documents for which all {@code predicates} hold. */
    public IndexQuery withWhere(FieldPredicate... predicates) {
        return withSelection(selection.withWhere(List.of(predicates)));
    }

    /** Reduces each document to the members at the JSON Pointers {@code fields}. */
    public IndexQuery withFields(String... fields) {
        return withSelection(selection.withFields(List.of(fields)));
    }

    public IndexQuery restrictTo(AccessToken newToken) {
        return new IndexQuery(
                index, root, equalsJson, afterJson, beforeJson, isDescending, limit, selection, cursor, newToken);
    }

    public boolean countsDocuments() {
        return selection.output() == Selection.Output.COUNT;
    }

    /** Returns the query that counts what this one selects, without a limit. */
    public IndexQuery toCount() {
        return withLimit(Integer.MAX_VALUE).withSelection(selection.withOutput(Selection.Output.COUNT));
    }
}
