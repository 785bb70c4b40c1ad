package io.arcstore.storage.documents;

import io.arcstore.model.EncodedDocument;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.storage.api.DamagedDataException;
import io.arcstore.storage.api.DocumentCursor;
import io.arcstore.storage.encoding.KeyRange;
import org.jspecify.annotations.Nullable;

/** A cursor that throws {@link DamagedDataException} instead of stepping onto or over a marked position. */
final class MarkCheckingCursor implements DocumentCursor {
    private final DocumentCursor delegate;
    private final DamageMarks marks;
    private final int keyPrefix;
    private final boolean isDescending;
    private Interval remaining;
    private @Nullable Interval nextMark;

    MarkCheckingCursor(DocumentCursor delegate, DamageMarks marks, KeyRange range, boolean isDescending) {
        this.delegate = delegate;
        this.marks = marks;
        this.isDescending = isDescending;
        keyPrefix = range.keyPrefix();
        remaining = range.interval();
        nextMark = marks.findMarkedPart(range, isDescending);
    }

    @Override
    public @Nullable Position advance() {
        Position position = delegate.advance();
        if (nextMark != null && (position == null || hasReached(position, nextMark))) {
            throw new DamagedDataException("the scan has reached a damaged interval in key prefix " + keyPrefix);
        }
        return position;
    }

    @Override
    public StoredDocument getDocument() {
        return delegate.getDocument();
    }

    @Override
    public EncodedDocument getEncodedDocument() {
        return delegate.getEncodedDocument();
    }

    @Override
    public void skipTo(Position boundary) {
        delegate.skipTo(boundary);
        remaining = remaining.intersect(
                isDescending ? new Interval(remaining.start(), boundary) : new Interval(boundary, remaining.end()));
        if (nextMark != null && !nextMark.overlaps(remaining)) {
            nextMark = marks.findMarkedPart(new KeyRange(keyPrefix, remaining), isDescending);
        }
    }

    @Override
    public void close() {
        delegate.close();
    }

    private boolean hasReached(Position position, Interval mark) {
        return isDescending ? position.isBefore(mark.end()) : !position.isBefore(mark.start());
    }
}
