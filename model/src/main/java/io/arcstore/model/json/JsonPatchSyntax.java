package io.arcstore.model.json;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import java.util.HashSet;
import java.util.Set;

/** Recognizes a JSON Patch (RFC 6902). Applied as a merge patch, it would replace the document with its own array. */
public final class JsonPatchSyntax {
    private static final Set<String> OPERATIONS = Set.of("add", "remove", "replace", "move", "copy", "test");

    private JsonPatchSyntax() {}

    /** Returns whether the valid document {@code json} is a non-empty array of JSON Patch operations. */
    public static boolean isJsonPatch(byte[] json) {
        int index = 0;
        while (json[index] <= ' ') {
            index++;
        }
        try {
            return json[index] == '['
                    && JsonReader.parse(json, ErrorCode.INVALID_DOCUMENT, "patch", JsonPatchSyntax::readPatch);
        } catch (ArcstoreException otherSyntax) {
            return false;
        }
    }

    private static boolean readPatch(JsonReader reader) {
        return !reader.readArray(Integer.MAX_VALUE, () -> readOperation(reader)).isEmpty();
    }

    /** Returns {@code reader}, or throws if its current value is not an operation. */
    private static JsonReader readOperation(JsonReader reader) {
        Set<String> names = new HashSet<>();
        reader.readObject(name -> {
            names.add(name);
            switch (name) {
                case "op" -> {
                    if (!OPERATIONS.contains(reader.readString())) {
                        throw reader.createFieldError("is not an operation");
                    }
                }
                case "path", "from", "value" -> reader.skipDocument();
                default -> throw reader.createUnknownFieldError("op, path, from or value");
            }
        });
        if (!names.contains("op") || !names.contains("path")) {
            throw reader.createFieldError("lacks op or path");
        }
        return reader;
    }
}
