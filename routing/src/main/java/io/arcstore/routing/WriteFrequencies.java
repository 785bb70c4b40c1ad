package io.arcstore.routing;

import io.arcstore.model.Position;

/**
 * Estimates which documents the requests across arcs of one router write repeatedly. Such a document should be in the part that decides,
 * because any other part locks it for three commits.
 */
final class WriteFrequencies {
    private static final int SLOT_COUNT = 256;

    /** A document that is written fewer times in a row is not contended. */
    private static final int WRITES_PER_LEVEL = 8;

    private static final int MAX_COUNT = 4 * WRITES_PER_LEVEL;

    private final int[] hashes = new int[SLOT_COUNT];
    private final int[] counts = new int[SLOT_COUNT];

    /** Counts a write of {@code position}, and returns its level, which is 0 for a rare one. Each slot keeps its majority position. */
    int recordWrite(Position position) {
        int hash = position.hashCode();
        int slot = Math.floorMod(hash, SLOT_COUNT);
        if (hashes[slot] != hash && counts[slot] > 0) {
            counts[slot]--;
            return 0;
        }
        hashes[slot] = hash;
        counts[slot] = Math.min(counts[slot] + 1, MAX_COUNT);
        return counts[slot] / WRITES_PER_LEVEL;
    }
}
