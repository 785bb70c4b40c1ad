package io.arcstore.node.snapshot;

import io.arcstore.model.Interval;
import io.arcstore.model.StoredDocument;
import io.arcstore.protocol.PeerMessage.SnapshotChunk;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.storage.api.DocumentCursor;
import io.arcstore.storage.api.StoreView;
import java.util.ArrayList;
import java.util.List;

/** The documents of one chunk of a snapshot, in ascending order. */
record ChunkContent(List<StoredDocument> documents, boolean hasMore) {
    /** Reads up to the first document that starts after {@code maxBytes}.  */
    static ChunkContent readChunk(StoreView view, int keyPrefix, Interval interval, int maxBytes) {
        List<StoredDocument> documents = new ArrayList<>();
        if (interval.isEmpty()) {
            return new ChunkContent(documents, false);
        }
        try (DocumentCursor cursor = view.openCursor(keyPrefix, interval, false)) {
            for (long byteCount = 0; cursor.advance() != null; ) {
                if (byteCount >= maxBytes) {
                    return new ChunkContent(documents, true);
                }
                documents.add(cursor.getDocument());
                byteCount += documents.getLast().getByteCount() + ScanLimit.DOCUMENT_OVERHEAD_BYTES;
            }
        }
        return new ChunkContent(documents, false);
    }

    static ChunkContent of(SnapshotChunk chunk) {
        return new ChunkContent(chunk.content().documents(), chunk.content().hasMore());
    }

    long sumLogicalBytes() {
        return documents.stream().mapToLong(StoredDocument::getByteCount).sum();
    }
}
