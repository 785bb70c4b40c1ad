package io.arcstore.node.store;

import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.storage.api.DocumentCursor;
import io.arcstore.storage.api.StoreView;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The documents of one scan in a view of the store. */
final class StoreSource implements DocumentSelector.Source, AutoCloseable {
    /** Null if the interval is one position, which a look-up reads at less cost. */
    private final @Nullable DocumentCursor cursor;

    private final List<StoredDocument> retainedDocuments = new ArrayList<>();
    private @Nullable StoredDocument singleDocument;
    private @Nullable Position position;

    StoreSource(StoreView view, int keyPrefix, Scan scan, boolean hasRoom) {
        if (hasRoom && isSingleDocument(scan.interval())) {
            this.cursor = null;
            this.singleDocument = view.findDocument(keyPrefix, scan.interval().start());
        } else {
            this.cursor = view.openCursor(keyPrefix, scan.interval(), scan.isDescending());
        }
    }

    @Override
    public boolean advance() {
        if (cursor != null) {
            position = cursor.advance();
        } else {
            position = position == null && singleDocument != null ? singleDocument.position() : null;
        }
        return position != null;
    }

    @Override
    public boolean appliesDepth() {
        return false;
    }

    @Override
    public Position getPosition() {
        return Objects.requireNonNull(position);
    }

    @Override
    public StoredDocument getDocument() {
        return cursor == null ? Objects.requireNonNull(singleDocument) : cursor.getDocument();
    }

    @Override
    public void skipTo(Position boundary) {
        if (cursor != null) {
            cursor.skipTo(boundary);
        }
    }

    @Override
    public long retainDocument() {
        StoredDocument document = getDocument();
        retainedDocuments.add(document);
        return ScanLimit.getReplyBytes(document);
    }

    @Override
    public List<StoredDocument> getRetainedDocuments() {
        return retainedDocuments;
    }

    @Override
    public void close() {
        if (cursor != null) {
            cursor.close();
        }
    }

    private static boolean isSingleDocument(Interval interval) {
        byte[] end = interval.end().bytes();
        return end.length == interval.start().bytes().length + 1
                && end[end.length - 1] == 0
                && interval.end().startsWith(interval.start());
    }
}
