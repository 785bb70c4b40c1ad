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

    private static final String SELECTION_FIELDS =
            "depth, limit, order, after, before, cursor, where, fields or select";

    /** The limit of a subring until the request states one, because its default depends on {@code select}. */
    private static final int UNSET_LIMIT = -1;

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
            Subring subtree = selectSubtree().withLimit(UNSET_LIMIT);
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
        Subring subtree = applyDefaultLimit(fields.subtree, DEFAULT_SUBTREE_LIMIT);
        if (fields.subrings.isEmpty()) {
            return new ReadRequest(coordinate, List.of(subtree));
        }
        if (!subtree.equals(selectSubtree())) {
            throw reader.createFieldError("has subrings, so " + SELECTION_FIELDS + " must be inside a subring");
        }
        return new ReadRequest(coordinate, fields.subrings);
    }

    private static Subring readSubring(JsonReader reader) {
        var fields = new Object() {
            Subring subring = Subring.of("").withLimit(UNSET_LIMIT);
        };
        reader.readObject(name -> fields.subring = name.equals("path")
                ? fields.subring.withPath(reader.readString())
                : readSelectionField(reader, name, fields.subring, "path"));
        return applyDefaultLimit(fields.subring, Subring.DEFAULT_LIMIT);
    }

    private static Subring applyDefaultLimit(Subring subring, int defaultLimit) {
        return subring.limit() != UNSET_LIMIT
                ? subring
                : subring.withLimit(subring.countsDocuments() ? Integer.MAX_VALUE : defaultLimit);
    }

    private static Subring readSelectionField(JsonReader reader, String name, Subring subring, String otherFields) {
        return switch (name) {
            case "depth" -> subring.withDepth((int) reader.readLong(0, Integer.MAX_VALUE));
            case "limit" -> subring.withLimit((int) reader.readLong(0, Integer.MAX_VALUE));
            case "order" -> SelectionFields.readIsDescending(reader) ? subring.withDescendingOrder() : subring;
            case "after" -> subring.withAfter(readBound(reader));
            case "before" -> subring.withBefore(readBound(reader));
            case "cursor" -> subring.withCursor(SelectionFields.readNullableString(reader));
            case "where" -> subring.withSelection(SelectionFields.readWhere(reader, subring.selection()));
            case "fields" -> subring.withSelection(SelectionFields.readFields(reader, subring.selection()));
            case "select" -> subring.withSelection(SelectionFields.readSelect(reader, subring.selection()));
            default -> throw reader.createUnknownFieldError(otherFields + ", " + SELECTION_FIELDS);
        };
    }

    private static @Nullable String readBound(JsonReader reader) {
        return reader.isNumber() ? reader.readDigits() : SelectionFields.readNullableString(reader);
    }
}
