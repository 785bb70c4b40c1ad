package io.arcstore.model.json;

import io.arcstore.model.ExpiryTimes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.io.NumberOutput;
import tools.jackson.core.io.SerializedString;
import tools.jackson.core.json.JsonFactory;

/** Writes one compact JSON object in UTF-8, and embeds documents with their exact bytes. */
public final class JsonWriter {
    private static final int MAX_LONG_CHARACTERS = 20;
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .disable(StreamWriteFeature.AUTO_CLOSE_TARGET, StreamWriteFeature.FLUSH_PASSED_TO_STREAM)
            .build();

    private final OutputStream output;
    private final JsonGenerator generator;
    private final byte[] digits = new byte[MAX_LONG_CHARACTERS];

    /** The name of a field that each document of a page has. It is escaped and encoded once. */
    public static final class FieldName {
        private final SerializedString encoded;

        public FieldName(String name) {
            encoded = new SerializedString(name);
        }
    }

    private JsonWriter(OutputStream output, JsonGenerator generator) {
        this.output = output;
        this.generator = generator;
    }

    /** Writes the object whose fields {@code fields} adds. Neither flushes nor closes {@code output}. */
    public static void writeObject(OutputStream output, Consumer<JsonWriter> fields) {
        try (JsonGenerator generator = FACTORY.createGenerator(ObjectWriteContext.empty(), output)) {
            new JsonWriter(output, generator).writeFields(fields);
        }
    }

    /** Returns the object whose fields {@code fields} adds. */
    public static byte[] toBytes(Consumer<JsonWriter> fields) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        writeObject(output, fields);
        return output.toByteArray();
    }

    public JsonWriter addString(String name, @Nullable String value) {
        generator.writeStringProperty(name, value);
        return this;
    }

    /** Adds a string whose characters are {@code utf8}, which must be valid UTF-8. */
    public JsonWriter addUtf8String(FieldName name, byte[] utf8) {
        generator.writeName(name.encoded).writeUTF8String(utf8, 0, utf8.length);
        return this;
    }

    /** Adds {@code value} as a string of decimal digits. */
    public JsonWriter addDecimalString(FieldName name, long value) {
        generator.writeName(name.encoded).writeRawUTF8String(digits, 0, NumberOutput.outputLong(value, digits, 0));
        return this;
    }

    /** Adds the member {@link ExpiryTimes#MEMBER_NAME}, unless {@code expiresAt} is {@link ExpiryTimes#NEVER}. */
    public JsonWriter addExpiryTime(long expiresAt) {
        return expiresAt == ExpiryTimes.NEVER
                ? this
                : addString(ExpiryTimes.MEMBER_NAME, ExpiryTimes.formatTime(expiresAt));
    }

    public JsonWriter addLong(String name, long value) {
        generator.writeNumberProperty(name, value);
        return this;
    }

    public JsonWriter addDouble(String name, double value) {
        generator.writeNumberProperty(name, value);
        return this;
    }

    public JsonWriter addNull(String name) {
        generator.writeNullProperty(name);
        return this;
    }

    public JsonWriter addBoolean(String name, boolean value) {
        generator.writeBooleanProperty(name, value);
        return this;
    }

    /** Adds a field whose value is {@code json}, which must be a valid document. */
    public JsonWriter addDocument(String name, byte[] json) {
        return addDocument(new FieldName(name), json);
    }

    public JsonWriter addDocument(FieldName name, byte[] json) {
        generator.writeName(name.encoded).writeRawValue("").flush();
        try {
            output.write(json);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        return this;
    }

    public JsonWriter addObject(String name, Consumer<JsonWriter> fields) {
        generator.writeName(name);
        writeFields(fields);
        return this;
    }

    public JsonWriter addStrings(String name, Iterable<String> values) {
        generator.writeArrayPropertyStart(name);
        values.forEach(generator::writeString);
        generator.writeEndArray();
        return this;
    }

    public JsonWriter addIntegers(String name, Iterable<Integer> values) {
        generator.writeArrayPropertyStart(name);
        values.forEach(generator::writeNumber);
        generator.writeEndArray();
        return this;
    }

    /** Adds an array with one object per element, whose fields {@code fields} adds to this writer. */
    public <T> JsonWriter addObjects(String name, Iterable<T> elements, Consumer<T> fields) {
        generator.writeArrayPropertyStart(name);
        for (T element : elements) {
            writeFields(writer -> fields.accept(element));
        }
        generator.writeEndArray();
        return this;
    }

    /** Like {@link #addObjects}, with null for an empty element. */
    public <T> JsonWriter addOptionalObjects(String name, Iterable<Optional<T>> elements, Consumer<T> fields) {
        generator.writeArrayPropertyStart(name);
        for (Optional<T> element : elements) {
            element.ifPresentOrElse(value -> writeFields(writer -> fields.accept(value)), generator::writeNull);
        }
        generator.writeEndArray();
        return this;
    }

    private void writeFields(Consumer<JsonWriter> fields) {
        generator.writeStartObject();
        fields.accept(this);
        generator.writeEndObject();
    }
}
