package io.arcstore.cli.backup;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.input.ProxyInputStream;

/** Decompresses gzip. The JDK's decoder would take a damaged or truncated header of a later member for the end. */
public final class GzipInput extends ProxyInputStream {
    private static final int BUFFER_BYTES = 64 << 10;

    public GzipInput(InputStream source) throws IOException {
        super(GzipCompressorInputStream.builder()
                .setInputStream(new BufferedInputStream(source, BUFFER_BYTES))
                .setDecompressConcatenated(true)
                .get());
    }

    @Override
    protected void handleIOException(IOException failure) throws IOException {
        // The library's EOFException has no message.
        throw failure instanceof EOFException ? new EOFException("the gzip data is truncated") : failure;
    }
}
