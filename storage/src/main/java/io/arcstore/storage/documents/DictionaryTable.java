package io.arcstore.storage.documents;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdDictDecompress;
import com.github.luben.zstd.ZstdException;
import io.arcstore.model.CompressionDictionary;
import io.arcstore.model.EncodedDocument;
import io.arcstore.model.StoredDocument;
import io.arcstore.storage.common.CorruptDataException;
import io.arcstore.storage.encoding.RecordCodec;
import io.arcstore.storage.encoding.ValueCompressor;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.jspecify.annotations.Nullable;

/**
 * The compression dictionaries of a store, which are part of its metadata and are never deleted. Each is written before the
 * first value that needs it, so no crash separates the two. Only the writer adds one; any thread may use them. See
 * journal/compressed-values.md.
 */
final class DictionaryTable implements AutoCloseable {
    private final Map<Integer, Entry> entriesById = new ConcurrentHashMap<>();
    private final Deque<ZstdDecompressCtx> idleContexts = new ConcurrentLinkedDeque<>();
    private volatile @Nullable ValueCompressor compressor;

    private record Entry(CompressionDictionary dictionary, ZstdDictDecompress preparedDictionary) {}

    static byte[] encodeKey(CompressionDictionary dictionary) {
        return RecordCodec.encodeKey(
                RecordCodec.DICTIONARY_PREFIX,
                ByteBuffer.allocate(2 * Integer.BYTES)
                        .putInt(dictionary.generation())
                        .putInt(dictionary.id())
                        .array());
    }

    void loadDictionaries(RocksDatabase database) {
        database.scanMetadata(
                RecordCodec.DICTIONARY_PREFIX,
                (key, content) -> addDictionary(
                        CompressionDictionary.create(ByteBuffer.wrap(key).getInt(), content)));
    }

    /** Adds a dictionary that has been written. The one of the highest rank compresses new values. */
    void addDictionary(CompressionDictionary dictionary) {
        Entry previous =
                entriesById.put(dictionary.id(), new Entry(dictionary, new ZstdDictDecompress(dictionary.content())));
        if (previous != null && !Arrays.equals(previous.dictionary().content(), dictionary.content())) {
            throw new IllegalStateException("two dictionaries have the id " + dictionary.id());
        }
        ValueCompressor replaced = compressor;
        if (replaced == null || replaced.getDictionary().getRank() < dictionary.getRank()) {
            compressor = new ValueCompressor(dictionary);
            if (replaced != null) {
                replaced.close();
            }
        }
    }

    List<CompressionDictionary> listDictionaries() {
        return entriesById.values().stream().map(Entry::dictionary).toList();
    }

    /** Returns the compressor of new values, or null if the store has no dictionary. */
    @Nullable
    ValueCompressor findCompressor() {
        return compressor;
    }

    /** Returns {@code document} itself if the store has no dictionary, or as {@link ValueCompressor#compressDocument} does. */
    EncodedDocument compressDocument(EncodedDocument document) {
        ValueCompressor current = compressor;
        return current == null ? document : current.compressDocument(document);
    }

    StoredDocument decompressDocument(EncodedDocument document) {
        byte[] json =
                document.dictionaryId() == EncodedDocument.PLAIN ? document.payload() : decompressPayload(document);
        return new StoredDocument(document.position(), document.version(), json);
    }

    /** No thread may use it any more. */
    @Override
    public void close() {
        idleContexts.forEach(ZstdDecompressCtx::close);
        entriesById.values().forEach(entry -> entry.preparedDictionary().close());
        if (compressor != null) {
            compressor.close();
        }
    }

    private byte[] decompressPayload(EncodedDocument document) {
        Entry entry = entriesById.get(document.dictionaryId());
        if (entry == null) {
            throw new CorruptDataException("the metadata lacks the dictionary with id " + document.dictionaryId());
        }
        ZstdDecompressCtx idle = idleContexts.pollFirst();
        ZstdDecompressCtx context = idle == null ? new ZstdDecompressCtx().setMagicless(true) : idle;
        byte[] json = new byte[document.jsonBytes()];
        try {
            int length = context.loadDict(entry.preparedDictionary())
                    .decompressByteArray(json, 0, json.length, document.payload(), 0, document.payload().length);
            if (length != json.length) {
                throw new CorruptDataException("a value expands to " + length + " bytes; expected " + json.length);
            }
            return json;
        } catch (ZstdException exception) {
            throw new CorruptDataException("a value cannot be decompressed: " + exception.getMessage(), exception);
        } finally {
            idleContexts.addFirst(context);
        }
    }
}
