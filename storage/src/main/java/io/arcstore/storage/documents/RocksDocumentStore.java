package io.arcstore.storage.documents;

import io.arcstore.model.CompressionDictionary;
import io.arcstore.model.Usage;
import io.arcstore.model.compression.DictionarySet;
import io.arcstore.storage.api.DocumentImport;
import io.arcstore.storage.api.DocumentStore;
import io.arcstore.storage.api.ErasureDeadline;
import io.arcstore.storage.api.StoreOperation;
import io.arcstore.storage.api.StoreSnapshot;
import io.arcstore.storage.api.StoreView;
import io.arcstore.storage.common.CallbackDispatcher;
import io.arcstore.storage.common.RocksErrors;
import io.arcstore.storage.common.TaskBatcher;
import io.arcstore.storage.common.WorkerPool;
import io.arcstore.storage.encoding.RecordCodec;
import io.arcstore.storage.space.DataDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * The documents and metadata of a node, in one RocksDB. No method but {@link #loadMetadata} and {@link #close} enters
 * RocksDB on the calling thread, so a write stall or a slow disk only delays callbacks.
 *
 * <p>The {@link StoreWriter} orders writes, snapshots and flushes. Snapshot reads and usage measurements run on one more
 * thread, so they never occupy a reader. A read task that throws is a fatal error.
 * Damage goes to the {@code TableRestorer}, and then to the {@link Salvager}.
 */
public final class RocksDocumentStore implements DocumentStore, AutoCloseable {
    private final RocksDatabase database;
    private final DataDisk disk;
    private final CallbackDispatcher dispatcher;
    private final UsageTable usage;
    private final SpaceReclaimer reclaimer;
    private final StoreSpaceMonitor spaceMonitor;
    private final StoreWriter writer;
    private final Salvager salvager;
    private final FileVerifier verifier;
    private final WorkerPool copier;
    private final WorkerPool readers;
    private final TaskBatcher detachedReads;
    private final WorkerPool bulkReader;
    private final WorkerPool concurrentReaders;
    private final WorkerPool flusher;
    private final RowPurger purger;
    private final RocksImporter importer;
    private final DictionaryTrainer trainer;
    private final WorkerPool trainingThread;
    private final ValueMigrator migrator;
    private final DictionaryEraser eraser;
    private final boolean hasStoredBatches;
    private final AtomicBoolean isClosed = new AtomicBoolean();

    private RocksDocumentStore(
            RocksDatabase database, DataDisk disk, FullCompactionSchedule schedule, CallbackDispatcher dispatcher) {
        this.database = database;
        this.disk = disk;
        this.dispatcher = dispatcher;
        usage = new UsageTable(database);
        reclaimer = new SpaceReclaimer(database, disk, schedule, dispatcher);
        spaceMonitor = new StoreSpaceMonitor(database, disk, usage, reclaimer, dispatcher);
        readers = new WorkerPool(
                "arcstore-reader",
                () -> database.options().getMaxReaderCount(spaceMonitor.hasLargeDocuments()),
                dispatcher,
                database.getAccessLock());
        detachedReads = new TaskBatcher(readers::submitTask, System::nanoTime);
        bulkReader = new WorkerPool("arcstore-bulk-reader", 1, dispatcher, database.getAccessLock());
        concurrentReaders = new WorkerPool(
                "arcstore-concurrent-reader", this::getBulkConcurrency, dispatcher, database.getAccessLock());
        flusher = new WorkerPool("arcstore-flusher", 1, dispatcher);
        copier = new WorkerPool("arcstore-file-copier", 1, dispatcher);
        writer = new StoreWriter(database, usage, reclaimer, spaceMonitor, bulkReader, dispatcher);
        salvager = new Salvager(database, writer, dispatcher);
        verifier = new FileVerifier(database, salvager, dispatcher);
        purger = new RowPurger(database, writer, dispatcher);
        importer = new RocksImporter(database, disk, dispatcher, writer);
        trainer = new DictionaryTrainer(database, writer, usage);
        trainingThread = new WorkerPool("arcstore-dictionary", 1, dispatcher);
        migrator = new ValueMigrator(database, disk, writer, usage, reclaimer, dispatcher);
        eraser = new DictionaryEraser(database, writer, trainer, migrator, importer, reclaimer, dispatcher);
        hasStoredBatches = database.rocks().getLatestSequenceNumber() > 0;
    }

    public static RocksDocumentStore open(
            Path directory,
            DataDisk disk,
            boolean isCreationAllowed,
            long memoryBudgetBytes,
            Executor eventLoop,
            Consumer<Throwable> onFatalError)
            throws IOException {
        return open(
                directory,
                disk,
                isCreationAllowed,
                memoryBudgetBytes,
                ErasureDeadline.DURATION,
                new CallbackDispatcher(eventLoop, onFatalError));
    }

    static RocksDocumentStore open(
            Path directory,
            DataDisk disk,
            boolean isCreationAllowed,
            long memoryBudgetBytes,
            Duration erasureDeadline,
            CallbackDispatcher dispatcher)
            throws IOException {
        List<String> damagedTableNames = new ArrayList<>();
        RocksDatabase database = disk.retryWhileFull(() ->
                RocksDatabase.open(directory, disk, isCreationAllowed, memoryBudgetBytes, damagedTableNames::add));
        RocksDocumentStore store;
        try {
            store = new RocksDocumentStore(
                    database, disk, new FullCompactionSchedule(directory, disk, erasureDeadline), dispatcher);
        } catch (IOException | RuntimeException exception) {
            database.close();
            throw exception;
        }
        try {
            store.startThreads(damagedTableNames);
            store.eraser.startErasing(erasureDeadline);
            return store;
        } catch (IOException | RuntimeException exception) {
            store.close();
            throw exception;
        }
    }

    public RocksDatabase getDatabase() {
        return database;
    }

    /** Returns whether the store held any batch when it was opened. */
    public boolean hasStoredBatches() {
        return hasStoredBatches;
    }

    @Override
    public void loadMetadata(BiConsumer<byte[], byte[]> consumer) {
        database.scanMetadata(RecordCodec.NODE_METADATA_PREFIX, consumer);
    }

    @Override
    public void write(List<StoreOperation> batch, Runnable onWritten) {
        List<StoreOperation> operations = List.copyOf(batch);
        writer.submitTask(() -> {
            boolean hadMarks = writer.hasMarks();
            writer.writeBatch(operations);
            dispatcher.dispatchCallback(onWritten);
            if (database.findRows() != null
                    && operations.stream().anyMatch(StoreOperation.PurgeRows.class::isInstance)) {
                // Later flushes queue behind it.
                flusher.submitTask(purger::completePurges);
            }
            migrator.startIfDue();
            if (hadMarks && !writer.hasMarks()) {
                salvager.releaseRetainedTables();
            }
        });
    }

    @Override
    public DocumentImport startImport(long arcId, int keyPrefix) {
        return importer.startImport(arcId, keyPrefix);
    }

    @Override
    public void flush(Runnable onDurable) {
        writer.submitTask(() -> {
            List<Path> importFiles = importer.takeCommittedFiles();
            flusher.submitTask(() -> {
                disk.runWithSpace(() -> database.flushMemtables(true));
                // The log must keep these batches until their record in the manifest has a copy.
                database.updateCopies();
                RocksImporter.deleteFiles(importFiles);
                dispatcher.dispatchCallback(onDurable);
            });
        });
    }

    @Override
    public <T> void readVersioned(VersionedRead<T> task, Consumer<T> callback) {
        readers.submitTask(createReadTask(task, result -> dispatcher.dispatchCallback(() -> callback.accept(result))));
    }

    @Override
    public <T> void readDetached(VersionedRead<T> task, Consumer<T> callback) {
        detachedReads.submitTask(createReadTask(task, callback));
    }

    private <T> WorkerPool.Task createReadTask(VersionedRead<T> task, Consumer<T> callback) {
        return () -> {
            StoreWriter.State state = writer.retainLatestState();
            try (RocksView view = new RocksView(state.snapshot(), reclaimer::reportTombstones)) {
                callback.accept(task.run(view, state.batchCount()));
            } finally {
                state.snapshot().release();
            }
        };
    }

    @Override
    public StoreSnapshot openSnapshot() {
        BulkSnapshot snapshot = new BulkSnapshot();
        writer.submitTask(snapshot::captureState);
        return snapshot;
    }

    @Override
    public Usage getUsage(long arcId) {
        UsageCounter counter = usage.findPublished(arcId);
        return counter == null ? Usage.ZERO : counter.usage().toUsage();
    }

    @Override
    public boolean isUsageExact(long arcId) {
        UsageCounter counter = usage.findPublished(arcId);
        return counter == null || counter.isMeasured();
    }

    @Override
    public List<CompressionDictionary> listDictionaries() {
        return database.getDictionaries().listDictionaries();
    }

    @Override
    public DictionarySet getDictionarySet() {
        return database.getDictionaries().getDictionarySet();
    }

    @Override
    public void trainDictionary(Consumer<Optional<CompressionDictionary>> callback) {
        trainingThread.submitTask(() -> {
            Optional<CompressionDictionary> trained = trainer.trainDictionary();
            dispatcher.dispatchCallback(() -> callback.accept(trained));
        });
    }

    /** Returns whether the values from before the first dictionary have been compressed. */
    boolean isMigrationComplete() {
        return migrator.isComplete();
    }

    @Override
    public boolean hasDamage() {
        return writer.hasMarks();
    }

    @Override
    public void verifyFiles(long bytesPerSecond, IntConsumer callback) {
        verifier.verifyFiles(bytesPerSecond, callback);
    }

    /** Stops every thread. Batches that were not flushed may be lost, as in a crash: the log still has them. */
    @Override
    public void close() {
        dispatcher.stop();
        if (!isClosed.getAndSet(true)) {
            database.cancelBackgroundWork();
            spaceMonitor.close();
            trainingThread.close();
            eraser.close();
            migrator.close();
            verifier.close();
            salvager.close();
            readers.close();
            bulkReader.close();
            concurrentReaders.close();
            flusher.close();
            writer.close();
            copier.close();
            importer.close();
            reclaimer.close();
            database.close();
        }
    }

    private <T> void runRead(RocksView view, Function<StoreView, T> task, Consumer<T> callback) {
        try (view) {
            T result = task.apply(view);
            dispatcher.dispatchCallback(() -> callback.accept(result));
        }
    }

    private void startThreads(List<String> damagedTableNames) throws IOException {
        EventHandler handler = new EventHandler();
        database.setEventHandler(handler);
        handler.onFilesChanged();
        writer.start();
        spaceMonitor.startPolling();
        migrator.startIfDue();
        salvager.addSuspects(damagedTableNames);
        salvager.releaseRetainedTables();
        try {
            purger.completePurges();
            importer.recoverImports();
        } catch (RocksDBException exception) {
            throw RocksErrors.toStartError(exception);
        }
    }

    private final class EventHandler implements RocksEventListener.Handler {
        private final AtomicBoolean isCopyUpdateQueued = new AtomicBoolean();

        @Override
        public void onFilesChanged() {
            if (!isCopyUpdateQueued.getAndSet(true)) {
                copier.submitTask(() -> {
                    isCopyUpdateQueued.set(false);
                    database.closeIdleIterators();
                    database.updateCopies();
                    verifier.writeMissingSidecars();
                });
            }
        }

        @Override
        public void onDamage(RocksDBException exception) {
            salvager.reportDamage(exception);
        }

        @Override
        public void onFailure(RocksDBException exception) {
            dispatcher.reportFailure(RocksErrors.toFatalError(exception));
        }
    }

    /** Leaves a core to the event loop. Each thread may hold a large document. */
    private int getBulkConcurrency() {
        return database.options()
                .limitThreadCount(2, Math.clamp(Runtime.getRuntime().availableProcessors() - 1, 1, 8));
    }

    /** Each step passes through the writer and then the bulk reader, so capture, reads and release keep their order. */
    private final class BulkSnapshot implements StoreSnapshot {
        private @Nullable SharedSnapshot snapshot;
        private boolean isClosed;

        private void captureState() {
            snapshot = writer.captureBulkSnapshot();
        }

        @Override
        public <T> void read(Function<StoreView, T> task, Consumer<T> callback) {
            if (isClosed) {
                throw new IllegalStateException("read was called on a closed snapshot");
            }
            submitStep(captured -> runRead(new RocksView(captured, null), task, callback));
        }

        @Override
        public void close() {
            if (!isClosed) {
                isClosed = true;
                submitStep(SharedSnapshot::release);
            }
        }

        @Override
        public int getConcurrency() {
            return getBulkConcurrency();
        }

        @Override
        public <T> void readConcurrently(Function<StoreView, T> task, Consumer<T> callback) {
            writer.submitTask(() -> concurrentReaders.submitTask(
                    () -> runRead(new RocksView(Objects.requireNonNull(snapshot), null), task, callback)));
        }

        private void submitStep(Consumer<SharedSnapshot> step) {
            writer.submitTask(() -> bulkReader.submitTask(() -> step.accept(Objects.requireNonNull(snapshot))));
        }
    }
}
