package io.arcstore.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.json.JsonLineWriter;
import io.arcstore.model.json.JsonReader;
import io.arcstore.routing.Document;
import io.arcstore.routing.Operation;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The format of import and export: one {@code {"coordinate", "document"}} object per line. */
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
        JsonLineWriter.writeLine(stream, document.getPath(), "document", document.getJson());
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
        JsonLineWriter.writeLine(exported, record.coordinate(), "document", new byte[] {'0'});
        return Arrays.equals(line, 0, start, exported.toByteArray(), 0, exported.size() - "0}\n".length())
                ? Operation.put(record.coordinate(), json)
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
        };
        reader.readObject(name -> {
            switch (name) {
                case "coordinate" -> fields.coordinate = reader.readString();
                case "document" -> fields.document = reader.readDocument();
                // The output of 'get --json' is a record too. The cluster assigns a new version.
                case "version" -> reader.skipDocument();
                default -> throw reader.createUnknownFieldError("coordinate or document");
            }
        });
        return Operation.put(
                reader.requireField(fields.coordinate, "coordinate"), reader.requireField(fields.document, "document"));
    }
}
