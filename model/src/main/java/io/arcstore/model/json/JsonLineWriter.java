package io.arcstore.model.json;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/** Writes the JSON Lines format of exports and saved files. */
public final class JsonLineWriter {
    private JsonLineWriter() {}

    /** Writes one object whose last member is the document {@code json}. It may modify {@code json}. */
    public static void writeLine(OutputStream stream, String coordinate, long expiresAt, byte[] json) {
        JsonWriter.writeObject(
                stream,
                writer -> writer.addString("coordinate", coordinate)
                        .addExpiryTime(expiresAt)
                        .addDocument("document", replaceLineBreaks(json)));
        try {
            stream.write('\n');
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /** Replaces CR and LF with spaces, in place. In valid JSON they occur only between tokens. */
    public static byte[] replaceLineBreaks(byte[] json) {
        for (int index = 0; index < json.length; index++) {
            if (json[index] == '\n' || json[index] == '\r') {
                json[index] = ' ';
            }
        }
        return json;
    }
}
