package io.arcstore.storage.api;

import io.arcstore.model.StoredDocument;
import io.arcstore.model.row.Row;
import java.util.List;

/**
 * Documents that are collected beside the store and then added to it in one step, at a fraction of the cost of writing
 * them. Until then no read sees them, and a restart discards them unless they are {@linkplain StoreOperation.PrepareImport prepared}.
 * It ends with {@link #commit} or {@link #abort}.
 */
public interface DocumentImport {
    /** Adds documents in ascending order, after all earlier ones. Only {@link #abort} may precede {@code onAppended}. */
    void append(List<StoredDocument> documents, boolean isLast, Runnable onAppended);

    /** Like {@link #append}, for hidden rows in key order. It precedes the last append of documents. */
    void appendRows(List<Row> rows, Runnable onAppended);

    /** Returns whether an append has found the disk full, or the import has outlasted its compression dictionary. Then only {@link #abort} is allowed. */
    boolean isOutOfSpace();

    /**
     * After the last append, adds the documents to the store and to the usage of their arc, in call order with the writes. None of their
     * positions may hold a document or a row. Unlike a write, they can survive a crash that loses earlier, unflushed batches. So the
     * preparation of a prepared import must be flushed first.
     */
    void commit();

    void abort();
}
