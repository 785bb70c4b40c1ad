package io.arcstore.storage.api;

import io.arcstore.model.CompressionDictionary;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.Stripe;
import io.arcstore.model.Usage;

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

    /** Marks the content of a non-empty {@code interval} as unknown, until later changes define it. */
    record MarkDamaged(int keyPrefix, Interval interval) implements StoreOperation {}

    /** Inserts or replaces a metadata value. */
    record PutMetadata(byte[] key, byte[] value) implements StoreOperation {}

    /** Deletes a metadata value if it exists. */
    record DeleteMetadata(byte[] key) implements StoreOperation {}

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
