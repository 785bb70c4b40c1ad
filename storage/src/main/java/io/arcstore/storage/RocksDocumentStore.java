package io.arcstore.storage;

import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.Usage;
import io.arcstore.node.ErasureDeadline;
import io.arcstore.node.port.DocumentImport;
import io.arcstore.node.port.DocumentStore;
import io.arcstore.node.port.StoreOperation;
import io.arcstore.node.port.StoreSnapshot;
import io.arcstore.node.port.StoreView;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * The documents and metadata of a node, in one RocksDB. No method but {@link #loadMetadata} and {@link #close} enters
 * RocksDB on the calling thread, so a write stall or a slow disk only delays callbacks.
 *
 * <p>One writer thread orders writes, snapshots and flushes, and publishes a snapshot after each batch for the readers
 * to share. Snapshot reads and usage measurements run on one more thread, so they never occupy a reader. A read task
 * that throws is a fatal error.
 */
public final class RocksDocumentStore implements DocumentStore, AutoCloseable {
    /** Cold reads wait for the disk, so there are more readers than cores. Idle threads exit. */
    private static final int READER_THREAD_COUNT = 8;
    /** A measurement yields to snapshot reads after this many documents. */
    private static final int MEASUREMENT_STEP_DOCUMENTS = 4096;

    private final RocksDatabase database;
    private final DataDisk disk;
    private final CallbackDispatcher dispatcher;
    private final SizeReader sizeReader;
    private final UsageTable usage;
    private final SpaceReclaimer reclaimer;
    private final StoreSpaceMonitor spaceMonitor;
    private final EmptyIntervalTracker emptyIntervalTracker = new EmptyIntervalTracker();
    private final WorkerPool writer;
    private final WorkerPool readers;
    private final WorkerPool bulkReader;
    private final WorkerPool flusher;
    private final RocksImporter importer;
    private final boolean hasStoredBatches;
    /** Reused, so that its native buffer is allocated once. */
    private final WriteBatch writeBatch = new WriteBatch();

    private volatile State latestState;

    /** A snapshot after {@code batchCount} calls of {@link #write}. */
    private record State(SharedSnapshot snapshot, long batchCount) {}

    private RocksDocumentStore(
            RocksDatabase database,
            DataDisk disk,
            FullCompactionSchedule schedule,
            long memoryBudgetBytes,
            CallbackDispatcher dispatcher) {
        this.database = database;
        this.disk = disk;
        this.dispatcher = dispatcher;
        sizeReader = new SizeReader(database.rocks(), new SizeCache(memoryBudgetBytes / 128));
        usage = new UsageTable(database);
        reclaimer = new SpaceReclaimer(database, disk, schedule, dispatcher);
        spaceMonitor = new StoreSpaceMonitor(database, disk, usage, reclaimer, dispatcher);
        writer = new WorkerPool("arcstore-store-writer", 1, dispatcher);
        readers = new WorkerPool("arcstore-reader", READER_THREAD_COUNT, dispatcher);
        bulkReader = new WorkerPool("arcstore-bulk-reader", 1, dispatcher);
        flusher = new WorkerPool("arcstore-flusher", 1, dispatcher);
        importer = new RocksImporter(database, dispatcher, this::commitImport);
        hasStoredBatches = database.rocks().getLatestSequenceNumber() > 0;
        latestState = new State(new SharedSnapshot(database.rocks(), true), 0);
    }

    static RocksDocumentStore open(
            Path directory,
            DataDisk disk,
            boolean isCreationAllowed,
            long memoryBudgetBytes,
            Executor eventLoop,
            Consumer<Throwable> onFatalError)
            throws IOException {
        RocksDatabase database = disk.retryWhileFull(
                () -> RocksDatabase.open(directory, isCreationAllowed, memoryBudgetBytes, disk.getTotalBytes()));
        try {
            RocksImporter.deleteAbandonedFiles(directory);
            RocksDocumentStore store = new RocksDocumentStore(
                    database,
                    disk,
                    new FullCompactionSchedule(directory, disk, ErasureDeadline.DURATION),
                    memoryBudgetBytes,
                    new CallbackDispatcher(eventLoop, onFatalError));
            store.resumeMeasurements();
            store.spaceMonitor.startPolling();
            return store;
        } catch (IOException | RuntimeException exception) {
            database.close();
            throw exception;
        }
    }

    RocksDatabase getDatabase() {
        return database;
    }

    /** Returns whether the store held any batch when it was opened. */
    boolean hasStoredBatches() {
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
            applyBatch(operations, latestState.batchCount() + 1);
            dispatcher.dispatchCallback(onWritten);
        });
    }

    @Override
    public DocumentImport startImport(long arcId, int lane) {
        return importer.startImport(arcId, lane);
    }

    @Override
    public void flush(Runnable onDurable) {
        writer.submitTask(() -> flusher.submitTask(() -> {
            disk.runWithSpace(() -> database.flushMemtables(true));
            dispatcher.dispatchCallback(onDurable);
        }));
    }

    @Override
    public <T> void readVersioned(VersionedRead<T> task, Consumer<T> callback) {
        readers.submitTask(() -> {
            State state = retainLatestState();
            try {
                runRead(
                        new RocksView(state.snapshot(), reclaimer::reportTombstones),
                        view -> task.run(view, state.batchCount()),
                        callback);
            } finally {
                state.snapshot().release();
            }
        });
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
        return counter == null
                ? Usage.ZERO
                : new Usage(
                        Math.max(0, counter.usage().documentCount()),
                        Math.max(0, counter.usage().byteCount()));
    }

    @Override
    public boolean isUsageExact(long arcId) {
        UsageCounter counter = usage.findPublished(arcId);
        return counter == null || counter.isExact();
    }

    @Override
    public boolean hasDamage() {
        return false;
    }

    @Override
    public void verifyFiles(long bytesPerSecond, IntConsumer callback) {
        bulkReader.submitTask(() -> {
            database.rocks().verifyChecksum();
            dispatcher.dispatchCallback(() -> callback.accept(0));
        });
    }

    /** Stops every thread. Batches that were not flushed may be lost, as in a crash: the log still has them. */
    @Override
    public void close() {
        dispatcher.stop();
        if (writeBatch.isOwningHandle()) {
            // Ends the calls that wait for a flush, which a full disk can delay forever.
            database.rocks().cancelAllBackgroundWork(false);
            spaceMonitor.close();
            writer.close();
            sizeReader.close();
            readers.close();
            bulkReader.close();
            flusher.close();
            importer.close();
            reclaimer.close();
            latestState.snapshot().release();
            writeBatch.close();
            database.close();
        }
    }

    private <T> void runRead(RocksView view, Function<StoreView, T> task, Consumer<T> callback) {
        try (view) {
            T result = task.apply(view);
            dispatcher.dispatchCallback(() -> callback.accept(result));
        }
    }

    private State retainLatestState() {
        State state = latestState;
        while (!state.snapshot().tryRetain()) {
            state = latestState;
        }
        return state;
    }

    private void writeUsage() throws RocksDBException {
        applyBatch(List.of(), latestState.batchCount());
    }

    private void applyBatch(List<StoreOperation> operations, long batchCount) throws RocksDBException {
        SharedSnapshot previous = latestState.snapshot();
        new BatchTranslator(
                        database,
                        previous.getReadOptions(),
                        sizeReader,
                        usage,
                        reclaimer,
                        emptyIntervalTracker,
                        writeBatch)
                .translateBatch(operations);
        spaceMonitor.awaitFreeMemtable();
        disk.runWithSpace(() -> database.writeBatch(writeBatch));
        writeBatch.clear();
        latestState = new State(captureLatestState(), batchCount);
        previous.release();
        usage.forEachChange(reclaimer::recordUsage);
        usage.publishChanges(this::startMeasurement);
        reclaimer.startReclamation();
    }

    private SharedSnapshot captureLatestState() {
        SharedSnapshot snapshot = new SharedSnapshot(database.rocks(), true);
        // The probes skip the intervals that are already known, so they visit only the new tombstones.
        snapshot.setEmptyIntervals(emptyIntervalTracker.getEmptyIntervals());
        try (RocksView view = new RocksView(snapshot, null)) {
            emptyIntervalTracker.probeRuns(view);
        }
        snapshot.setEmptyIntervals(emptyIntervalTracker.getEmptyIntervals());
        return snapshot;
    }

    /** Publishes the stored counters first, because a finished measurement passes the table to the writer thread. */
    private void resumeMeasurements() {
        List<Runnable> starts = new ArrayList<>();
        usage.forEachChange(reclaimer::recordUsage);
        usage.publishChanges((arcId, counter) -> starts.add(() -> startMeasurement(arcId, counter)));
        starts.forEach(Runnable::run);
    }

    private void commitImport(long arcId, Usage importedUsage, WorkerPool.Task ingestion) {
        writer.submitTask(() -> {
            disk.runWithSpace(ingestion::run);
            emptyIntervalTracker.clear();
            sizeReader.getCache().clear();
            usage.recordImport(arcId, importedUsage);
            writeUsage();
        });
    }

    /** Counts an arc in a snapshot of the state that {@code counter} describes. Later changes are counted as usual. */
    private void startMeasurement(long arcId, UsageCounter counter) {
        SharedSnapshot snapshot = new SharedSnapshot(database.rocks(), false);
        bulkReader.submitTask(() -> continueMeasurement(arcId, counter, snapshot, counter.interval(), Usage.ZERO));
    }

    private void continueMeasurement(
            long arcId, UsageCounter counter, SharedSnapshot snapshot, Interval remaining, Usage measured) {
        UsageCounter current = usage.findPublished(arcId);
        if (current == null || current.measurementId() != counter.measurementId()) {
            snapshot.release();
            return;
        }
        long documentCount = 0;
        long byteCount = 0;
        Position next;
        try (RocksView view = new RocksView(snapshot, null)) {
            RocksCursor cursor = view.openRocksCursor(counter.lane(), remaining, false);
            while ((next = cursor.advance()) != null && documentCount < MEASUREMENT_STEP_DOCUMENTS) {
                documentCount++;
                byteCount += cursor.getByteCount();
            }
        }
        Usage total = measured.add(new Usage(documentCount, byteCount));
        if (next != null) {
            Interval rest = new Interval(next, remaining.end());
            bulkReader.submitTask(() -> continueMeasurement(arcId, counter, snapshot, rest, total));
            return;
        }
        snapshot.release();
        writer.submitTask(() -> {
            usage.recordMeasurement(arcId, counter, total);
            writeUsage();
        });
    }

    /** Each step passes through the writer and then the bulk reader, so capture, reads and release keep their order. */
    private final class BulkSnapshot implements StoreSnapshot {
        private @Nullable SharedSnapshot snapshot;
        private boolean isClosed;

        private void captureState() {
            snapshot = new SharedSnapshot(database.rocks(), false);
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

        private void submitStep(Consumer<SharedSnapshot> step) {
            writer.submitTask(() -> bulkReader.submitTask(() -> step.accept(Objects.requireNonNull(snapshot))));
        }
    }
}
