package io.arcstore.model;

import com.dynatrace.hash4j.hashing.Hashing;

/**
 * A Zstandard dictionary for the documents of a node. It holds text of those, so only a token without prefixes gets it. Nobody modifies
 * {@code content}, and equality compares it by identity.
 *
 * @param id a positive hash of {@code content}, by which stored values name it
 * @param generation one more than that of the dictionary that it has replaced
 */
@SuppressWarnings("ArrayRecordComponent")
public record CompressionDictionary(int id, int generation, byte[] content) {
    public static CompressionDictionary create(int generation, byte[] content) {
        return new CompressionDictionary(deriveId(computeHash(content)), generation, content);
    }

    /** Returns the hash by which a node offers a dictionary to clients. */
    public static long computeHash(byte[] content) {
        return Hashing.xxh3_64().hashBytesToLong(content);
    }

    public static int deriveId(long hash) {
        return Math.max(1, (int) (hash >>> 33));
    }

    /** A node compresses with its dictionary of the highest rank. Every rank is positive. */
    public long getRank() {
        return (long) generation << Integer.SIZE | id;
    }
}
