package io.arcstore.cli.backup;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Decompresses gzip members, and skips zero padding after the last. The JDK's decoder would take a damaged or truncated header of a
 * later member for the end.
 */
public final class GzipInput extends InputStream {
    private static final int BUFFER_BYTES = 64 << 10;
    private static final int SIGNATURE_BYTES = 2;

    private final BufferedInputStream source;
    private GzipCompressorInputStream member;
    private @Nullable IOException failure;

    public GzipInput(InputStream source) throws IOException {
        this.source = new BufferedInputStream(source, BUFFER_BYTES);
        this.member = openMember();
    }

    @Override
    public int read() throws IOException {
        byte[] buffer = new byte[1];
        return read(buffer, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(buffer[0]);
    }

    /** Returns all bytes before a failure first, so that the caller can tell where it occurred. */
    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        int count = readMember(buffer, offset, length);
        while (count < 0 && hasNextMember()) {
            member = openMember();
            count = readMember(buffer, offset, length);
        }
        return count;
    }

    @Override
    public void close() throws IOException {
        member.close();
    }

    private int readMember(byte[] buffer, int offset, int length) throws IOException {
        long startCount = member.getBytesRead();
        if (failure == null) {
            try {
                return member.read(buffer, offset, length);
            } catch (IOException cause) {
                failure = describeFailure(cause);
            }
        }
        if (member.getBytesRead() == startCount) {
            throw failure;
        }
        return (int) (member.getBytesRead() - startCount);
    }

    private boolean hasNextMember() throws IOException {
        source.mark(SIGNATURE_BYTES);
        byte[] bytes = source.readNBytes(SIGNATURE_BYTES);
        if (GzipCompressorInputStream.matches(bytes, bytes.length)) {
            source.reset();
            return true;
        }
        for (; bytes.length > 0; bytes = source.readNBytes(BUFFER_BYTES)) {
            if (!Arrays.equals(bytes, new byte[bytes.length])) {
                throw new IOException("Unexpected data after a gzip member");
            }
        }
        return false;
    }

    private GzipCompressorInputStream openMember() throws IOException {
        try {
            return new GzipCompressorInputStream(source);
        } catch (IOException cause) {
            throw describeFailure(cause);
        }
    }

    private static IOException describeFailure(IOException cause) {
        return cause instanceof EOFException ? new EOFException("the gzip data is truncated or damaged") : cause;
    }
}
