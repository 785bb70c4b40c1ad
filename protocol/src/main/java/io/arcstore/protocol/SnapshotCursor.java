package io.arcstore.protocol;

import io.arcstore.model.Position;
import org.jspecify.annotations.Nullable;

/**
 * A boundary in a snapshot, which consists of the write results, the documents and the hidden rows of an arc, in this order.
 *
 * @param after the last position before the boundary; null before the results. With a {@code rowKey}, all documents precede the boundary.
 * @param rowKey the first encoded row key after the boundary; null before the rows
 */
@SuppressWarnings("ArrayRecordComponent")
public record SnapshotCursor(@Nullable Position after, byte @Nullable [] rowKey) {
    public static final SnapshotCursor START = new SnapshotCursor(null, null);

    /** No document has {@link Position#MIN}. */
    public static final SnapshotCursor AFTER_RESULTS = afterDocument(Position.MIN);

    public static SnapshotCursor afterDocument(Position position) {
        return new SnapshotCursor(position, null);
    }

    public static SnapshotCursor beforeRow(byte[] rowKey) {
        return new SnapshotCursor(Position.MAX, rowKey);
    }
}
