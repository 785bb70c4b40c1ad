package io.arcstore.storage.api;

import io.arcstore.model.EncodedDocument;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import org.jspecify.annotations.Nullable;

/** Iterates over the documents of an interval in one direction. */
public interface DocumentCursor extends AutoCloseable {
    /** Moves to the next document and returns its position, or null at the end. */
    @Nullable
    Position advance();

    /** Returns the document at the position that {@link #advance} returned last. */
    StoredDocument getDocument();

    /** Like {@link #getDocument}, but may leave the document compressed. */
    default EncodedDocument getEncodedDocument() {
        return EncodedDocument.ofPlain(getDocument());
    }

    /**
     * Makes the next {@link #advance} return the first position that is not before {@code boundary} or, if descending,
     * the last position before it. The boundary is never behind the cursor, but may be outside the interval.
     */
    void skipTo(Position boundary);

    @Override
    void close();
}
