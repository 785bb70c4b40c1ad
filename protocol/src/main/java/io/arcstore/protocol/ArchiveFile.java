package io.arcstore.protocol;

import io.arcstore.model.Extent;

/**
 * Describes one immutable object of an archive, with documents of a base or with changes.
 *
 * @param extent encloses its records. That of changes consists of whole root hashes.
 * @param firstSecond its changes have no earlier second. Its documents include the effect of every change before this second.
 * @param endSecond it has no change, or effect of a change, from this second on
 * @param indexOffset where its block index starts
 * @param jsonBytes the size of its documents before compression
 * @param lastVersion the highest version of its records
 */
public record ArchiveFile(
        String name,
        Extent extent,
        long firstSecond,
        long endSecond,
        int byteCount,
        int indexOffset,
        long recordCount,
        long jsonBytes,
        long lastVersion) {}
