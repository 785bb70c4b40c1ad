package io.arcstore.storage.documents;

import io.arcstore.model.CompressionDictionary;
import io.arcstore.model.EncodedDocument;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.compression.Decompressor;
import io.arcstore.model.compression.DictionarySet;
import io.arcstore.storage.common.CorruptDataException;
import io.arcstore.storage.encoding.RecordCodec;
import io.arcstore.storage.encoding.ValueCompressor;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * The compression dictionaries of a store, which are part of its metadata until the {@link DictionaryEraser} deletes them. Each is written before the
 * first value that needs it, so no crash separates the two. Only the writer adds one; any thread may use them. See
 * journal/compressed-values.md.
 */
final class DictionaryTable implements AutoCloseable {
    private final Map<Integer, Entry> entriesById = new ConcurrentHashMap<>();
    /** The time of a deleted dictionary stays until no file holds that. Release 0.3.0 stores no time. */
    private final Map<Integer, Instant> trainingTimesById = new ConcurrentHashMap<>();

    private volatile DictionarySet dictionarySet = DictionarySet.EMPTY;
    private volatile @Nullable ValueCompressor compressor;

    /** Guarded by the write lock. */
    private final Set<Integer> idsBeingErased = new HashSet<>();

    /** A finalizer frees {@code decompressor}, because replies can hold it beyond its deletion and the end of the store. */
    private record Entry(CompressionDictionary dictionary, Decompressor decompressor) {}

    private static byte[] encodeKey(CompressionDictionary dictionary) {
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
        database.scanMetadata(
                RecordCodec.TRAINING_TIME_PREFIX,
                (key, value) -> trainingTimesById.put(
                        ByteBuffer.wrap(key).getInt(),
                        Instant.ofEpochMilli(ByteBuffer.wrap(value).getLong())));
    }

    /** Stores a dictionary that has just been trained. It may have the content of a stored one. */
    void writeDictionary(CompressionDictionary dictionary, RocksDatabase database, WriteBatch batch)
            throws RocksDBException {
        Entry equal = entriesById.get(dictionary.id());
        if (equal != null) {
            batch.delete(database.metadata(), encodeKey(equal.dictionary()));
        }
        Instant now = Instant.now();
        batch.put(database.metadata(), encodeKey(dictionary), dictionary.content());
        batch.put(
                database.metadata(),
                encodeTimeKey(dictionary.id()),
                ByteBuffer.allocate(Long.BYTES).putLong(now.toEpochMilli()).array());
        trainingTimesById.put(dictionary.id(), now);
    }

    /** No stored value and no snapshot may need the dictionaries with {@code ids}. */
    void deleteDictionaries(Set<Integer> ids, RocksDatabase database, WriteBatch batch) throws RocksDBException {
        for (int id : ids) {
            Entry entry = entriesById.remove(id);
            if (entry != null) {
                batch.delete(database.metadata(), encodeKey(entry.dictionary()));
                publishDictionarySet();
            }
        }
    }

    void deleteTrainingTimes(Set<Integer> ids, RocksDatabase database, WriteBatch batch) throws RocksDBException {
        for (int id : ids) {
            if (!entriesById.containsKey(id)) {
                trainingTimesById.remove(id);
                batch.delete(database.metadata(), encodeTimeKey(id));
            }
        }
    }

    /** Returns the ids of the dictionaries that a file may hold. */
    Set<Integer> listStoredIds() {
        Set<Integer> ids = new HashSet<>(entriesById.keySet());
        ids.addAll(trainingTimesById.keySet());
        return ids;
    }

    /** Returns those of {@link #listStoredIds} that compress no new value. Only the holder of the write lock calls it. */
    Set<Integer> beginErasure() {
        Set<Integer> ids = listStoredIds();
        ValueCompressor current = compressor;
        if (current != null) {
            ids.remove(current.getDictionary().id());
        }
        idsBeingErased.clear();
        idsBeingErased.addAll(ids);
        return ids;
    }

    /** Returns false if a training has added {@code id} again since {@link #beginErasure}, so that new values can need it. */
    boolean isBeingErased(int id) {
        return idsBeingErased.contains(id);
    }

    /** An unknown training time, or a clock that was set back, counts as an expiry. */
    boolean isExpired(int id, Duration lifetime) {
        Duration age = Duration.between(trainingTimesById.getOrDefault(id, Instant.EPOCH), Instant.now());
        return age.isNegative() || age.compareTo(lifetime) >= 0;
    }

    /** Leaves new values plain until the next {@link #addDictionary}. */
    void stopCompressing() {
        ValueCompressor replaced = compressor;
        compressor = null;
        if (replaced != null) {
            replaced.close();
        }
    }

    /** Adds a dictionary that has been written. The one of the highest rank compresses new values. */
    void addDictionary(CompressionDictionary dictionary) {
        idsBeingErased.remove(dictionary.id());
        Entry previous =
                entriesById.put(dictionary.id(), new Entry(dictionary, new Decompressor(dictionary.content())));
        if (previous != null && !Arrays.equals(previous.dictionary().content(), dictionary.content())) {
            throw new IllegalStateException("two dictionaries have the id " + dictionary.id());
        }
        publishDictionarySet();
        ValueCompressor replaced = compressor;
        if (replaced == null || replaced.getDictionary().getRank() < dictionary.getRank()) {
            compressor = new ValueCompressor(dictionary);
            if (replaced != null) {
                replaced.close();
            }
        }
    }

    DictionarySet getDictionarySet() {
        return dictionarySet;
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
        return new StoredDocument(document.position(), document.version(), json, document.expiresAt());
    }

    /** No thread may use it any more. */
    @Override
    public void close() {
        if (compressor != null) {
            compressor.close();
        }
    }

    static byte[] encodeTimeKey(int id) {
        return RecordCodec.encodeKey(
                RecordCodec.TRAINING_TIME_PREFIX,
                ByteBuffer.allocate(Integer.BYTES).putInt(id).array());
    }

    private void publishDictionarySet() {
        dictionarySet = new DictionarySet(
                entriesById.values().stream().map(Entry::decompressor).toList());
    }

    private byte[] decompressPayload(EncodedDocument document) {
        try {
            return dictionarySet
                    .getDecompressor(document.dictionaryId())
                    .decompressFrame(document.payload(), document.payload().length, document.jsonBytes());
        } catch (IllegalArgumentException exception) {
            throw new CorruptDataException(String.valueOf(exception.getMessage()), exception);
        }
    }
}
