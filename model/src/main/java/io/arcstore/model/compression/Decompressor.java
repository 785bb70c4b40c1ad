package io.arcstore.model.compression;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdDictDecompress;
import com.github.luben.zstd.ZstdException;
import io.arcstore.model.CompressionDictionary;
import io.arcstore.model.Limits;
import java.util.ArrayDeque;
import java.util.Deque;

/** Decompresses documents with one dictionary. It is thread-safe. Without {@link #close}, a finalizer frees the dictionary. */
public final class Decompressor implements AutoCloseable {
    /** As many as were ever in use at once. The most recent one is the first, since it is in the processor's cache. */
    private static final Deque<ZstdDecompressCtx> IDLE_CONTEXTS = new ArrayDeque<>();

    private final ZstdDictDecompress dictionary;
    private final long hash;

    public Decompressor(byte[] dictionaryContent) {
        dictionary = new ZstdDictDecompress(dictionaryContent);
        hash = CompressionDictionary.computeHash(dictionaryContent);
    }

    public long getHash() {
        return hash;
    }

    public int getId() {
        return CompressionDictionary.deriveId(hash);
    }

    /** Loads Zstandard, and throws a {@link LinkageError} if it is absent, too old or not built for this platform. */
    public static void loadLibrary() {
        releaseContext(acquireContext());
    }

    /** Returns the text in the first {@code frameBytes} of {@code input}, or throws {@link IllegalArgumentException}. */
    public byte[] decompressFrame(byte[] input, int frameBytes, int textBytes) {
        if (textBytes < 0 || textBytes > Limits.MAX_DOCUMENT_BYTES) {
            throw new IllegalArgumentException(
                    "textBytes is " + textBytes + "; expected 0 to " + Limits.MAX_DOCUMENT_BYTES);
        }
        byte[] text = new byte[textBytes];
        ZstdDecompressCtx context = acquireContext();
        try {
            int length = context.loadDict(dictionary).decompressByteArray(text, 0, textBytes, input, 0, frameBytes);
            if (length != textBytes) {
                throw new IllegalArgumentException("a value expands to " + length + " bytes; expected " + textBytes);
            }
            return text;
        } catch (ZstdException exception) {
            throw new IllegalArgumentException("a value cannot be decompressed: " + exception.getMessage(), exception);
        } finally {
            releaseContext(context);
        }
    }

    /** No thread may use it any more. */
    @Override
    public void close() {
        dictionary.close();
    }

    private static ZstdDecompressCtx acquireContext() {
        ZstdDecompressCtx idle;
        synchronized (IDLE_CONTEXTS) {
            idle = IDLE_CONTEXTS.pollFirst();
        }
        return idle == null ? new ZstdDecompressCtx().setMagicless(true) : idle;
    }

    private static void releaseContext(ZstdDecompressCtx context) {
        synchronized (IDLE_CONTEXTS) {
            IDLE_CONTEXTS.addFirst(context);
        }
    }
}
