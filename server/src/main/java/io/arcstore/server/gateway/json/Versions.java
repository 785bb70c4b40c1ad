package io.arcstore.server.gateway.json;

import io.arcstore.model.json.JsonWriter;
import io.arcstore.model.json.JsonWriter.FieldName;
import java.util.OptionalLong;

/** Versions are decimal strings in JSON, because a JavaScript number cannot hold every {@code long}. */
public final class Versions {
    private static final FieldName VERSION = new FieldName("version");

    private Versions() {}

    /** Returns the version whose canonical form is {@code text}, if there is one. */
    public static OptionalLong parseVersion(String text) {
        try {
            long version = Long.parseLong(text);
            return version > 0 && Long.toString(version).equals(text) ? OptionalLong.of(version) : OptionalLong.empty();
        } catch (NumberFormatException _) {
            return OptionalLong.empty();
        }
    }

    public static JsonWriter addVersion(JsonWriter writer, long version) {
        return writer.addDecimalString(VERSION, version);
    }
}
