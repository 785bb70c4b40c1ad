package io.arcstore.model.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.function.IntPredicate;

/** The value from the offset {@code start} to {@code end} of {@code json}, which has passed {@link JsonDocuments#validate}. */
@SuppressWarnings("ArrayRecordComponent")
public record JsonValue(byte[] json, int start, int end) {
    /** The types of JSON, with one for each literal. */
    public enum Type {
        NULL,
        FALSE,
        TRUE,
        NUMBER,
        STRING,
        ARRAY,
        OBJECT
    }

    /** Returns the only value of {@code json}. */
    public static JsonValue of(byte[] json) {
        return at(json, JsonText.skipWhitespace(json, 0));
    }

    static JsonValue at(byte[] json, int start) {
        return new JsonValue(json, start, JsonText.findValueEnd(json, start));
    }

    public Type getType() {
        return switch (json[start]) {
            case 'n' -> Type.NULL;
            case 'f' -> Type.FALSE;
            case 't' -> Type.TRUE;
            case '"' -> Type.STRING;
            case '[' -> Type.ARRAY;
            case '{' -> Type.OBJECT;
            default -> Type.NUMBER;
        };
    }

    /** Returns the JSON text, as it is written in the document. */
    public String getText() {
        return new String(json, start, end - start, UTF_8);
    }

    /** Passes the characters of a string to {@code visitor}, until that returns false. */
    public void visitCodePoints(IntPredicate visitor) {
        JsonText.visitCodePoints(json, start, visitor);
    }

    /** Compares with a scalar of the same type: numbers by value, and strings by their UTF-8 bytes. */
    public int compareScalar(JsonValue other) {
        return switch (getType()) {
            case NULL, FALSE, TRUE -> 0;
            case NUMBER -> JsonNumber.parse(getText()).compareTo(JsonNumber.parse(other.getText()));
            case STRING -> JsonText.compareNames(json, start, other.json, other.start);
            case ARRAY, OBJECT -> throw new IllegalStateException("a value of type " + getType() + " has no order");
        };
    }
}
