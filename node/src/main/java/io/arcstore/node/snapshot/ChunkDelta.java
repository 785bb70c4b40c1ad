package io.arcstore.node.snapshot;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import com.github.luben.zstd.Zstd;
import io.arcstore.protocol.SnapshotCursor;
import io.arcstore.protocol.wire.Codec;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A chunk of a snapshot, as its difference from the items of a {@link DeltaBase}. It lists every item of the chunk, so an item
 * that only the receiver has is dropped.
 *
 * <p>Fingerprints are short, and can collide. {@code checksum} covers the whole hashes of the reused items, so the receiver either
 * restores exactly the content of the source, or notices that it cannot. No assumption about its copy is needed.
 *
 * @param next the boundary after the chunk; null after the last one
 */
@SuppressWarnings("ArrayRecordComponent")
public record ChunkDelta(
        List<Run> runs, byte[] checksum, @Nullable SnapshotCursor next) {
    private static final Codec<ChunkDelta> CODEC = Codec.of(ChunkDelta.class);
    private static final int COMPRESSION_LEVEL = 1;
    private static final int NO_INDEX = -1;

    /** {@code newItems}, and then {@code reusedCount} consecutive items of the base from {@code reusedIndex} on. */
    public record Run(List<SnapshotItem> newItems, int reusedIndex, int reusedCount) {}

    /** {@code fingerprints} are those of a {@link DeltaBase} with the same {@code seed}. */
    static ChunkDelta computeDelta(ChunkContent content, byte[] fingerprints, long seed) {
        List<SnapshotItem> items = content.listItems();
        if (fingerprints.length == 0) {
            return new ChunkDelta(List.of(new Run(items, 0, 0)), computeChecksum(List.of()), content.next());
        }
        Int2IntOpenHashMap indexesByFingerprint = indexFingerprints(fingerprints);
        List<HashValue128> hashes = computeHashes(items, seed);
        int[] baseIndexes = hashes.stream()
                .mapToInt(hash -> indexesByFingerprint.getOrDefault(getFingerprint(hash), NO_INDEX))
                .toArray();
        List<Run> runs = new ArrayList<>();
        List<HashValue128> reusedHashes = new ArrayList<>();
        int start = 0;
        while (start < items.size()) {
            int firstReused = start;
            while (firstReused < items.size() && baseIndexes[firstReused] == NO_INDEX) {
                firstReused++;
            }
            int end = firstReused;
            while (end < items.size() && baseIndexes[end] == baseIndexes[firstReused] + end - firstReused) {
                end++;
            }
            int reusedIndex = end == firstReused ? 0 : baseIndexes[firstReused];
            runs.add(new Run(items.subList(start, firstReused), reusedIndex, end - firstReused));
            reusedHashes.addAll(hashes.subList(firstReused, end));
            start = end;
        }
        return new ChunkDelta(runs, computeChecksum(reusedHashes), content.next());
    }

    public static ChunkDelta decompress(byte[] compressed) {
        return CODEC.decode(Zstd.decompress(compressed));
    }

    byte[] compress() {
        return Zstd.compress(CODEC.encode(this), COMPRESSION_LEVEL);
    }

    /** Returns the logical size of the items that the delta itself holds. */
    long sumNewBytes() {
        return runs.stream()
                .flatMap(run -> run.newItems().stream())
                .mapToLong(SnapshotItem::getLogicalBytes)
                .sum();
    }

    /** Returns null if a reused item is not the one that the source has. */
    @Nullable
    ChunkContent applyTo(DeltaBase base) {
        List<SnapshotItem> items = new ArrayList<>();
        List<HashValue128> reusedHashes = new ArrayList<>();
        for (Run run : runs) {
            int end = run.reusedIndex() + run.reusedCount();
            if (end > base.items().size()) {
                return null; // A late answer to an earlier request, which had another base.
            }
            items.addAll(run.newItems());
            items.addAll(base.items().subList(run.reusedIndex(), end));
            reusedHashes.addAll(base.hashes().subList(run.reusedIndex(), end));
        }
        return matchesChecksum(reusedHashes) ? ChunkContent.ofItems(items, next) : null;
    }

    static List<HashValue128> computeHashes(List<SnapshotItem> items, long seed) {
        HashStream128 stream = Hashing.xxh3_128(seed).hashStream();
        return items.stream().map(item -> item.computeHash(stream)).toList();
    }

    static byte[] encodeFingerprints(List<HashValue128> hashes) {
        ByteBuffer fingerprints = ByteBuffer.allocate(hashes.size() * Integer.BYTES);
        hashes.forEach(hash -> fingerprints.putInt(getFingerprint(hash)));
        return fingerprints.array();
    }

    private static int getFingerprint(HashValue128 hash) {
        return hash.getAsInt();
    }

    private static Int2IntOpenHashMap indexFingerprints(byte[] fingerprints) {
        IntBuffer buffer = ByteBuffer.wrap(fingerprints).asIntBuffer();
        Int2IntOpenHashMap indexes = new Int2IntOpenHashMap(buffer.limit());
        for (int index = 0; index < buffer.limit(); index++) {
            indexes.putIfAbsent(buffer.get(index), index);
        }
        return indexes;
    }

    private boolean matchesChecksum(List<HashValue128> reusedHashes) {
        return Arrays.equals(checksum, computeChecksum(reusedHashes));
    }

    private static byte[] computeChecksum(List<HashValue128> hashes) {
        HashStream128 stream = Hashing.xxh3_128().hashStream();
        hashes.forEach(hash -> stream.putLong(hash.getMostSignificantBits()).putLong(hash.getLeastSignificantBits()));
        return stream.get().toByteArray();
    }
}
