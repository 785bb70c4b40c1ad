package io.arcstore.storage;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher128;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The sizes of recently written documents, so that replacing one needs no lookup. It is a direct-mapped table, in which
 * one half of a seeded 128-bit hash selects the slot and the other half identifies the key.
 */
final class SizeCache {
    static final int UNKNOWN = Integer.MIN_VALUE;

    private static final int SLOT_BYTES = 2 * Long.BYTES;
    private static final int MAX_SLOT_COUNT = 1 << 20;

    private final Hasher128 hasher =
            Hashing.xxh3_128(ThreadLocalRandom.current().nextLong());
    private final int slotCount;
    /** For each slot the hash, then the generation and the size. An idle store never allocates it. */
    private long[] slots = {};

    private long generation = 1;

    SizeCache(long maxBytes) {
        slotCount = Integer.highestOneBit(Math.clamp(maxBytes / SLOT_BYTES, 1, MAX_SLOT_COUNT));
    }

    /** Records the new size of a document, and returns its previous one or {@link #UNKNOWN}. */
    int replaceSize(byte[] key, int size) {
        if (slots.length == 0) {
            slots = new long[2 * slotCount];
        }
        HashValue128 hash = hasher.hashBytesTo128Bits(key);
        int offset = 2 * ((int) hash.getMostSignificantBits() & (slotCount - 1));
        long previous = slots[offset + 1];
        boolean isHit = slots[offset] == hash.getLeastSignificantBits() && previous >>> Integer.SIZE == generation;
        slots[offset] = hash.getLeastSignificantBits();
        slots[offset + 1] = generation << Integer.SIZE | Integer.toUnsignedLong(size);
        return isHit ? (int) previous : UNKNOWN;
    }

    /** Forgets every size. Any change that bypasses {@link #replaceSize} must call it. */
    void clear() {
        generation++;
    }
}
