package io.arcstore.routing;

import io.arcstore.model.CoordinatePattern;
import io.arcstore.model.json.FieldPredicate;
import io.arcstore.protocol.Selection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A scan of the whole cluster, in the order of the roots' hashes. The values are validated when it is sent.
 *
 * @param segment which of {@code segmentCount} disjoint shares of the roots it visits, from 0
 * @param limit the most documents of one page
 * @param cursor from an earlier page of the same pattern and segment
 */
public record ScanQuery(
        Selection selection,
        int segment,
        int segmentCount,
        int limit,
        @Nullable String cursor) {
    public static final int DEFAULT_LIMIT = 1000;

    /** Selects the coordinates that match {@code pattern}, in which a segment {@code *} matches one, and a final {@code **} any number. */
    public static ScanQuery of(String pattern) {
        return new ScanQuery(Selection.ALL.withPattern(pattern), 0, 1, DEFAULT_LIMIT, null);
    }

    public String getPattern() {
        return Objects.requireNonNullElse(selection.pattern(), CoordinatePattern.ALL);
    }

    public ScanQuery withSegment(int newSegment, int newSegmentCount) {
        return new ScanQuery(selection, newSegment, newSegmentCount, limit, cursor);
    }

    public ScanQuery withLimit(int newLimit) {
        return new ScanQuery(selection, segment, segmentCount, newLimit, cursor);
    }

    public ScanQuery withCursor(@Nullable String newCursor) {
        return new ScanQuery(selection, segment, segmentCount, limit, newCursor);
    }

    public ScanQuery withSelection(Selection newSelection) {
        return new ScanQuery(newSelection, segment, segmentCount, limit, cursor);
    }

    /** Selects only the documents for which all {@code predicates} hold. */
    public ScanQuery withWhere(FieldPredicate... predicates) {
        return withSelection(selection.withWhere(List.of(predicates)));
    }

    /** Reduces each document to the members at the JSON Pointers {@code fields}. */
    public ScanQuery withFields(String... fields) {
        return withSelection(selection.withFields(List.of(fields)));
    }
}
