package io.arcstore.storage.documents;

import io.arcstore.model.CompressionDictionary;
import io.arcstore.storage.common.CallbackDispatcher;
import io.arcstore.storage.common.WorkerPool;
import io.arcstore.storage.encoding.ValueCompressor;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.rocksdb.RocksDBException;

/**
 * Keeps the erasure deadline for the text in dictionaries, which were trained on documents that may since have been deleted.
 * When a dictionary has reached about half of the deadline:
 *
 * <ol>
 *   <li>If it is the current one, it is replaced by one from the present documents, or by none.
 *   <li>Every value of an earlier dictionary is rewritten, once the imports that may add such values have ended. An import
 *       that does not finish in time is refused, and its node repeats it.
 *   <li>A compaction drops the old values, so that neither a snapshot nor a salvage can still read them.
 *   <li>The earlier dictionaries are deleted, and the metadata is compacted.
 *   <li>Their training times are deleted. Until then, a restart repeats the steps.
 * </ol>
 */
final class DictionaryEraser implements AutoCloseable {
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final int CHECKS_PER_LIFETIME = 100;

    private final RocksDatabase database;
    private final DictionaryTable dictionaries;
    private final StoreWriter writer;
    private final DictionaryTrainer trainer;
    private final ValueMigrator migrator;
    private final RocksImporter importer;
    private final SpaceReclaimer reclaimer;
    private final CallbackDispatcher dispatcher;
    private final WorkerPool thread;

    DictionaryEraser(
            RocksDatabase database,
            StoreWriter writer,
            DictionaryTrainer trainer,
            ValueMigrator migrator,
            RocksImporter importer,
            SpaceReclaimer reclaimer,
            CallbackDispatcher dispatcher) {
        this.database = database;
        this.writer = writer;
        this.trainer = trainer;
        this.migrator = migrator;
        this.importer = importer;
        this.reclaimer = reclaimer;
        this.dispatcher = dispatcher;
        dictionaries = database.getDictionaries();
        thread = new WorkerPool("arcstore-dictionary-eraser", 1, dispatcher);
    }

    void startErasing(Duration erasureDeadline) {
        // The owners of an arc should not rewrite their values together.
        Duration lifetime = erasureDeadline
                .multipliedBy(ThreadLocalRandom.current().nextInt(375, 500))
                .dividedBy(1000);
        thread.submitTask(() -> {
            while (!dispatcher.isStopped()) {
                if (dictionaries.listStoredIds().stream().anyMatch(id -> dictionaries.isExpired(id, lifetime))) {
                    replaceCurrentIfExpired(lifetime);
                    eraseObsoleteDictionaries(erasureDeadline.dividedBy(8));
                }
                dispatcher.pauseUnlessStopped(
                        lifetime.dividedBy(CHECKS_PER_LIFETIME).toNanos());
            }
        });
    }

    /** The dispatcher must be stopped first. */
    @Override
    public void close() {
        thread.close();
    }

    private void replaceCurrentIfExpired(Duration lifetime) throws RocksDBException, InterruptedException {
        ValueCompressor current = dictionaries.findCompressor();
        if (current == null || !dictionaries.isExpired(current.getDictionary().id(), lifetime)) {
            return;
        }
        // A training that meets damage yields nothing, and all values would then be stored plain.
        waitUntil(() -> !writer.hasMarks());
        Optional<CompressionDictionary> replacement = trainer.trainReplacement();
        writer.writeInternalBatch(batch -> {
            dictionaries.stopCompressing();
            if (replacement.isPresent()) {
                dictionaries.writeDictionary(replacement.get(), database, batch);
                dictionaries.addDictionary(replacement.get());
            }
        });
    }

    private void eraseObsoleteDictionaries(Duration importTimeout)
            throws RocksDBException, IOException, InterruptedException {
        Set<Integer> ids = new HashSet<>();
        writer.writeInternalBatch(_ -> ids.addAll(dictionaries.beginErasure()));
        if (ids.isEmpty()) {
            return;
        }
        waitUntil(importer.watchPendingImports(importTimeout));
        migrator.rewriteValues(ids);
        compactEarlierWrites(true);
        writer.writeInternalBatch(batch -> {
            // A salvage can have exposed values that were not rewritten, so the next erasure repeats all steps.
            ids.removeIf(id -> writer.getDamageTable().isActive() || !dictionaries.isBeingErased(id));
            dictionaries.deleteDictionaries(ids, database, batch);
        });
        compactEarlierWrites(false);
        writer.writeInternalBatch(batch -> dictionaries.deleteTrainingTimes(ids, database, batch));
    }

    private void compactEarlierWrites(boolean includesDocuments)
            throws RocksDBException, IOException, InterruptedException {
        AtomicLong sequence = new AtomicLong();
        writer.writeInternalBatch(_ -> sequence.set(database.rocks().getLatestSequenceNumber()));
        while (!reclaimer.tryFullCompaction(sequence.get(), includesDocuments)) {
            dispatcher.pauseUnlessStopped(RETRY_NANOS);
        }
    }

    private void waitUntil(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            dispatcher.pauseUnlessStopped(RETRY_NANOS);
        }
    }
}
