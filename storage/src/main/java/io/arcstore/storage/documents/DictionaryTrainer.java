package io.arcstore.storage.documents;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import io.arcstore.model.CompressionDictionary;
import io.arcstore.model.EncodedDocument;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.storage.api.DamagedDataException;
import io.arcstore.storage.api.DocumentCursor;
import io.arcstore.storage.encoding.SharedTokenFilter;
import io.arcstore.storage.encoding.StoredUsage;
import io.arcstore.storage.encoding.ValueCompressor;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Trains a dictionary on the documents of the store. Roots are ordered by hash, so the first ones are a random sample. The very
 * first are held out, to compare the result with the current dictionary. It is thread-safe.
 */
final class DictionaryTrainer {
    private static final int MAX_SAMPLE_BYTES = 16 << 20;
    private static final int MAX_HOLDOUT_BYTES = 2 << 20;
    private static final int MAX_DICTIONARY_BYTES = 512 << 10;
    private static final int SAMPLE_BYTES_PER_DICTIONARY_BYTE = 16;
    private static final int MAX_DOCUMENTS_PER_ROOT = 32;

    /** The heap of a sampled document beyond its text. */
    private static final int DOCUMENT_OVERHEAD_BYTES = 32;

    /** A dictionary must gain this share to replace another. A change of the ratio by as much starts a training. */
    private static final double MIN_GAIN = 0.03;

    /** Bounds the memory of the dictionaries between two erasures. */
    private static final int MAX_DICTIONARY_COUNT = 32;

    private final RocksDatabase database;
    private final StoreWriter writer;
    private final UsageTable usage;
    private final long maxSampleBytes;

    // As of the last training.
    private long trainedStoreBytes;
    private double trainedRatio;

    DictionaryTrainer(RocksDatabase database, StoreWriter writer, UsageTable usage) {
        this.database = database;
        this.writer = writer;
        this.usage = usage;
        maxSampleBytes = Math.min(MAX_SAMPLE_BYTES, database.options().getMemoryBudgetBytes() / 8);
    }

    /** Returns a dictionary that is better than the current one. It does not try unless the documents have changed or doubled. */
    synchronized Optional<CompressionDictionary> trainDictionary() {
        List<CompressionDictionary> stored = database.getDictionaries().listDictionaries();
        return stored.size() >= MAX_DICTIONARY_COUNT
                ? Optional.empty()
                : trainBetterThan(database.getDictionaries().findCompressor())
                        .filter(candidate -> stored.stream().noneMatch(other -> other.id() == candidate.id()));
    }

    /** Returns a dictionary of the present documents, if that is better than none. A holdout could take all of a few large roots. */
    synchronized Optional<CompressionDictionary> trainReplacement() {
        List<List<byte[]>> sample = new ArrayList<>();
        var _ = readRoots(Position.MIN, MAX_HOLDOUT_BYTES, sample);
        trainedStoreBytes = usage.sumPublished().byteCount();
        trainedRatio = 1;
        return trainFrom(Position.MIN).filter(candidate -> isBetter(candidate, sample));
    }

    private Optional<CompressionDictionary> trainBetterThan(@Nullable ValueCompressor current) {
        long storeBytes = usage.sumPublished().byteCount();
        List<List<byte[]>> holdout = new ArrayList<>();
        Position next = readRoots(Position.MIN, Math.min(MAX_HOLDOUT_BYTES, storeBytes / 8), holdout);
        double ratio = current == null ? 1 : measureRatio(current, holdout);
        boolean isUnchanged = storeBytes < 2 * trainedStoreBytes && Math.abs(ratio / trainedRatio - 1) < MIN_GAIN;
        if (next == null || isUnchanged) {
            return Optional.empty();
        }
        trainedStoreBytes = storeBytes;
        trainedRatio = ratio;
        return trainFrom(next).filter(candidate -> isBetter(candidate, holdout));
    }

    private Optional<CompressionDictionary> trainFrom(Position start) {
        int generation = 1
                + database.getDictionaries().listDictionaries().stream()
                        .mapToInt(CompressionDictionary::generation)
                        .max()
                        .orElse(0);
        List<List<byte[]>> roots = new ArrayList<>();
        var _ = readRoots(start, maxSampleBytes, roots);
        return trainContent(roots).map(content -> CompressionDictionary.create(generation, content));
    }

    private boolean isBetter(CompressionDictionary candidate, List<List<byte[]>> holdout) {
        try (ValueCompressor compressor = new ValueCompressor(candidate)) {
            double ratio = measureRatio(compressor, holdout);
            boolean isBetter = ratio < (1 - MIN_GAIN) * trainedRatio;
            trainedRatio = isBetter ? ratio : trainedRatio;
            return isBetter;
        }
    }

    /** Adds the first documents of the roots from {@code start} on. Returns where the next root starts, or null at the end or at damage. */
    private @Nullable Position readRoots(Position start, long maxBytes, List<List<byte[]>> roots) {
        database.getAccessLock().lock();
        SharedSnapshot snapshot = writer.retainLatestState().snapshot();
        try (RocksView view = new RocksView(snapshot, null)) {
            DocumentCursor cursor = view.openCursor(0, new Interval(start, Position.MAX), false);
            long byteCount = 0;
            for (Position position = cursor.advance(); position != null; ) {
                Interval root = Interval.ofRootHash(position);
                if (byteCount >= maxBytes) {
                    return root.start();
                }
                List<byte[]> documents = new ArrayList<>();
                for (int index = 1; position != null && root.contains(position); index++) {
                    byte[] json = cursor.getDocument().json();
                    if (json.length < StoredUsage.MIN_LARGE_BYTES) {
                        documents.add(json);
                    }
                    byteCount += json.length + DOCUMENT_OVERHEAD_BYTES;
                    if (index == MAX_DOCUMENTS_PER_ROOT || byteCount >= maxBytes) {
                        cursor.skipTo(root.end());
                    }
                    position = cursor.advance();
                }
                roots.add(documents);
            }
            return null;
        } catch (DamagedDataException _) {
            return null;
        } finally {
            snapshot.release();
            database.getAccessLock().unlock();
        }
    }

    /** Returns nothing if the samples are too few. */
    private static Optional<byte[]> trainContent(List<List<byte[]>> roots) {
        if (roots.size() < SharedTokenFilter.MIN_ROOT_COUNT) {
            return Optional.empty();
        }
        SharedTokenFilter.scramblePrivateTokens(roots);
        return trainOffHeap(roots.stream().flatMap(List::stream).toList());
    }

    /** With arrays, zstd-jni would stay in a JNI critical section throughout, which blocks every garbage collection. */
    static Optional<byte[]> trainOffHeap(List<byte[]> samples) {
        int[] sampleSizes = samples.stream().mapToInt(json -> json.length).toArray();
        int sampleBytes = Arrays.stream(sampleSizes).sum();
        try (Arena arena = Arena.ofConfined()) {
            ByteBuffer input = arena.allocate(sampleBytes).asByteBuffer();
            samples.forEach(input::put);
            MemorySegment content =
                    arena.allocate(Math.min(MAX_DICTIONARY_BYTES, sampleBytes / SAMPLE_BYTES_PER_DICTIONARY_BYTE));
            long length = Zstd.trainFromBufferDirect(input.flip(), sampleSizes, content.asByteBuffer());
            return Zstd.isError(length)
                    ? Optional.empty()
                    : Optional.of(content.asSlice(0, length).toArray(ValueLayout.JAVA_BYTE));
        } catch (ZstdException _) {
            return Optional.empty();
        }
    }

    /** Returns the compressed bytes per byte of {@code roots}. */
    private static double measureRatio(ValueCompressor compressor, List<List<byte[]>> roots) {
        double jsonBytes = 1;
        double payloadBytes = 1;
        for (byte[] json : roots.stream().flatMap(List::stream).toList()) {
            EncodedDocument plain = new EncodedDocument(Position.MIN, 0, EncodedDocument.PLAIN, json.length, json);
            jsonBytes += json.length;
            payloadBytes += compressor.compressDocument(plain).payload().length;
        }
        return payloadBytes / jsonBytes;
    }
}
