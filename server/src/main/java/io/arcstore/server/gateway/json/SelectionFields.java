package io.arcstore.server.gateway.json;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.Limits;
import io.arcstore.model.json.FieldPredicate;
import io.arcstore.model.json.JsonPointer;
import io.arcstore.model.json.JsonReader;
import io.arcstore.protocol.Selection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the members that a subring, a scan and a query have in common. A null is the same as an absent member. */
final class SelectionFields {
    private SelectionFields() {}

    static Selection readWhere(JsonReader reader, Selection selection) {
        return selection.withWhere(reader.isNull() ? List.of() : FieldPredicate.readList(reader));
    }

    static Selection readFields(JsonReader reader, Selection selection) {
        return selection.withFields(
                reader.isNull() ? null : reader.readArray(Limits.MAX_PROJECTED_FIELDS, () -> readPointer(reader)));
    }

    static @Nullable String readNullableString(JsonReader reader) {
        return reader.isNull() ? null : reader.readString();
    }

    static Selection readSelect(JsonReader reader, Selection selection) {
        return switch (reader.readString()) {
            case "documents" -> selection;
            case "count" -> selection.withOutput(Selection.Output.COUNT);
            default -> throw reader.createFieldError("must be 'documents' or 'count'");
        };
    }

    static boolean readIsDescending(JsonReader reader) {
        return switch (reader.readString()) {
            case "asc" -> false;
            case "desc" -> true;
            default -> throw reader.createFieldError("must be 'asc' or 'desc'");
        };
    }

    static String readPointer(JsonReader reader) {
        String field = reader.readString();
        try {
            return JsonPointer.parse(field).toString();
        } catch (ArcstoreException invalid) {
            throw reader.createFieldError("is invalid: " + invalid.getMessage());
        }
    }
}
