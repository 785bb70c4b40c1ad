package io.arcstore.storage.api;

import io.arcstore.model.CompressionDictionary;
import io.arcstore.model.Usage;
import io.arcstore.model.compression.DictionarySet;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;

/**
 * The applied state of all arcs of a node: documents by key prefix and position, hidden rows, and metadata by key. Writes, snapshots and
 * flushes take effect in call order. After a crash it holds a prefix of the written batches that includes everything
 * flushed. A failed write stops the node.
 *
 * <p>Damage to its files does not. The store marks the positions whose content it has lost as damaged, durably, and a
 * {@link StoreView} refuses to read them. Each {@link StoreOperation.DocumentChange} removes the mark from its positions.
 */
public interface DocumentStore extends StoreReader {
    /** A read of a view that holds exactly the first {@code batchCount} batches written since the store was opened. */
    interface VersionedRead<T> {
        T run(StoreView view, long batchCount);
    }

    /** Like {@link #read}, for a task that needs to know which batches it sees. */
    <T> void readVersioned(VersionedRead<T> task, Consumer<T> callback);

    /** Like {@link #readVersioned}, but any thread may call it, and {@code callback} runs on the thread of the task. */
    <T> void readDetached(VersionedRead<T> task, Consumer<T> callback);

    @Override
    default <T> void read(Function<StoreView, T> task, Consumer<T> callback) {
        readVersioned((view, _) -> task.apply(view), callback);
    }

    /** Passes each metadata key and value to {@code consumer}, in unsigned key order. It is called before any write. */
    void loadMetadata(BiConsumer<byte[], byte[]> consumer);

    /** Writes {@code batch} atomically. Callbacks run in call order, once reads see the batch. */
    void write(List<StoreOperation> batch, Runnable onWritten);

    /** Starts a bulk load of documents of one arc. */
    DocumentImport startImport(long arcId, int keyPrefix);

    /** Makes all earlier writes durable. */
    void flush(Runnable onDurable);

    /** Opens a snapshot of exactly the batches passed to {@link #write} so far. */
    StoreSnapshot openSnapshot();

    /** Returns the usage of a tracked arc, as of the batches written; zero if it is not tracked. Above 16,384 documents it can be off by a few percent. */
    Usage getUsage(long arcId);

    /** Returns false while {@link #getUsage} is only an estimate, because the store is still measuring the arc. */
    boolean isUsageExact(long arcId);

    /** Returns the stored dictionaries, in any order. The store replaces each within the {@link ErasureDeadline}. */
    List<CompressionDictionary> listDictionaries();

    /** Returns the same object until the dictionaries change. During a read it has each one that the view needs. Any thread may call it. */
    default DictionarySet getDictionarySet() {
        return DictionarySet.EMPTY;
    }

    /** Trains a dictionary in the background, and passes it on if it is better than the current one. It does not add it. */
    void trainDictionary(Consumer<Optional<CompressionDictionary>> callback);

    /** Returns whether any position is marked as damaged, as of the batches written. */
    boolean hasDamage();

    /**
     * Reads every file at up to {@code bytesPerSecond} and marks what is unreadable. {@code callback} then gets the number of
     * damaged files. A call does not wait for an earlier one with a lower rate.
     */
    void verifyFiles(long bytesPerSecond, IntConsumer callback);
}
