package io.arcstore.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.model.Coordinate;
import io.arcstore.model.ExpiryTimes;
import io.arcstore.model.Limits;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.model.StoredDocument;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.io.function.IOConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A part is one gzip stream of records. A record is a coordinate in UTF-8 and a document, each preceded by its length
 * as a big-endian 32-bit number. A coordinate length of 0 ends the part. An expiry time precedes its record, as the length -1 and a
 * 64-bit number.
 */
public final class PartFormat {
    private static final int BUFFER_BYTES = 64 << 10;

    private static final int EXPIRY_MARKER = -1;

    private PartFormat() {}

    public static DataInputStream openInput(Path file) throws IOException {
        return new DataInputStream(new BufferedInputStream(new GzipInput(Files.newInputStream(file)), BUFFER_BYTES));
    }

    /** Returns the next document, without a version, or null at the end, once the gzip checksum has matched. */
    public static @Nullable StoredDocument readDocument(DataInputStream input, RootDepths rootDepths)
            throws IOException {
        int length = input.readInt();
        long expiresAt = ExpiryTimes.NEVER;
        if (length == EXPIRY_MARKER) {
            expiresAt = input.readLong();
            length = input.readInt();
        }
        if (length == 0) {
            if (input.read() >= 0) {
                throw new IOException("the part has data after its end marker");
            }
            return null;
        }
        Coordinate coordinate =
                Coordinate.parseStrictly(new String(readField(input, length, Limits.MAX_COORDINATE_BYTES), UTF_8));
        byte[] json = readField(input, input.readInt(), Limits.MAX_DOCUMENT_BYTES);
        return new StoredDocument(PositionCodec.encode(coordinate, rootDepths), 0, json, expiresAt);
    }

    static void readPart(Path file, RootDepths rootDepths, IOConsumer<StoredDocument> consumer) throws IOException {
        try (DataInputStream input = openInput(file)) {
            for (StoredDocument document = readDocument(input, rootDepths);
                    document != null;
                    document = readDocument(input, rootDepths)) {
                consumer.accept(document);
            }
        }
    }

    static DataOutputStream openOutput(OutputStream destination) throws IOException {
        GZIPOutputStream compressor = new GZIPOutputStream(destination, BUFFER_BYTES) {
            {
                def.setLevel(Deflater.BEST_SPEED);
            }
        };
        return new DataOutputStream(new BufferedOutputStream(compressor, BUFFER_BYTES));
    }

    static void writeRecord(DataOutputStream output, String coordinate, byte[] json) throws IOException {
        writeField(output, coordinate.getBytes(UTF_8));
        writeField(output, json);
    }

    /** Gives the next record an expiry time. */
    static void writeExpiry(DataOutputStream output, long expiresAt) throws IOException {
        output.writeInt(EXPIRY_MARKER);
        output.writeLong(expiresAt);
    }

    static void writeEnd(DataOutputStream output) throws IOException {
        output.writeInt(0);
    }

    private static void writeField(DataOutputStream output, byte[] field) throws IOException {
        output.writeInt(field.length);
        output.write(field);
    }

    private static byte[] readField(DataInputStream input, int length, int maxBytes) throws IOException {
        if (length < 0 || length > maxBytes) {
            throw new IOException("a field has " + length + " bytes; expected 0 to " + maxBytes);
        }
        byte[] field = new byte[length];
        input.readFully(field);
        return field;
    }
}
