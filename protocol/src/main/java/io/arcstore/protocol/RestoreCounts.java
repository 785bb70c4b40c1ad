package io.arcstore.protocol;

import io.arcstore.model.Position;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a restore has processed. Without a comparison, every document counts as created.
 *
 * @param jsonBytes of the documents of the source
 * @param nonAtomicRoots the first {@link #MAX_NAMED_ROOTS} of the {@code nonAtomicRootCount} roots of a prefix that exceed one write
 * @param refusedRoots the roots of a prefix whose write a unique index has refused. Their documents are counted as if it had not.
 */
public record RestoreCounts(
        long jsonBytes,
        long createdCount,
        long replacedCount,
        long unchangedCount,
        long deletedCount,
        long nonAtomicRootCount,
        List<String> nonAtomicRoots,
        List<Position> refusedRoots) {
    public static final RestoreCounts ZERO = new RestoreCounts(0, 0, 0, 0, 0, 0, List.of());
    public static final int MAX_NAMED_ROOTS = 10;

    /** The command holds the documents of the refused roots in memory. */
    public static final int MAX_REFUSED_ROOTS = 10_000;

    public RestoreCounts(
            long jsonBytes,
            long createdCount,
            long replacedCount,
            long unchangedCount,
            long deletedCount,
            long nonAtomicRootCount,
            List<String> nonAtomicRoots) {
        this(
                jsonBytes,
                createdCount,
                replacedCount,
                unchangedCount,
                deletedCount,
                nonAtomicRootCount,
                nonAtomicRoots,
                List.of());
    }

    /** Returns the number of the documents of the source. */
    public long getDocumentCount() {
        return createdCount + replacedCount + unchangedCount;
    }

    public RestoreCounts add(RestoreCounts other) {
        return new RestoreCounts(
                jsonBytes + other.jsonBytes,
                createdCount + other.createdCount,
                replacedCount + other.replacedCount,
                unchangedCount + other.unchangedCount,
                deletedCount + other.deletedCount,
                nonAtomicRootCount + other.nonAtomicRootCount,
                Stream.concat(nonAtomicRoots.stream(), other.nonAtomicRoots.stream())
                        .limit(MAX_NAMED_ROOTS)
                        .toList(),
                Stream.concat(refusedRoots.stream(), other.refusedRoots.stream())
                        .toList());
    }
}
