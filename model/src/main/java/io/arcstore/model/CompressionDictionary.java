package io.arcstore.model;

import com.dynatrace.hash4j.hashing.Hashing;

/**
 * A Zstandard dictionary for the documents of a cluster. It holds text of those, so only nodes get it. Nobody modifies
 * {@code content}, and equality compares it by identity.
 *
 * @param id a positive hash of {@code content}, by which stored values name it
 * @param generation one more than that of the dictionary that it has replaced
 */
@SuppressWarnings("ArrayRecordComponent")
public record CompressionDictionary(int id, int generation, byte[] content) {
    public static CompressionDictionary create(int generation, byte[] content) {
        int hash = (int) (Hashing.xxh3_64().hashBytesToLong(content) >>> 33);
        return new CompressionDictionary(Math.max(1, hash), generation, content);
    }

    /** A node compresses with its dictionary of the highest rank. Every rank is positive. */
    public long getRank() {
        return (long) generation << Integer.SIZE | id;
    }
}
