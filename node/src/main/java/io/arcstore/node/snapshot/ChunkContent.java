package io.arcstore.node.snapshot;

import io.arcstore.model.EncodedDocument;
import io.arcstore.model.Interval;
import io.arcstore.model.StoredDocument;
import io.arcstore.protocol.PeerMessage.SnapshotChunk;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.storage.api.DocumentCursor;
import io.arcstore.storage.api.StoreView;
import java.util.ArrayList;
import java.util.List;

/** The documents of one chunk of a snapshot, in ascending order. */
record ChunkContent(List<EncodedDocument> documents, boolean hasMore) {
    /** Reads up to the first document that starts after {@code maxBytes}. Without {@code keepsEncoding}, all are plain. */
    static ChunkContent readChunk(
            StoreView view, int keyPrefix, Interval interval, int maxBytes, boolean keepsEncoding) {
        List<EncodedDocument> documents = new ArrayList<>();
        if (interval.isEmpty()) {
            return new ChunkContent(documents, false);
        }
        try (DocumentCursor cursor = view.openCursor(keyPrefix, interval, false)) {
            for (long byteCount = 0; cursor.advance() != null; ) {
                if (byteCount >= maxBytes) {
                    return new ChunkContent(documents, true);
                }
                documents.add(
                        keepsEncoding ? cursor.getEncodedDocument() : EncodedDocument.ofPlain(cursor.getDocument()));
                byteCount += countSentBytes(documents.getLast()) + ScanLimit.DOCUMENT_OVERHEAD_BYTES;
            }
        }
        return new ChunkContent(documents, false);
    }

    static ChunkContent of(SnapshotChunk chunk) {
        return new ChunkContent(
                chunk.encoded() == null
                        ? chunk.content().documents().stream()
                                .map(EncodedDocument::ofPlain)
                                .toList()
                        : chunk.encoded().documents(),
                chunk.content().hasMore());
    }

    /** The documents must be plain. */
    List<StoredDocument> toStoredDocuments() {
        return documents.stream()
                .map(plain -> new StoredDocument(plain.position(), plain.version(), plain.payload()))
                .toList();
    }

    long sumLogicalBytes() {
        return documents.stream().mapToLong(EncodedDocument::getByteCount).sum();
    }

    long sumSentBytes() {
        return documents.stream().mapToLong(ChunkContent::countSentBytes).sum();
    }

    private static long countSentBytes(EncodedDocument document) {
        return (long) document.position().bytes().length + document.payload().length;
    }
}
