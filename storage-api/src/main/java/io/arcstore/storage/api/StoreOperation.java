package io.arcstore.storage.api;

import io.arcstore.model.CompressionDictionary;
import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.Stripe;
import io.arcstore.model.Usage;
import io.arcstore.model.row.Row;
import io.arcstore.model.row.RowKey;
import java.util.List;

/** One step of an atomic batch. A key prefix is a number from 0 to {@link Stripe#MAX_COUNT}. */
@SuppressWarnings("ArrayRecordComponent")
public sealed interface StoreOperation {
    /** An operation on documents. */
    sealed interface DocumentChange extends StoreOperation {
        int keyPrefix();
    }

    /** Inserts or replaces a document, and updates the usage of {@code arcId} if that is tracked. */
    record PutDocument(long arcId, int keyPrefix, StoredDocument document) implements DocumentChange {}

    /** Deletes a document if it exists, and updates the usage of {@code arcId} if that is tracked. */
    record DeleteDocument(long arcId, int keyPrefix, Position position) implements DocumentChange {}

    /** Deletes any number of documents, and updates the usage of {@code arcId} if that is tracked. */
    record DeleteInterval(long arcId, int keyPrefix, Interval interval) implements DocumentChange {}

    /** Inserts or replaces a hidden row. Rows count toward no usage. */
    record PutRow(Row row) implements StoreOperation {}

    /** Deletes a hidden row if it exists. */
    record DeleteRow(RowKey key) implements StoreOperation {}

    /**
     * Deletes all rows of {@code extent} that none of {@code sparedExtents} contains. Without those, it also removes the {@link RowMarks} of the extent.
     * Rows of other
     * extents can lie between them, so the store deletes them one by one, after the batch. It completes that before a later flush
     * ends, and after a crash before it opens. Until then nobody may read, write or import those rows.
     */
    record PurgeRows(Extent extent, List<Extent> sparedExtents) implements StoreOperation {
        public boolean deletesRow(RowKey key) {
            return extent.contains(key.owner())
                    && sparedExtents.stream().noneMatch(spared -> spared.contains(key.owner()));
        }

        /** Returns the key prefixes whose marks it removes from the interval of {@link #extent}. */
        public List<Integer> listMarkPrefixes() {
            return sparedExtents.isEmpty() ? RowMarks.listKeyPrefixes(extent) : List.of();
        }
    }

    /** Marks the content of a non-empty {@code interval} as unknown, until later changes define it. */
    record MarkDamaged(int keyPrefix, Interval interval) implements StoreOperation {}

    /** An operation on metadata. */
    sealed interface MetadataChange extends StoreOperation {}

    /** Inserts or replaces a metadata value. */
    record PutMetadata(byte[] key, byte[] value) implements MetadataChange {}

    /** Deletes a metadata value if it exists. */
    record DeleteMetadata(byte[] key) implements MetadataChange {}

    /**
     * Makes an import outlive the process, after its last append. Its commit also applies {@code completion}. If this batch survives
     * a crash and the commit does not, the store commits the import while it opens. It drops the import and {@code completion}
     * instead if its file is gone, as after a start of release 0.3.1. An arc has at most one prepared import.
     */
    record PrepareImport(DocumentImport documents, List<MetadataChange> completion) implements StoreOperation {}

    /** Undoes the {@link PrepareImport} of an arc, if there is one. */
    record CancelImport(long arcId) implements StoreOperation {}

    /**
     * Starts, or restarts, counting the documents of an arc. The count survives restarts. Existing documents are
     * measured in the background; until then the usage is {@code estimate} plus the later changes.
     */
    record TrackUsage(long arcId, int keyPrefix, Interval interval, Usage estimate) implements StoreOperation {}

    /**
     * Adds a dictionary that the store has just trained. The store compresses documents with the one of the highest rank, also those that it holds
     * from before the first. Format version 4 cannot read them.
     */
    record AddDictionary(CompressionDictionary dictionary) implements StoreOperation {}

    /** Stops counting the documents of an arc. */
    record UntrackUsage(long arcId) implements StoreOperation {}
}
