package io.arcstore.protocol;

import io.arcstore.model.row.RowPage;
import org.jspecify.annotations.Nullable;

/**
 * The hidden rows in a chunk of a snapshot. They follow the last document.
 *
 * @param requestedKey the {@link PeerMessage.SnapshotRequest#rowKey} that the chunk answers
 */
@SuppressWarnings("ArrayRecordComponent")
public record SnapshotRows(byte @Nullable [] requestedKey, RowPage page) {}
