package io.arcstore.cli.backup;

import io.arcstore.model.IndexDefinition;
import io.arcstore.model.Limits;
import io.arcstore.model.json.JsonReader;
import io.arcstore.model.json.JsonWriter;
import java.util.List;

/** The definitions of indexes in a {@link Manifest}. Their format does not follow that of the HTTP API. */
final class ManifestIndexes {
    private ManifestIndexes() {}

    static void writeFields(JsonWriter writer, IndexDefinition index) {
        writer.addString("name", index.name())
                .addString("pattern", index.pattern())
                .addBoolean("is_global", index.scope() == IndexDefinition.Scope.GLOBAL)
                .addBoolean("is_unique", index.isUnique())
                .addStrings("fields", index.fields());
    }

    static IndexDefinition readDefinition(JsonReader reader) {
        var members = new Object() {
            String name = "";
            String pattern = "";
            boolean isGlobal;
            boolean isUnique;
            List<String> fields = List.of();
        };
        reader.readObject(name -> {
            switch (name) {
                case "name" -> members.name = reader.readString();
                case "pattern" -> members.pattern = reader.readString();
                case "is_global" -> members.isGlobal = reader.readBoolean();
                case "is_unique" -> members.isUnique = reader.readBoolean();
                case "fields" -> members.fields = reader.readArray(Limits.MAX_INDEX_FIELDS, reader::readString);
                default -> reader.skipDocument();
            }
        });
        return new IndexDefinition(
                members.name,
                members.pattern,
                members.isGlobal ? IndexDefinition.Scope.GLOBAL : IndexDefinition.Scope.ROOT,
                members.isUnique,
                members.fields);
    }
}
