package io.arcstore.storage.documents;

import io.arcstore.model.EncodedDocument;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.storage.api.DocumentCursor;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Iterates over the parts of an interval that lie outside some empty intervals, with one cursor per part. */
final class ConcatenatedCursor implements DocumentCursor {
    private final Deque<Interval> remainingParts = new ArrayDeque<>();
    private final boolean isDescending;
    private final Function<Interval, DocumentCursor> cursorFactory;
    private @Nullable DocumentCursor current;
    private @Nullable Position pendingBoundary;

    /** @param emptyIntervals disjoint, in ascending order */
    ConcatenatedCursor(
            Interval interval,
            List<Interval> emptyIntervals,
            boolean isDescending,
            Function<Interval, DocumentCursor> cursorFactory) {
        this.isDescending = isDescending;
        this.cursorFactory = cursorFactory;
        Position start = interval.start();
        for (Interval empty : emptyIntervals) {
            remainingParts.add(interval.intersect(new Interval(start, empty.start())));
            start = empty.end();
        }
        remainingParts.add(interval.intersect(new Interval(start, interval.end())));
        remainingParts.removeIf(Interval::isEmpty);
    }

    @Override
    public @Nullable Position advance() {
        while (current != null || !remainingParts.isEmpty()) {
            if (current == null) {
                current =
                        cursorFactory.apply(isDescending ? remainingParts.removeLast() : remainingParts.removeFirst());
            }
            if (pendingBoundary != null) {
                current.skipTo(pendingBoundary);
            }
            Position position = current.advance();
            if (position != null) {
                pendingBoundary = null;
                return position;
            }
            current.close();
            current = null;
        }
        return null;
    }

    @Override
    public StoredDocument getDocument() {
        return Objects.requireNonNull(current, "the cursor is not at a document")
                .getDocument();
    }

    @Override
    public EncodedDocument getEncodedDocument() {
        return Objects.requireNonNull(current, "the cursor is not at a document")
                .getEncodedDocument();
    }

    @Override
    public void skipTo(Position boundary) {
        pendingBoundary = boundary;
    }

    @Override
    public void close() {
        remainingParts.clear();
        if (current != null) {
            current.close();
        }
    }
}
