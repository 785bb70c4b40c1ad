package io.arcstore.routing;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.Coordinate;
import io.arcstore.model.CoordinatePattern;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Index;
import io.arcstore.model.Interval;
import io.arcstore.model.Limits;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.index.IndexValues;
import io.arcstore.model.json.JsonScalars;
import io.arcstore.model.json.JsonValue;
import io.arcstore.protocol.IndexScope;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanResult;
import io.arcstore.protocol.Selection;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The scan of a valid {@link IndexQuery} within a root, and the way back from its result. The payload of a cursor is the last entry passed. */
final class QueryPlan {
    /** A count is a scan of keys, because an intent can remove any of them. This many fit a reply. */
    private static final int MAX_COUNTED_KEYS = 50_000;

    private static final int AFTER_ALL_VALUES = 0xFF;

    private final IndexQuery query;
    private final Position root;
    private final IndexScope scope;
    private final byte[] fixedValues;
    private final Scan scan;

    /** Throws INVALID_REQUEST, with the name of the component, unless {@code query} is valid for {@code index}. */
    QueryPlan(IndexQuery query, Index index, RootDepths rootDepths) {
        this.query = query;
        Coordinate rootCoordinate = parseRoot(query, rootDepths);
        CoordinatePattern pattern = CoordinatePattern.parse(index.definition().pattern());
        this.root = PositionCodec.encode(rootCoordinate, rootDepths);
        if (!pattern.matchesInSubtree(root)) {
            throw createRefusal("root '" + rootCoordinate + "' is outside the pattern '"
                    + index.definition().pattern() + "' of the index '" + query.index() + "'");
        }
        Coordinate searched = pattern.extendByLiterals(rootCoordinate);
        query.token().requireSubtree(searched);
        Position subtree = PositionCodec.encode(searched, rootDepths);
        this.scope = new IndexScope(index.id(), index.readyEpoch(), index.definition(), subtree, true);
        int fieldCount = index.definition().fields().size();
        boolean isBounded = query.afterJson() != null || query.beforeJson() != null;
        if (query.equalsJson().size() + (isBounded ? 1 : 0) > fieldCount) {
            throw createRefusal("equals has " + query.equalsJson().size() + " values"
                    + (isBounded ? ", and after or before needs a further field" : "") + ", but the index '"
                    + query.index() + "' has " + fieldCount + " fields");
        }
        this.fixedValues = encodeEquals(query);
        this.scan = createScan();
    }

    /** Returns the encoding of the fixed values, after checking the components that every query has. */
    static byte[] encodeEquals(IndexQuery query) {
        if (query.limit() < 1) {
            throw createRefusal("limit is " + query.limit() + "; expected at least 1");
        }
        if (query.selection().pattern() != null) {
            throw createRefusal("a query takes no pattern; its index has one");
        }
        query.selection().validate(query.selection().countBytes());
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        for (int offset = 0; offset < query.equalsJson().size(); offset++) {
            String subject = "equals[" + offset + "]";
            JsonValue value =
                    JsonScalars.parseValue(query.equalsJson().get(offset).getBytes(UTF_8), subject);
            if (!IndexValues.isScalar(value)) {
                throw createRefusal(subject + " is an array or an object, which no index has; expected a scalar");
            }
            writeValue(value, subject, output);
        }
        return output.toByteArray();
    }

    ReadPlan createReadPlan() {
        return new ReadPlan(root, scope.subtree(), List.of(), scan.interval().isEmpty() ? List.of() : List.of(scan));
    }

    /** Takes the results of the scans of {@link #createReadPlan}. */
    QueryPage createPage(List<ScanResult> results, List<String> nodes) {
        ScanResult result = results.isEmpty() ? new ScanResult(List.of(), false) : results.get(0);
        List<StoredDocument> entries = result.documents();
        String cursor = null;
        if (result.suspension() != null) {
            cursor = encodeCursor(result.suspension().boundary());
        } else if (result.hasMore()) {
            Position start = scan.isDescending()
                    ? scan.interval().end()
                    : scan.interval().start();
            cursor = encodeCursor(
                    entries.isEmpty() ? start : entries.get(entries.size() - 1).position());
        }
        if (query.countsDocuments()) {
            return new QueryPage(List.of(), cursor, (long) entries.size(), nodes);
        }
        List<Document> documents = entries.stream()
                .map(entry -> new Document(entry.withPosition(scope.getDocumentPosition(entry.position()))))
                .toList();
        return new QueryPage(documents, cursor, null, nodes);
    }

    static ArcstoreException createRefusal(String message) {
        return new ArcstoreException(ErrorCode.INVALID_REQUEST, message);
    }

    private static Coordinate parseRoot(IndexQuery query, RootDepths rootDepths) {
        if (query.root() == null) {
            throw createRefusal("root is required, because the index '" + query.index() + "' has the scope 'root'");
        }
        Coordinate coordinate = Coordinate.parse(query.root());
        int depth = rootDepths.getDepth(coordinate);
        if (coordinate.segments().size() != depth) {
            throw createRefusal(
                    "root '" + coordinate + "' has " + coordinate.segments().size() + " segments; expected " + depth);
        }
        return coordinate;
    }

    private Scan createScan() {
        Interval interval = createInterval();
        Scan whole = new Scan(interval, query.isDescending(), query.limit(), Limits.MAX_COORDINATE_SEGMENTS)
                .withSelection(query.selection())
                .withIndex(scope);
        if (query.countsDocuments()) {
            whole = whole.withLimit(Math.min(query.limit(), MAX_COUNTED_KEYS))
                    .withSelection(query.selection().withOutput(Selection.Output.KEYS));
        }
        if (query.cursor() == null) {
            return whole;
        }
        byte[] payload = CursorCodec.decode(
                getCursorKind(), getCursorScope(), query.cursor(), 0, Position.MAX_BYTES + Limits.MAX_INDEX_KEY_BYTES);
        return whole.withInterval(
                whole.continueAfter(scope.createPosition(payload)).interval().intersect(interval));
    }

    /** As in a predicate, a bound admits only values of its own type. */
    private Interval createInterval() {
        JsonValue after = parseBound(query.afterJson(), "after");
        JsonValue before = parseBound(query.beforeJson(), "before");
        if (after != null && before != null && after.getType() != before.getType()) {
            throw createRefusal("after and before have different types; expected two numbers or two strings");
        }
        ByteArrayOutputStream start = new ByteArrayOutputStream();
        ByteArrayOutputStream end = new ByteArrayOutputStream();
        start.writeBytes(fixedValues);
        end.writeBytes(fixedValues);
        if (after != null) {
            writeValue(after, "after", start);
            start.write(AFTER_ALL_VALUES);
        } else if (before != null) {
            start.write(IndexValues.getTypeStart(before));
        }
        if (before != null) {
            writeValue(before, "before", end);
        } else {
            end.write(after == null ? AFTER_ALL_VALUES : IndexValues.getTypeEnd(after));
        }
        return new Interval(scope.createPosition(start.toByteArray()), scope.createPosition(end.toByteArray()));
    }

    private static @Nullable JsonValue parseBound(@Nullable String json, String name) {
        JsonValue value = json == null ? null : JsonScalars.parseValue(json.getBytes(UTF_8), name);
        if (value != null && value.getType() != JsonValue.Type.NUMBER && value.getType() != JsonValue.Type.STRING) {
            throw createRefusal(name + " has no order; expected a number or a string");
        }
        return value;
    }

    private static void writeValue(JsonValue value, String subject, ByteArrayOutputStream output) {
        IndexValues.writeScalar(value, output, Limits.MAX_INDEX_KEY_BYTES);
        if (output.size() > Limits.MAX_INDEX_KEY_BYTES) {
            throw createRefusal(
                    subject + " brings the key above the limit of " + Limits.MAX_INDEX_KEY_BYTES + " bytes");
        }
    }

    private String encodeCursor(Position last) {
        return CursorCodec.encode(getCursorKind(), getCursorScope(), scope.getSuffix(last));
    }

    private Position getCursorScope() {
        return scope.createPosition(ByteBuffer.allocate(Long.BYTES + fixedValues.length)
                .putLong(scope.indexId())
                .put(fixedValues)
                .array());
    }

    private CursorCodec.Kind getCursorKind() {
        return query.isDescending() ? CursorCodec.Kind.DESCENDING : CursorCodec.Kind.ASCENDING;
    }
}
