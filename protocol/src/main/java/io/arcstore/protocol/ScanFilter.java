package io.arcstore.protocol;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.CoordinatePattern;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Limits;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.json.FieldPredicate;
import io.arcstore.model.json.JsonProjection;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The compiled depth and {@link Selection} of a {@link Scan}: the rule for one document, wherever that comes from. It is immutable. */
public final class ScanFilter {
    private static final byte[] NO_JSON = new byte[0];

    private final Scan scan;
    private final Selection selection;
    private final @Nullable CoordinatePattern pattern;
    private final Predicate<byte[]> predicate;
    private final @Nullable JsonProjection projection;

    ScanFilter(Scan scan) {
        this.scan = scan;
        this.selection = scan.getSelection();
        List<String> fields = selection.fields();
        requireAtMost("where", selection.where().size(), Limits.MAX_PREDICATES);
        requireAtMost("fields", fields == null ? 0 : fields.size(), Limits.MAX_PROJECTED_FIELDS);
        if (fields != null && selection.output() != Selection.Output.DOCUMENTS) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST, "fields has no effect on a count; remove one of them");
        }
        if (selection.pattern() != null && scan.isDescending()) {
            throw new ArcstoreException(ErrorCode.INVALID_REQUEST, "a scan with a pattern must be ascending");
        }
        this.pattern = selection.pattern() == null ? null : CoordinatePattern.parse(selection.pattern());
        this.predicate = FieldPredicate.compileAll(selection.where());
        this.projection = fields == null ? null : JsonProjection.compile(fields);
    }

    /** Returns {@code document} as the result of the scan has it, or null if it is not selected. The interval is not checked. */
    public @Nullable StoredDocument apply(StoredDocument document) {
        return findSkipBoundary(document.position()) == null && matchesContent(document)
                ? projectDocument(document)
                : null;
    }

    /** Returns null if the depth and the pattern admit {@code position}, or else the next boundary in scan order from which they may admit one. */
    public @Nullable Position findSkipBoundary(Position position) {
        if (scan.maxSegmentCount() < Limits.MAX_COORDINATE_SEGMENTS) {
            Position ancestor = PositionCodec.truncate(position, scan.maxSegmentCount());
            if (ancestor.bytes().length < position.bytes().length) {
                return scan.isDescending() ? ancestor.getSuccessor() : ancestor.getSubtreeEnd();
            }
        }
        return pattern == null ? null : pattern.findSkipBoundary(position);
    }

    /** Returns how often {@link #matchesContent} and {@link #projectDocument} may pass over a JSON text. With 0, neither looks at it. */
    public int countPasses() {
        return selection.where().size()
                + (selection.fields() == null ? 0 : 1 + selection.fields().size() / 4);
    }

    public boolean matchesContent(StoredDocument document) {
        return predicate.test(document.json());
    }

    public StoredDocument projectDocument(StoredDocument document) {
        if (selection.output() != Selection.Output.DOCUMENTS) {
            return document.withJson(NO_JSON);
        }
        return projection == null ? document : document.withJson(projection.projectDocument(document.json()));
    }

    private static void requireAtMost(String name, int count, int limit) {
        if (count > limit) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST, name + " has " + count + " elements; the limit is " + limit);
        }
    }
}
