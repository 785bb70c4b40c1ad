package io.arcstore.node.store;

import io.arcstore.model.EncodedDocument;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.compression.CompressedJson;
import io.arcstore.storage.api.DocumentCursor;
import io.arcstore.storage.api.RowSource;
import io.arcstore.storage.api.StoreView;
import org.jspecify.annotations.Nullable;

/** A view whose lookups and ordinary cursors yield {@link CompressedJson} where the store has it. Nothing may parse its documents. */
record CompressedView(StoreView stored) implements StoreView {
    @Override
    public void prefetchInterval(int keyPrefix, Interval interval) {
        stored.prefetchInterval(keyPrefix, interval);
    }

    @Override
    public @Nullable StoredDocument findDocument(int keyPrefix, Position position) {
        EncodedDocument document = stored.findEncodedDocument(keyPrefix, position);
        return document == null ? null : CompressedJson.wrapDocument(document);
    }

    @Override
    public DocumentCursor openCursor(int keyPrefix, Interval interval, boolean isDescending) {
        return new Cursor(stored.openCursor(keyPrefix, interval, isDescending));
    }

    @Override
    public DocumentCursor openCursorIgnoringMarks(int keyPrefix, Interval interval) {
        return stored.openCursorIgnoringMarks(keyPrefix, interval);
    }

    @Override
    public @Nullable Interval findDamagedInterval(int keyPrefix, Interval interval) {
        return stored.findDamagedInterval(keyPrefix, interval);
    }

    @Override
    public RowSource getRowSource() {
        return stored.getRowSource();
    }

    private record Cursor(DocumentCursor stored) implements DocumentCursor {
        @Override
        public @Nullable Position advance() {
            return stored.advance();
        }

        @Override
        public StoredDocument getDocument() {
            return CompressedJson.wrapDocument(stored.getEncodedDocument());
        }

        @Override
        public void skipTo(Position boundary) {
            stored.skipTo(boundary);
        }

        @Override
        public void close() {
            stored.close();
        }
    }
}
