package io.arcstore.server.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Limits;
import io.arcstore.model.json.JsonReader;
import io.arcstore.protocol.Selection;
import io.arcstore.routing.IndexQuery;
import io.arcstore.routing.Subring;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses the body of {@code POST /v1/query}. */
public final class QueryRequest {
    private final JsonReader reader;
    private @Nullable String index;
    private @Nullable String root;
    private List<String> equalsJson = List.of();
    private @Nullable String afterJson;
    private @Nullable String beforeJson;
    private boolean isDescending;
    private @Nullable Integer limit;
    private Selection selection = Selection.ALL;
    private @Nullable String cursor;

    private QueryRequest(JsonReader reader) {
        this.reader = reader;
    }

    public static IndexQuery parse(byte[] body) {
        return JsonReader.parse(
                body, ErrorCode.INVALID_REQUEST, "request", reader -> new QueryRequest(reader).readQuery());
    }

    /** Reads an array of values, and returns their JSON texts. */
    public static List<String> readEquals(JsonReader reader) {
        return reader.isNull() ? List.of() : reader.readArray(Limits.MAX_INDEX_FIELDS, () -> readValue(reader));
    }

    private IndexQuery readQuery() {
        reader.readObject(this::readField);
        int defaultLimit = selection.output() == Selection.Output.COUNT ? Integer.MAX_VALUE : Subring.DEFAULT_LIMIT;
        return new IndexQuery(
                reader.requireField(index, "index"),
                root,
                equalsJson,
                afterJson,
                beforeJson,
                isDescending,
                limit == null ? defaultLimit : limit,
                selection,
                cursor);
    }

    private void readField(String name) {
        switch (name) {
            case "index" -> index = reader.readString();
            case "root" -> root = SelectionFields.readNullableString(reader);
            case "equals" -> equalsJson = readEquals(reader);
            case "after" -> afterJson = reader.isNull() ? null : readValue(reader);
            case "before" -> beforeJson = reader.isNull() ? null : readValue(reader);
            case "order" -> isDescending = SelectionFields.readIsDescending(reader);
            case "limit" -> limit = (int) reader.readLong(1, Integer.MAX_VALUE);
            case "where" -> selection = SelectionFields.readWhere(reader, selection);
            case "fields" -> selection = SelectionFields.readFields(reader, selection);
            case "select" -> selection = SelectionFields.readSelect(reader, selection);
            case "cursor" -> cursor = SelectionFields.readNullableString(reader);
            default ->
                throw reader.createUnknownFieldError(
                        "index, root, equals, after, before, order, limit, where, fields, select or cursor");
        }
    }

    private static String readValue(JsonReader reader) {
        return new String(reader.readDocument(), UTF_8);
    }
}
