package io.arcstore.server.gateway.json;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.IndexDefinition;
import io.arcstore.model.Limits;
import io.arcstore.model.index.CompiledIndex;
import io.arcstore.model.json.JsonReader;
import io.arcstore.model.json.JsonWriter;
import io.arcstore.protocol.IndexStatus;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The JSON form of the definition and the status of an index. */
public final class IndexFields {
    private IndexFields() {}

    /** Parses the body of {@code PUT /v1/indexes/{name}}. */
    public static IndexDefinition parseDefinition(String name, byte[] body) {
        IndexDefinition definition =
                JsonReader.parse(body, ErrorCode.INVALID_REQUEST, "request", reader -> readDefinition(reader, name));
        CompiledIndex.checkDefinition(definition);
        return definition;
    }

    public static void addList(JsonWriter writer, List<IndexStatus> indexes) {
        writer.addObjects("indexes", indexes, status -> addStatus(writer, status));
    }

    public static void addStatus(JsonWriter writer, IndexStatus status) {
        IndexDefinition definition = status.index().definition();
        writer.addString("name", definition.name())
                .addString("pattern", definition.pattern())
                .addString("scope", formatConstant(definition.scope()))
                .addBoolean("unique", definition.isUnique())
                .addStrings("fields", definition.fields())
                .addString("state", formatConstant(status.index().getState()))
                .addObject(
                        "progress",
                        progress -> progress.addLong("built_arc_count", status.builtArcCount())
                                .addLong("arc_count", status.arcCount()))
                .addString("failure", status.index().failure());
    }

    public static String formatConstant(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    private static IndexDefinition readDefinition(JsonReader reader, String name) {
        var members = new Object() {
            @Nullable
            String pattern;

            @Nullable
            List<String> fields;

            IndexDefinition.Scope scope = IndexDefinition.Scope.ROOT;
            boolean isUnique;
        };
        reader.readObject(member -> {
            switch (member) {
                case "pattern" -> members.pattern = reader.readString();
                case "fields" ->
                    members.fields =
                            reader.readArray(Limits.MAX_INDEX_FIELDS, () -> SelectionFields.readPointer(reader));
                case "scope" ->
                    members.scope = switch (reader.readString()) {
                        case "root" -> IndexDefinition.Scope.ROOT;
                        case "global" -> IndexDefinition.Scope.GLOBAL;
                        default -> throw reader.createFieldError("must be 'root' or 'global'");
                    };
                case "unique" -> members.isUnique = reader.readBoolean();
                default -> throw reader.createUnknownFieldError("pattern, fields, scope or unique");
            }
        });
        return new IndexDefinition(
                name,
                reader.requireField(members.pattern, "pattern"),
                members.scope,
                members.isUnique,
                reader.requireField(members.fields, "fields"));
    }
}
