package io.arcstore.protocol;

import org.jspecify.annotations.Nullable;

/**
 * What the receiver of a snapshot already has of the chunk that it requests.
 *
 * @param fingerprints four bytes for each of its items, in order
 * @param end the boundary that the chunk must not pass; null if the receiver has no further item
 */
@SuppressWarnings("ArrayRecordComponent")
public record SnapshotBase(byte[] fingerprints, @Nullable SnapshotCursor end) {}
