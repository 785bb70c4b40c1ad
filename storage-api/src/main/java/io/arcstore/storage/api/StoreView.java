package io.arcstore.storage.api;

import io.arcstore.model.EncodedDocument;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import org.jspecify.annotations.Nullable;

/**
 * A consistent state of the documents. It is valid only inside the task that received it. A lookup or a step of a cursor
 * throws {@link DamagedDataException} if its answer depends on a position that is unreadable or marked as damaged.
 */
public interface StoreView {
    /** Announces several reads in a non-empty {@code interval}, which the view may then serve from one scan. It changes no result. */
    default void prefetchInterval(int keyPrefix, Interval interval) {}

    @Nullable
    StoredDocument findDocument(int keyPrefix, Position position);

    /** Like {@link #findDocument}, but may leave the document compressed. */
    default @Nullable EncodedDocument findEncodedDocument(int keyPrefix, Position position) {
        StoredDocument document = findDocument(keyPrefix, position);
        return document == null ? null : EncodedDocument.ofPlain(document);
    }

    /** Opens a cursor before the first document of a non-empty {@code interval}, in the given direction. */
    DocumentCursor openCursor(int keyPrefix, Interval interval, boolean isDescending);

    /**
     * Opens an ascending cursor that also yields the readable documents under marks. The lost content may have overwritten or
     * deleted those, so they must not be served.
     */
    DocumentCursor openCursorIgnoringMarks(int keyPrefix, Interval interval);

    /** Returns the lowest part of a non-empty {@code interval} that is marked as damaged, or null. */
    @Nullable
    Interval findDamagedInterval(int keyPrefix, Interval interval);

    /** Returns the hidden rows of the same state. */
    RowSource getRowSource();
}
