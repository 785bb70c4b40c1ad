package io.arcstore.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.ExpiryTimes;
import io.arcstore.model.json.JsonLineWriter;
import io.arcstore.model.json.JsonReader;
import io.arcstore.model.json.JsonWriter;
import io.arcstore.protocol.write.Expiry;
import io.arcstore.routing.Document;
import io.arcstore.routing.Operation;
import io.arcstore.server.gateway.json.ResultFields;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The format of import and export: one {@code {"coordinate", "document"}} object per line, which can also have {@code "expires_at"}. */
final class JsonLines {
    static final String FORMAT_HINT = "expected JSON Lines, with one whole record on each line"
            + " (convert a JSON array with jq -c '.[]', and indented records with jq -c '.')";

    private JsonLines() {}

    static Operation parseRecord(byte[] line) {
        try {
            return restoreWhitespace(
                    line, JsonReader.parse(line, ErrorCode.INVALID_DOCUMENT, "record", JsonLines::readRecord));
        } catch (ArcstoreException invalid) {
            String text = new String(line, UTF_8).strip();
            throw text.startsWith("{") && text.endsWith("}")
                    ? invalid
                    : new ArcstoreException(invalid.getCode(), invalid.getMessage() + "; " + FORMAT_HINT);
        }
    }

    static void writeRecord(OutputStream stream, Document document) {
        JsonLineWriter.writeLine(stream, document.getPath(), document.stored().expiresAt(), document.getJson());
    }

    static void writeVersionedRecord(OutputStream stream, Document document) throws IOException {
        writeObject(stream, writer -> ResultFields.addDocument(writer, document));
    }

    static void writeObject(OutputStream stream, Consumer<JsonWriter> fields) throws IOException {
        stream.write(JsonLineWriter.replaceLineBreaks(JsonWriter.toBytes(fields)));
        stream.write('\n');
    }

    /** {@link #writeRecord} adds no white space, so in a line of exactly its form, that around the value belongs to the document. */
    private static Operation restoreWhitespace(byte[] line, Operation record) {
        int end = skipWhitespaceBackward(line, line.length) - 1;
        int start = skipWhitespaceBackward(line, skipWhitespaceBackward(line, end) - record.json().length);
        if (end - start == record.json().length) {
            return record;
        }
        byte[] json = Arrays.copyOfRange(line, start, end);
        ByteArrayOutputStream exported = new ByteArrayOutputStream();
        Expiry expiry = record.action().expiry();

        JsonLineWriter.writeLine(exported, record.coordinate(), Expiry.getFixedTime(expiry), new byte[] {'0'});
        return Arrays.equals(line, 0, start, exported.toByteArray(), 0, exported.size() - "0}\n".length())
                ? Operation.put(record.coordinate(), json).withExpiry(expiry)
                : record;
    }

    private static int skipWhitespaceBackward(byte[] line, int end) {
        int index = end;
        while (Character.isWhitespace(line[index - 1])) {
            index--;
        }
        return index;
    }

    private static Operation readRecord(JsonReader reader) {
        var fields = new Object() {
            @Nullable
            String coordinate;

            byte @Nullable [] document;

            long expiresAt = ExpiryTimes.NEVER;
        };
        reader.readObject(name -> {
            switch (name) {
                case "coordinate" -> fields.coordinate = reader.readString();
                case "document" -> fields.document = reader.readDocument();
                case "expires_at" -> fields.expiresAt = ExpiryTimes.parseTime(reader.readString());
                // The output of 'get --json' is a record too. The cluster assigns a new version.
                case "version" -> reader.skipDocument();
                case "saved", "current" ->
                    throw new ArcstoreException(ErrorCode.INVALID_DOCUMENT, SavedRecord.IMPORT_REFUSAL);
                default -> throw reader.createUnknownFieldError("coordinate, expires_at or document");
            }
        });
        return Operation.put(
                        reader.requireField(fields.coordinate, "coordinate"),
                        reader.requireField(fields.document, "document"))
                .withExpiry(Expiry.fromTime(fields.expiresAt));
    }
}
