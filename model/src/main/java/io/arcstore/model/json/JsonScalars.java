package io.arcstore.model.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import org.jspecify.annotations.Nullable;

/** Converts the scalars that a request names. */
public final class JsonScalars {
    private JsonScalars() {}

    /** Returns the JSON text of a {@link String}, a {@link Number}, a {@link Boolean} or null. */
    public static String formatScalar(@Nullable Object value) {
        if (value instanceof String text) {
            return new String(JsonText.quoteString(text), UTF_8);
        }
        if (value == null || value instanceof Number || value instanceof Boolean) {
            return String.valueOf(value);
        }
        throw new IllegalArgumentException("value has the class "
                + value.getClass().getName() + "; expected a string, a number, a boolean or null");
    }

    /** Returns the value of {@code json}, or throws INVALID_REQUEST for {@code subject} unless comparisons with it are exact. */
    public static JsonValue parseValue(byte[] json, String subject) {
        JsonReader.parse(json, ErrorCode.INVALID_REQUEST, subject, JsonReader::skipDocument);
        JsonValue value = JsonValue.of(json);
        if (value.getType() == JsonValue.Type.NUMBER
                && !JsonNumber.parse(value.getText()).hasExactExponent()) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    subject + " has an exponent of more than " + JsonNumber.MAX_EXPONENT_DIGITS + " digits");
        }
        return value;
    }
}
