package io.arcstore.node.snapshot;

import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.row.Row;
import io.arcstore.model.row.RowPage;
import io.arcstore.model.row.RowRange;
import io.arcstore.protocol.PeerMessage.SnapshotChunk;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.protocol.SnapshotCursor;
import io.arcstore.storage.api.DocumentCursor;
import io.arcstore.storage.api.RowView;
import io.arcstore.storage.api.StoreView;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The content of one chunk of a snapshot, in ascending order.
 *
 * @param results the encoded write results, if the chunk is the first and its header lacks them
 * @param next the boundary after the chunk; null after the last one
 */
@SuppressWarnings("ArrayRecordComponent")
record ChunkContent(
        byte[] results,
        List<StoredDocument> documents,
        List<Row> rows,
        @Nullable SnapshotCursor next) {
    static final byte[] NO_RESULTS = {};

    /** Reads from {@code start} to {@code end}, but only up to the first document or row that starts after {@code maxBytes}. */
    static ChunkContent readChunk(
            StoreView view, Extent extent, SnapshotCursor start, @Nullable SnapshotCursor end, int maxBytes) {
        Interval remaining = findRemainingInterval(extent.interval(), start, end);
        List<StoredDocument> documents = new ArrayList<>();
        long byteCount = 0;
        if (start.rowKey() == null && !remaining.isEmpty()) {
            try (DocumentCursor cursor = view.openCursor(extent.getKeyPrefix(), remaining, false)) {
                while (cursor.advance() != null) {
                    if (byteCount >= maxBytes) {
                        Position last = documents.getLast().position();
                        return new ChunkContent(NO_RESULTS, documents, List.of(), SnapshotCursor.afterDocument(last));
                    }
                    documents.add(cursor.getDocument());
                    byteCount += documents.getLast().getByteCount() + ScanLimit.DOCUMENT_OVERHEAD_BYTES;
                }
            }
        }
        byte[] endKey = end == null ? RowRange.ALL.end() : end.rowKey();
        if (endKey == null) {
            return new ChunkContent(NO_RESULTS, documents, List.of(), end);
        }
        RowRange range = new RowRange(start.rowKey() == null ? RowRange.ALL.start() : start.rowKey(), endKey);
        RowPage page = new RowView(view, extent).scanRows(range, maxBytes - byteCount);
        return new ChunkContent(
                NO_RESULTS,
                documents,
                page.rows(),
                page.nextKey() == null ? end : SnapshotCursor.beforeRow(page.nextKey()));
    }

    private static Interval findRemainingInterval(Interval whole, SnapshotCursor start, @Nullable SnapshotCursor end) {
        Position first = start.after() == null
                ? whole.start()
                : Position.max(whole.start(), start.after().getSuccessor());
        Position limit = end == null || end.after() == null || end.rowKey() != null
                ? whole.end()
                : Position.min(whole.end(), end.after().getSuccessor());
        return new Interval(first, limit);
    }

    /** Returns the content of a chunk without a delta. */
    static ChunkContent ofPlainChunk(SnapshotChunk chunk) {
        List<StoredDocument> documents = chunk.content().documents();
        RowPage page = chunk.rows() == null ? RowPage.EMPTY : chunk.rows().page();
        SnapshotCursor next = null;
        if (page.nextKey() != null) {
            next = SnapshotCursor.beforeRow(page.nextKey());
        } else if (chunk.content().hasMore()) {
            next = SnapshotCursor.afterDocument(documents.getLast().position());
        }
        return new ChunkContent(NO_RESULTS, documents, page.rows(), next);
    }

    static ChunkContent ofItems(List<SnapshotItem> items, @Nullable SnapshotCursor next) {
        List<byte[]> blocks = new ArrayList<>();
        List<StoredDocument> documents = new ArrayList<>();
        List<Row> rows = new ArrayList<>();
        for (SnapshotItem item : items) {
            switch (item) {
                case SnapshotItem.ResultBlock(byte[] bytes) -> blocks.add(bytes);
                case SnapshotItem.Document(StoredDocument document) -> documents.add(document);
                case SnapshotItem.HiddenRow(Row row) -> rows.add(row);
            }
        }
        ByteBuffer results = ByteBuffer.allocate(
                blocks.stream().mapToInt(block -> block.length).sum());
        blocks.forEach(results::put);
        return new ChunkContent(results.array(), documents, rows, next);
    }

    ChunkContent withResults(byte[] newResults) {
        return new ChunkContent(newResults, documents, rows, next);
    }

    List<SnapshotItem> listItems() {
        List<SnapshotItem> items = new ArrayList<>(ResultBlocks.splitResults(results));
        documents.forEach(document -> items.add(new SnapshotItem.Document(document)));
        rows.forEach(row -> items.add(new SnapshotItem.HiddenRow(row)));
        return items;
    }

    boolean hasMore() {
        return next != null;
    }

    /** Returns null if there is no document and no row. */
    @Nullable
    SnapshotCursor findCursorAfterLastItem() {
        if (!rows.isEmpty()) {
            byte[] lastKey = rows.getLast().key().encode();
            return SnapshotCursor.beforeRow(Arrays.copyOf(lastKey, lastKey.length + 1));
        }
        return documents.isEmpty()
                ? null
                : SnapshotCursor.afterDocument(documents.getLast().position());
    }

    long sumDocumentBytes() {
        return documents.stream().mapToLong(StoredDocument::getByteCount).sum();
    }

    /** Returns the size of the documents and rows. */
    long sumLogicalBytes() {
        return sumDocumentBytes() + rows.stream().mapToLong(Row::getByteCount).sum();
    }
}
