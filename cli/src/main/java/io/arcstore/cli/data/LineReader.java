package io.arcstore.cli.data;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** Splits bytes at LF, CRLF or CR. Unlike {@code BufferedReader}, it decodes nothing and bounds the line length. */
final class LineReader {
    private final InputStream input;
    private final int maxLineBytes;
    private final byte[] buffer = new byte[64 << 10];
    private final ByteArrayOutputStream line = new ByteArrayOutputStream();
    private int position;
    private int limit;
    private long lineNumber;
    private boolean isAfterCarriageReturn;

    LineReader(InputStream input, int maxLineBytes) {
        this.input = input;
        this.maxLineBytes = maxLineBytes;
    }

    /** Returns the number, from 1, of the line that the last call returned or failed in. */
    long getLineNumber() {
        return lineNumber;
    }

    /** Returns the next line that is not blank, without its terminator, or null at the end of the input. */
    byte @Nullable [] readNonBlankLine() throws IOException {
        while (readLine()) {
            byte[] bytes = line.toByteArray();
            for (byte value : bytes) {
                if (value != ' ' && value != '\t') {
                    return bytes;
                }
            }
        }
        return null;
    }

    private boolean readLine() throws IOException {
        line.reset();
        lineNumber++;
        if (isAfterCarriageReturn && fillBuffer() && buffer[position] == '\n') {
            position++;
        }
        while (fillBuffer()) {
            int end = position;
            while (end < limit && buffer[end] != '\n' && buffer[end] != '\r') {
                end++;
            }
            line.write(buffer, position, end - position);
            if (line.size() > maxLineBytes) {
                throw new ArcstoreException(
                        ErrorCode.TOO_LARGE,
                        "the line exceeds the limit of " + maxLineBytes + " bytes; " + JsonLines.FORMAT_HINT);
            }
            position = end;
            if (end < limit) {
                isAfterCarriageReturn = buffer[position++] == '\r';
                return true;
            }
        }
        return line.size() > 0;
    }

    /** Returns whether a byte is available. */
    private boolean fillBuffer() throws IOException {
        if (position == limit) {
            limit = input.read(buffer);
            position = 0;
        }
        return limit > 0;
    }
}
