package io.arcstore.storage.encoding;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDictCompress;
import io.arcstore.model.CompressionDictionary;
import io.arcstore.model.EncodedDocument;
import java.util.Arrays;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;

/** Compresses documents with one dictionary. It is thread-safe. */
public final class ValueCompressor implements AutoCloseable {
    private static final int LEVEL = 3;

    /** Pays for the longer header of a compressed value, and for its decompression. */
    private static final int MIN_SAVED_BYTES = 16;

    private final CompressionDictionary dictionary;

    /** Its finalizer frees it, after the last context that uses it. */
    private final ZstdDictCompress preparedDictionary;

    private final Deque<Context> idleContexts = new ConcurrentLinkedDeque<>();
    private volatile boolean isClosed;

    @SuppressWarnings("ArrayRecordComponent")
    private record Context(ZstdCompressCtx zstd, byte[] output) {}

    public ValueCompressor(CompressionDictionary dictionary) {
        this.dictionary = dictionary;
        preparedDictionary = new ZstdDictCompress(dictionary.content(), LEVEL);
    }

    public CompressionDictionary getDictionary() {
        return dictionary;
    }

    /** Returns {@code document} itself if it is compressed, large or incompressible. RocksDB compresses the large ones. */
    public EncodedDocument compressDocument(EncodedDocument document) {
        int jsonBytes = document.jsonBytes();
        if (document.dictionaryId() != EncodedDocument.PLAIN || jsonBytes >= StoredUsage.MIN_LARGE_BYTES) {
            return document;
        }
        Context idle = idleContexts.pollFirst();
        Context context = idle == null ? createContext() : idle;
        byte[] output = context.output();
        int length = context.zstd().compressByteArray(output, 0, output.length, document.payload(), 0, jsonBytes);
        EncodedDocument result = length > jsonBytes - MIN_SAVED_BYTES
                ? document
                : new EncodedDocument(
                        document.position(),
                        document.version(),
                        dictionary.id(),
                        jsonBytes,
                        Arrays.copyOf(output, length),
                        document.expiresAt());
        idleContexts.addFirst(context);
        if (isClosed) {
            close();
        }
        return result;
    }

    /** Frees the contexts. A thread that still uses this compressor frees its own. */
    @Override
    public void close() {
        isClosed = true;
        for (Context context = idleContexts.pollFirst(); context != null; context = idleContexts.pollFirst()) {
            context.zstd().close();
        }
    }

    /** The header of the value replaces that of the frame. */
    private Context createContext() {
        return new Context(
                new ZstdCompressCtx()
                        .setMagicless(true)
                        .setContentSize(false)
                        .setDictID(false)
                        .loadDict(preparedDictionary),
                new byte[(int) Zstd.compressBound(StoredUsage.MIN_LARGE_BYTES)]);
    }
}
