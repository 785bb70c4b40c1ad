package io.arcstore.server.gateway.json;

import io.arcstore.model.CoordinatePattern;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.json.JsonReader;
import io.arcstore.routing.ScanQuery;

/** Parses the body of {@code POST /v1/scan}. */
public final class ScanRequest {
    private ScanRequest() {}

    public static ScanQuery parse(byte[] body) {
        return JsonReader.parse(body, ErrorCode.INVALID_REQUEST, "request", reader -> {
            var fields = new Object() {
                ScanQuery query = ScanQuery.of(CoordinatePattern.ALL);
            };
            reader.readObject(name -> fields.query = readField(reader, name, fields.query));
            return fields.query;
        });
    }

    private static ScanQuery readField(JsonReader reader, String name, ScanQuery query) {
        return switch (name) {
            case "pattern" ->
                query.withSelection(query.selection().withPattern(SelectionFields.readNullableString(reader)));
            case "segment" -> query.withSegment((int) reader.readLong(0, Integer.MAX_VALUE), query.segmentCount());
            case "segment_count" -> query.withSegment(query.segment(), (int) reader.readLong(1, Integer.MAX_VALUE));
            case "where" -> query.withSelection(SelectionFields.readWhere(reader, query.selection()));
            case "fields" -> query.withSelection(SelectionFields.readFields(reader, query.selection()));
            case "limit" -> query.withLimit((int) reader.readLong(1, Integer.MAX_VALUE));
            case "cursor" -> query.withCursor(SelectionFields.readNullableString(reader));
            default ->
                throw reader.createUnknownFieldError("pattern, segment, segment_count, where, fields, limit or cursor");
        };
    }
}
