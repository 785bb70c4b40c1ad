package io.arcstore.protocol;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Interval;
import io.arcstore.model.Limits;
import io.arcstore.model.format.Tag;
import io.arcstore.model.json.FieldPredicate;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Which of the documents in its interval and depth a {@link Scan} selects, and what it returns of them. Routing passes it on
 * unchanged, and only {@link ScanFilter} interprets it.
 *
 * @param pattern a {@code CoordinatePattern}, for an ascending scan without a root
 * @param where predicates that must all hold
 * @param fields the arguments of a {@code JsonProjection}, or null for whole documents
 */
public record Selection(
        @Nullable String pattern,
        List<FieldPredicate> where,
        @Nullable List<String> fields,
        Output output) {
    /** Selects whole documents. A scan without a selection does the same, and needs no {@code Feature}. */
    public static final Selection ALL = new Selection(null, List.of(), null, Output.DOCUMENTS);

    private static final int ELEMENT_OVERHEAD_BYTES = 16;

    /** What a result has of the selected documents. */
    public enum Output {
        @Tag(7201)
        DOCUMENTS,
        /** Documents with an empty JSON text. The coordinator of a split root merges and counts them. */
        @Tag(7202)
        KEYS,
        /** Only {@link ScanResult#count}. */
        @Tag(7203)
        COUNT
    }

    public Selection {
        where = List.copyOf(where);
        fields = fields == null ? null : List.copyOf(fields);
    }

    public Selection withPattern(@Nullable String newPattern) {
        return new Selection(newPattern, where, fields, output);
    }

    public Selection withWhere(List<FieldPredicate> newWhere) {
        return new Selection(pattern, newWhere, fields, output);
    }

    public Selection withFields(@Nullable List<String> newFields) {
        return new Selection(pattern, where, newFields, output);
    }

    public Selection withOutput(Output newOutput) {
        return new Selection(pattern, where, fields, newOutput);
    }

    /** Returns the size that counts toward {@link Limits#MAX_SELECTION_BYTES}. */
    public long countBytes() {
        long byteCount = pattern == null ? 0 : pattern.length();
        for (FieldPredicate predicate : where) {
            byteCount += ELEMENT_OVERHEAD_BYTES + predicate.field().length() + predicate.value().length;
        }
        for (String field : Objects.requireNonNullElse(fields, List.<String>of())) {
            byteCount += ELEMENT_OVERHEAD_BYTES + field.length();
        }
        return byteCount;
    }

    /** Throws INVALID_REQUEST if this selection is invalid, or if {@code totalBytes}, the size of those of its read, is above the limit. */
    public void validate(long totalBytes) {
        if (totalBytes > Limits.MAX_SELECTION_BYTES) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    "where and fields have " + totalBytes + " bytes; the limit is " + Limits.MAX_SELECTION_BYTES);
        }
        var unused = Scan.ofInterval(Interval.ALL).withSelection(this).createFilter();
    }
}
