package io.arcstore.server.gateway.json;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Limits;
import io.arcstore.model.json.JsonReader;
import io.arcstore.routing.Subring;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The body of {@code POST /v1/read}. */
public record ReadRequest(String coordinate, List<Subring> subrings) {
    /** The default number of descendants per reply of a read without subrings. */
    public static final int DEFAULT_SUBTREE_LIMIT = 10_000;

    private static final String SELECTION_FIELDS = "depth, limit, order, after, before or cursor";

    /** Returns the selection of a read without subrings. */
    public static Subring selectSubtree() {
        return Subring.ofSubtree("").withLimit(DEFAULT_SUBTREE_LIMIT);
    }

    public static ReadRequest parse(byte[] body) {
        return JsonReader.parse(body, ErrorCode.INVALID_REQUEST, "request", ReadRequest::readRequest);
    }

    private static ReadRequest readRequest(JsonReader reader) {
        var fields = new Object() {
            @Nullable
            String coordinate;

            List<Subring> subrings = List.of();
            Subring subtree = selectSubtree();
        };
        reader.readObject(name -> {
            switch (name) {
                case "coordinate" -> fields.coordinate = reader.readString();
                case "subrings" ->
                    fields.subrings = reader.isNull()
                            ? List.of()
                            : reader.readArray(Limits.MAX_SUBRINGS, () -> readSubring(reader));
                default -> fields.subtree = readSelectionField(reader, name, fields.subtree, "coordinate, subrings");
            }
        });
        String coordinate = reader.requireField(fields.coordinate, "coordinate");
        if (fields.subrings.isEmpty()) {
            return new ReadRequest(coordinate, List.of(fields.subtree));
        }
        if (!fields.subtree.equals(selectSubtree())) {
            throw reader.createFieldError("has subrings, so " + SELECTION_FIELDS + " must be inside a subring");
        }
        return new ReadRequest(coordinate, fields.subrings);
    }

    private static Subring readSubring(JsonReader reader) {
        var fields = new Object() {
            String path = "";
            Subring selection = Subring.of("");
        };
        reader.readObject(name -> {
            if (name.equals("path")) {
                fields.path = reader.readString();
            } else {
                fields.selection = readSelectionField(reader, name, fields.selection, "path");
            }
        });
        Subring selection = fields.selection;
        return new Subring(
                fields.path,
                selection.depth(),
                selection.limit(),
                selection.isDescending(),
                selection.after(),
                selection.before(),
                selection.cursor());
    }

    private static Subring readSelectionField(JsonReader reader, String name, Subring selection, String otherFields) {
        return switch (name) {
            case "depth" -> selection.withDepth((int) reader.readLong(0, Integer.MAX_VALUE));
            case "limit" -> selection.withLimit((int) reader.readLong(0, Integer.MAX_VALUE));
            case "order" ->
                switch (reader.readString()) {
                    case "asc" -> selection;
                    case "desc" -> selection.withDescendingOrder();
                    default -> throw reader.createFieldError("must be 'asc' or 'desc'");
                };
            case "after" -> selection.withAfter(readBound(reader));
            case "before" -> selection.withBefore(readBound(reader));
            case "cursor" -> selection.withCursor(readNullableString(reader));
            default -> throw reader.createUnknownFieldError(otherFields + ", " + SELECTION_FIELDS);
        };
    }

    private static @Nullable String readBound(JsonReader reader) {
        return reader.isNumber() ? reader.readDigits() : readNullableString(reader);
    }

    private static @Nullable String readNullableString(JsonReader reader) {
        return reader.isNull() ? null : reader.readString();
    }
}
