package io.arcstore.cli.backup;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.jspecify.annotations.Nullable;

/** Decompresses gzip. The JDK's decoder would take a damaged or truncated header of a later member for the end. */
public final class GzipInput extends InputStream {
    private static final int BUFFER_BYTES = 64 << 10;

    private final GzipCompressorInputStream decoder;
    private @Nullable IOException failure;

    public GzipInput(InputStream source) throws IOException {
        decoder = GzipCompressorInputStream.builder()
                .setInputStream(new BufferedInputStream(source, BUFFER_BYTES))
                .setDecompressConcatenated(true)
                .get();
    }

    @Override
    public int read() throws IOException {
        byte[] buffer = new byte[1];
        return read(buffer, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(buffer[0]);
    }

    /** Returns all bytes before a failure first, so that the caller can tell where it occurred. */
    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        long startCount = decoder.getBytesRead();
        if (failure == null) {
            try {
                return decoder.read(buffer, offset, length);
            } catch (IOException cause) {
                failure = cause instanceof EOFException ? new EOFException("the gzip data is truncated") : cause;
            }
        }
        if (decoder.getBytesRead() == startCount) {
            throw failure;
        }
        return (int) (decoder.getBytesRead() - startCount);
    }

    @Override
    public void close() throws IOException {
        decoder.close();
    }
}
