package io.arcstore.node.snapshot;

import io.arcstore.model.Extent;
import io.arcstore.model.row.RowPage;
import io.arcstore.protocol.PeerMessage.SnapshotChunk;
import io.arcstore.protocol.PeerMessage.SnapshotRequest;
import io.arcstore.protocol.ScanResult;
import io.arcstore.protocol.SnapshotBase;
import io.arcstore.protocol.SnapshotCursor;
import io.arcstore.protocol.SnapshotRows;
import io.arcstore.storage.api.StoreView;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a {@link SnapshotChunk} that a worker thread reads, compares and compresses.
 *
 * @param scannedBytes the logical size of the documents and rows that the chunk covers
 * @param sentBytes the logical size of those that it holds
 */
@SuppressWarnings("ArrayRecordComponent")
record ChunkPayload(
        ScanResult documents, @Nullable SnapshotRows rows, byte @Nullable [] delta, long scannedBytes, long sentBytes) {
    static ChunkPayload readPayload(
            StoreView view, Extent extent, SnapshotRequest request, byte[] results, int maxBytes) {
        SnapshotBase base = request.base();
        SnapshotCursor start = new SnapshotCursor(request.after(), request.rowKey());
        ChunkContent content = ChunkContent.readChunk(view, extent, start, base == null ? null : base.end(), maxBytes);
        long byteCount = content.sumLogicalBytes();
        if (base == null) {
            RowPage page = new RowPage(
                    content.rows(),
                    content.next() == null ? null : content.next().rowKey());
            ScanResult documents = new ScanResult(content.documents(), content.hasMore());
            return new ChunkPayload(documents, findRows(request, page), null, byteCount, byteCount);
        }
        ChunkDelta delta =
                ChunkDelta.computeDelta(content.withResults(results), base.fingerprints(), request.transferId());
        return new ChunkPayload(
                new ScanResult(List.of(), content.hasMore()),
                findRows(request, RowPage.EMPTY),
                delta.compress(),
                byteCount,
                delta.sumNewBytes());
    }

    /** Returns null for an arc without rows, whose chunks release 0.3.1 can read. */
    private static @Nullable SnapshotRows findRows(SnapshotRequest request, RowPage page) {
        return request.rowKey() == null && page.rows().isEmpty() && page.nextKey() == null
                ? null
                : new SnapshotRows(request.rowKey(), page);
    }
}
