package io.arcstore.node.store;

import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.storage.api.DocumentCursor;
import io.arcstore.storage.api.RowSource;
import io.arcstore.storage.api.StoreView;
import java.util.NavigableMap;
import java.util.TreeSet;

/** The documents of one key prefix. */
record MapView(NavigableMap<Position, StoredDocument> documents) implements StoreView {
    @Override
    public DocumentCursor openCursorIgnoringMarks(int keyPrefix, Interval interval) {
        return openCursor(keyPrefix, interval, false);
    }

    @Override
    public Interval findDamagedInterval(int keyPrefix, Interval interval) {
        return null;
    }

    @Override
    public StoredDocument findDocument(int keyPrefix, Position position) {
        return documents.get(position);
    }

    @Override
    public DocumentCursor openCursor(int keyPrefix, Interval interval, boolean isDescending) {
        TreeSet<Position> remaining =
                new TreeSet<>(documents.subMap(interval.start(), interval.end()).keySet());
        return new DocumentCursor() {
            private Position current;

            @Override
            public Position advance() {
                current = isDescending ? remaining.pollLast() : remaining.pollFirst();
                return current;
            }

            @Override
            public StoredDocument getDocument() {
                return documents.get(current);
            }

            @Override
            public void skipTo(Position boundary) {
                remaining.removeIf(position -> position.isBefore(boundary) != isDescending);
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public RowSource getRowSource() {
        throw new UnsupportedOperationException("the view holds no rows");
    }
}
