package io.arcstore.model.json;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Limits;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.core.json.JsonFactory;

/**
 * A strict pull parser for one JSON value, which can return an embedded document with its exact bytes. Each {@code
 * read} method consumes the current value, or throws an {@link ArcstoreException} that names the field and the cause.
 *
 * <p>The JDK decodes the bytes and Jackson parses the characters. Jackson's byte parser would also accept UTF-16 and
 * overlong UTF-8, and its shared symbol table would make the result depend on earlier inputs.
 */
public final class JsonReader {
    private static final int MAX_QUOTED_CHARACTERS = 60;
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNumberLength(Integer.MAX_VALUE)
                    .maxNameLength(Integer.MAX_VALUE)
                    .maxStringLength(Integer.MAX_VALUE)
                    .build())
            .build();

    private final char[] text;
    private final SurrogateMask mask;
    private final JsonParser parser;
    private final ErrorCode errorCode;
    private final String subject;

    private JsonReader(char[] text, SurrogateMask mask, JsonParser parser, ErrorCode errorCode, String subject) {
        this.text = text;
        this.mask = mask;
        this.parser = parser;
        this.errorCode = errorCode;
        this.subject = subject;
    }

    /**
     * Calls {@code valueReader} on the only value of {@code json}.
     *
     * @param subject names the input in error messages, which have the code {@code errorCode}
     */
    public static <T extends @Nullable Object> T parse(
            byte[] json, ErrorCode errorCode, String subject, Function<JsonReader, T> valueReader) {
        ByteBuffer bytes = ByteBuffer.wrap(json);
        CharBuffer characters = CharBuffer.allocate(json.length);
        if (StandardCharsets.UTF_8.newDecoder().decode(bytes, characters, true).isError()) {
            throw new ArcstoreException(errorCode, subject + " is not valid UTF-8 at byte offset " + bytes.position());
        }
        char[] text = characters.array();
        SurrogateMask mask = new SurrogateMask(text, characters.position());
        try (JsonParser parser = FACTORY.createParser(ObjectReadContext.empty(), text, 0, characters.position())) {
            JsonReader reader = new JsonReader(text, mask, parser, errorCode, subject);
            try {
                return reader.readRoot(valueReader);
            } catch (JacksonException failure) {
                TokenStreamLocation location = failure.getLocation();
                long offset = (location == null ? parser.currentLocation() : location).getCharOffset();
                throw reader.createError("is not valid JSON at byte offset "
                        + reader.toByteOffset(Math.min(offset, characters.position())) + ": " + describeCause(failure));
            }
        }
    }

    /** Calls {@code fieldReader} with each field name of an object. It must consume the value. Refuses a repeated name. */
    public void readObject(Consumer<String> fieldReader) {
        requireType(parser.hasToken(JsonToken.START_OBJECT), "an object");
        Set<String> names = new HashSet<>();
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
            if (!names.add(name)) {
                throw createFieldError("is repeated");
            }
            parser.nextToken();
            fieldReader.accept(name);
        }
    }

    /** Returns the elements of an array, or throws TOO_LARGE if it has more than {@code maxElementCount}. */
    public <T> List<T> readArray(int maxElementCount, Supplier<T> elementReader) {
        requireType(parser.hasToken(JsonToken.START_ARRAY), "an array");
        List<T> elements = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            if (elements.size() == maxElementCount) {
                throw new ArcstoreException(
                        ErrorCode.TOO_LARGE,
                        describeField() + " exceeds the limit of " + maxElementCount + " elements");
            }
            elements.add(elementReader.get());
        }
        return elements;
    }

    public String readString() {
        requireType(parser.hasToken(JsonToken.VALUE_STRING), "a string");
        return parser.getString();
    }

    /** Returns an integer from {@code min} to {@code max}, inclusive. */
    public long readLong(long min, long max) {
        boolean isInRange = parser.hasToken(JsonToken.VALUE_NUMBER_INT)
                && parser.getNumberType() != JsonParser.NumberType.BIG_INTEGER
                && parser.getLongValue() >= min
                && parser.getLongValue() <= max;
        requireType(isInRange, "an integer from " + min + " to " + max);
        return parser.getLongValue();
    }

    /** Returns the digits of a non-negative integer of any size. */
    public String readDigits() {
        requireType(
                parser.hasToken(JsonToken.VALUE_NUMBER_INT)
                        && !parser.getString().startsWith("-"),
                "an integer from 0");
        return parser.getString();
    }

    /** Returns a number as it is written. */
    public String readNumberText() {
        requireType(isNumber(), "a number");
        return parser.getString();
    }

    public boolean readBoolean() {
        requireType(parser.currentToken().isBoolean(), "true or false");
        return parser.getBooleanValue();
    }

    /** Returns the exact bytes of the current value, which has then passed {@link JsonDocuments#validate}. */
    public byte[] readDocument() {
        int start = getTokenStart();
        skipDocument();
        int end = getTokenEnd();
        mask.restoreRange(start, end);
        byte[] json = new String(text, start, end - start).getBytes(StandardCharsets.UTF_8);
        JsonDocuments.validateSize(json.length);
        return json;
    }

    /** Consumes the current value and checks its depth. Returns this reader. */
    public JsonReader skipDocument() {
        int depth = 0;
        for (JsonToken token = parser.currentToken(); ; token = parser.nextToken()) {
            if (token.isStructStart() && ++depth > Limits.MAX_DOCUMENT_DEPTH) {
                throw new ArcstoreException(
                        ErrorCode.INVALID_DOCUMENT,
                        "document has more than " + Limits.MAX_DOCUMENT_DEPTH + " levels of nesting at byte offset "
                                + toByteOffset(getTokenStart()));
            }
            if (token.isStructEnd()) {
                depth--;
            }
            if (depth == 0) {
                return this;
            }
        }
    }

    public boolean isNull() {
        return parser.hasToken(JsonToken.VALUE_NULL);
    }

    public boolean isNumber() {
        return parser.currentToken().isNumeric();
    }

    public boolean isString() {
        return parser.hasToken(JsonToken.VALUE_STRING);
    }

    /** Returns {@code value}, or throws an error saying that the object just read lacks the field {@code name}. */
    public <T> T requireField(@Nullable T value, String name) {
        if (value == null) {
            throw createFieldError("lacks the field '" + name + "'");
        }
        return value;
    }

    /** Returns the error for the current field, whose name is none of {@code knownNames}. */
    public ArcstoreException createUnknownFieldError(String knownNames) {
        return createFieldError("is unknown; expected " + knownNames);
    }

    /** Returns an error that names the current value by its JSON Pointer, followed by {@code problem}. */
    public ArcstoreException createFieldError(String problem) {
        return new ArcstoreException(errorCode, describeField() + " " + problem);
    }

    private int getTokenStart() {
        return (int) parser.currentTokenLocation().getCharOffset();
    }

    private int getTokenEnd() {
        parser.finishToken();
        return (int) parser.currentLocation().getCharOffset();
    }

    private <T extends @Nullable Object> T readRoot(Function<JsonReader, T> valueReader) {
        if (text.length > 0 && text[0] == '\uFEFF') {
            throw createError("starts with a byte order mark; expected UTF-8 without one");
        }
        if (parser.nextToken() == null) {
            throw createError("is empty; expected a JSON value");
        }
        T value = valueReader.apply(this);
        if (parser.nextToken() != null) {
            throw createError("has a second JSON value at byte offset " + toByteOffset(getTokenStart()));
        }
        return value;
    }

    private void requireType(boolean isExpectedType, String expectedType) {
        if (!isExpectedType) {
            throw createFieldError("must be " + expectedType);
        }
    }

    private ArcstoreException createError(String problem) {
        return new ArcstoreException(errorCode, subject + " " + problem);
    }

    private String describeField() {
        String pointer = parser.streamReadContext().pathAsPointer().toString();
        if (pointer.length() > MAX_QUOTED_CHARACTERS) {
            pointer = pointer.substring(0, MAX_QUOTED_CHARACTERS) + "...";
        }
        return pointer.isEmpty() ? subject : subject + " field '" + maskControlCharacters(pointer.substring(1)) + "'";
    }

    private int toByteOffset(long characterOffset) {
        return new String(text, 0, (int) Math.max(0, characterOffset)).getBytes(StandardCharsets.UTF_8).length;
    }

    /** Returns Jackson's message without its advice on parser features and its source descriptions. */
    private static String describeCause(JacksonException failure) {
        return maskControlCharacters(failure.getOriginalMessage())
                .replaceAll("(: enable `| \\((start marker at|for \\w+ starting at|not recognized as one)).*", "");
    }

    private static String maskControlCharacters(String message) {
        return message.replaceAll("[\\p{Cc}\\p{Cs}]", "?");
    }
}
