package io.arcstore.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.Coordinate;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.ExpiryTimes;
import io.arcstore.model.Limits;
import io.arcstore.model.json.JsonLineWriter;
import io.arcstore.model.json.JsonReader;
import io.arcstore.model.json.JsonWriter;
import io.arcstore.protocol.write.Expiry;
import io.arcstore.routing.Document;
import io.arcstore.routing.Operation;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A line of a saved file, or of its comparison with the cluster.
 *
 * @param origin the member "saved", which files of releases before 0.4.0 lack
 * @param comparedVersion the version that the comparison has read, {@link #ABSENT}, or null in a saved file
 */
@SuppressWarnings("ArrayRecordComponent")
record SavedRecord(
        Operation write, byte @Nullable [] origin, @Nullable Long comparedVersion) {
    static final String IMPORT_REFUSAL =
            "a saved record can be older than the present document; use 'arcstore saved compare' and 'arcstore saved apply'";

    private static final long ABSENT = -1;

    /** The saved and the present document, the coordinate and the name of the file. */
    private static final int MAX_LINE_BYTES = 2 * Limits.MAX_DOCUMENT_BYTES + (128 << 10);

    interface Visitor {
        void visitRecord(SavedRecord record) throws IOException;
    }

    /** Before release 0.4.0, only its name distinguishes a saved file from an export. */
    static boolean isSavedFile(String file) {
        return file.matches(
                "(.*/)?(documents|writes|edits|superseded|unordered)-arc\\d+-\\d+(-[a-z]+)*\\.jsonl(\\.gz)?");
    }

    /** The message of an {@link ArcstoreException}, also one of {@code visitor}, names the file and the line. */
    static void readFile(String file, Visitor visitor) throws IOException {
        try (InputStream input = DataFiles.openInput(file)) {
            LineReader reader = new LineReader(input, MAX_LINE_BYTES);
            try {
                for (byte[] line = reader.readNonBlankLine(); line != null; line = reader.readNonBlankLine()) {
                    visitor.visitRecord(
                            JsonReader.parse(line, ErrorCode.INVALID_DOCUMENT, "record", SavedRecord::readRecord));
                }
            } catch (ArcstoreException failure) {
                throw new ArcstoreException(
                        failure.getCode(), file + ", line " + reader.getLineNumber() + ": " + failure.getMessage());
            }
        }
    }

    /** Returns false if {@link #write} would leave {@code current} as it is. A patch and a recursive delete count as changes. */
    boolean differsFrom(Optional<Document> current) {
        return switch (write.kind()) {
            case PUT ->
                current.isEmpty()
                        || getExpiryTime() != current.get().stored().expiresAt()
                        || !Arrays.equals(write.json(), normalizeJson(current.get()));
            case DELETE -> current.isPresent();
            case PATCH, DELETE_SUBTREE, CHECK -> true;
        };
    }

    /** Returns {@link #write}, on the condition that its document is still the compared one. */
    Operation createConditionalWrite() {
        if (comparedVersion == null) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_DOCUMENT,
                    "the record lacks the field 'current'; expected a line from 'arcstore saved compare'");
        }
        return switch (write.kind()) {
            case PUT, PATCH, DELETE -> comparedVersion == ABSENT ? write.ifAbsent() : write.ifVersion(comparedVersion);
            case DELETE_SUBTREE, CHECK ->
                throw new ArcstoreException(
                        ErrorCode.INVALID_DOCUMENT,
                        "the subtree of a recursive delete can hold later puts; delete its documents one by one");
        };
    }

    void writeComparison(OutputStream stream, String file, Optional<Document> current) throws IOException {
        JsonWriter.writeObject(stream, writer -> {
            writer.addString("coordinate", write.coordinate()).addExpiryTime(getExpiryTime());
            switch (write.kind()) {
                case PUT -> writer.addDocument("document", write.json());
                case PATCH -> writer.addDocument("patch", write.json());
                case DELETE -> writer.addString("delete", "document");
                case DELETE_SUBTREE, CHECK -> writer.addString("delete", "subtree");
            }
            current.ifPresentOrElse(
                    document -> writer.addObject(
                            "current",
                            fields -> fields.addString("version", Long.toString(document.getVersion()))
                                    .addExpiryTime(document.stored().expiresAt())
                                    .addDocument("document", normalizeJson(document))),
                    () -> writer.addString("current", null));
            if (origin != null) {
                writer.addDocument("saved", origin);
            }
            writer.addString("file", file);
        });
        stream.write('\n');
    }

    private long getExpiryTime() {
        return Expiry.getFixedTime(write.action().expiry());
    }

    /** A line holds no line break, and the white space around a value is not part of it. */
    private static byte[] normalizeJson(Document document) {
        return new String(JsonLineWriter.replaceLineBreaks(document.getJson().clone()), UTF_8)
                .trim()
                .getBytes(UTF_8);
    }

    private static SavedRecord readRecord(JsonReader reader) {
        var fields = new Object() {
            @Nullable
            String coordinate;

            @Nullable
            Function<String, Operation> writeFactory;

            byte @Nullable [] origin;

            long expiresAt = ExpiryTimes.NEVER;

            @Nullable
            Long comparedVersion;
        };
        reader.readObject(name -> {
            switch (name) {
                case "coordinate" -> fields.coordinate = reader.readString();
                case "document", "patch", "delete" -> {
                    if (fields.writeFactory != null) {
                        throw reader.createFieldError("is a second one of document, patch and delete");
                    }
                    fields.writeFactory = readWrite(reader, name);
                }
                case "expires_at" -> fields.expiresAt = ExpiryTimes.parseTime(reader.readString());
                case "saved" -> fields.origin = reader.readDocument();
                case "current" -> fields.comparedVersion = reader.isNull() ? ABSENT : readVersion(reader);
                case "file" -> reader.skipDocument();
                default ->
                    throw reader.createUnknownFieldError(
                            "coordinate, document, patch, delete, expires_at, saved or current");
            }
        });
        Coordinate coordinate = Coordinate.parseStrictly(reader.requireField(fields.coordinate, "coordinate"));
        return new SavedRecord(
                reader.requireField(fields.writeFactory, "document")
                        .apply(coordinate.toString())
                        .withExpiry(Expiry.fromTime(fields.expiresAt)),
                fields.origin,
                fields.comparedVersion);
    }

    private static Function<String, Operation> readWrite(JsonReader reader, String name) {
        if (name.equals("delete")) {
            return switch (reader.readString()) {
                case "document" -> Operation::delete;
                case "subtree" -> Operation::deleteSubtree;
                default -> throw reader.createFieldError("is neither \"document\" nor \"subtree\"");
            };
        }
        byte[] json = reader.readDocument();
        return coordinate -> name.equals("patch") ? Operation.patch(coordinate, json) : Operation.put(coordinate, json);
    }

    /** The version is a string, because tools such as jq round large numbers. */
    private static long readVersion(JsonReader reader) {
        var fields = new Object() {
            @Nullable
            Long version;
        };
        reader.readObject(name -> {
            switch (name) {
                case "version" -> {
                    try {
                        fields.version = Long.parseLong(reader.readString());
                    } catch (NumberFormatException _) {
                        throw reader.createFieldError("is not a version");
                    }
                }
                case "document", "expires_at" -> reader.skipDocument();
                default -> throw reader.createUnknownFieldError("version, expires_at or document");
            }
        });
        return reader.requireField(fields.version, "version");
    }
}
