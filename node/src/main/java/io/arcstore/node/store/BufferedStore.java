package io.arcstore.node.store;

import io.arcstore.model.Arc;
import io.arcstore.model.CompressionDictionary;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.Usage;
import io.arcstore.model.compression.DictionarySet;
import io.arcstore.node.port.NodeOptions;
import io.arcstore.node.store.ScanExecutor.KnownInterval;
import io.arcstore.protocol.DeferredTask;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.protocol.ScanResult;
import io.arcstore.protocol.Scheduler;
import io.arcstore.protocol.wire.CompressedDocuments;
import io.arcstore.storage.api.DamagedDataException;
import io.arcstore.storage.api.DocumentImport;
import io.arcstore.storage.api.DocumentStore;
import io.arcstore.storage.api.StoreOperation;
import io.arcstore.storage.api.StoreOperation.DeleteDocument;
import io.arcstore.storage.api.StoreOperation.DeleteInterval;
import io.arcstore.storage.api.StoreOperation.PutDocument;
import io.arcstore.storage.api.StoreOperation.PutMetadata;
import io.arcstore.storage.api.StoreSnapshot;
import io.arcstore.storage.api.StoreView;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The applied state as the event loop sees it: every change is visible at once, although it reaches the
 * {@link DocumentStore} later, in a batch, and no call blocks.
 *
 * <p>A batch is cut only between log entries and ends with the state of each arc that it changed, so a crash leaves every
 * arc at some applied index. A read that misses the cache sees the unwritten changes of its root through an
 * {@link OverlayView}, so it waits for no write. Under load batches are large, because the store then inserts nearby keys
 * together and writes the state of each arc less often.
 *
 * <p>Any thread may call {@link #scanCache} and {@link #scanRootDetached}. It can then see a part of the entry that is being applied.
 */
public final class BufferedStore {
    /** The heap of one unwritten change beyond its document. */
    private static final int CHANGE_OVERHEAD_BYTES = 128;

    private static final long BATCH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    /** Longer than the write stalls of a healthy store under load, which must not move leaderships. */
    private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long MAX_BATCH_BYTES = 16 << 20;

    /** A batch that has grown by this many operations during one delay gets another delay. */
    private static final int BUSY_OPERATION_COUNT = 16;

    private static final int MAX_DELAYS_PER_BATCH = 20;
    /** A read that needs more unwritten changes of one root than this has them written, which helps the next read. */
    private static final int MAX_OVERLAY_CHANGES = 128;

    /** The factor by which the limit of unwritten bytes grows while the disk is full. See {@link #setDiskFull}. */
    private static final int FULL_DISK_LIMIT_FACTOR = 2;

    private final DocumentStore store;
    private final Scheduler scheduler;
    private final RootCache cache;
    private final long maxUnwrittenBytes;
    private final DeferredTask submitTask;
    private final ComputeQueue computeQueue;
    private final BufferedRows rows;

    private final Deque<Batch> unwrittenBatches = new ArrayDeque<>();
    private Batch openBatch = new Batch(1);
    /** The open batch and the unwritten ones, newest first, for reads from any thread. */
    private volatile List<Batch> overlayBatches = List.of(openBatch);

    private Runnable changeListener = () -> {};
    private long unwrittenBytes;
    private long lastProgressNanos;
    private long lastCacheId;
    private long putBytes;
    private boolean isDiskFull;

    private static final class Batch {
        final long number;
        final List<StoreOperation> operations = new ArrayList<>();
        final List<Runnable> beforeSubmit = new ArrayList<>();
        final List<Runnable> afterWrite = new ArrayList<>();
        final List<Runnable> capacityWaiters = new ArrayList<>();
        final Map<Long, RootChanges> changesByRootHash = new ConcurrentHashMap<>();
        final Set<Long> trackedArcIds = new HashSet<>();
        long byteCount;
        int delayCount;
        int operationCountAtLastDelay;

        Batch(long number) {
            this.number = number;
        }

        void runCapacityWaiters() {
            List<Runnable> waiters = List.copyOf(capacityWaiters);
            capacityWaiters.clear();
            waiters.forEach(Runnable::run);
        }

        void collectChanges(long[] rootHashes, List<RootChanges> target) {
            for (long rootHash : rootHashes) {
                RootChanges changes = changesByRootHash.get(rootHash);
                if (changes != null) {
                    target.add(changes);
                }
            }
        }
    }

    public BufferedStore(DocumentStore store, Scheduler scheduler, NodeOptions options) {
        this.store = store;
        this.computeQueue = new ComputeQueue(store);
        this.rows = new BufferedRows(this, store);
        this.scheduler = scheduler;
        this.cache = new RootCache(options.memory().cacheBytes());
        this.maxUnwrittenBytes = options.memory().getUnwrittenBytes();
        this.submitTask = new DeferredTask(scheduler, BATCH_DELAY_NANOS, this::submitUnlessBusy);
    }

    /** {@code listener} runs during and after each change of a document, where the simulator runs steps of other threads. */
    public void setChangeListener(Runnable listener) {
        changeListener = listener;
    }

    /** Returns a keyspace that shares no cache entry with an earlier one. */
    public Keyspace createKeyspace(Arc arc) {
        return new Keyspace(arc.id(), arc.extent().getKeyPrefix(), ++lastCacheId);
    }

    public void putDocument(Keyspace keyspace, StoredDocument document) {
        putBytes += document.getByteCount();
        change(
                keyspace,
                document.position(),
                new PutDocument(keyspace.arcId(), keyspace.keyPrefix(), document),
                document.getByteCount());
    }

    public void deleteDocument(Keyspace keyspace, Position position) {
        change(
                keyspace,
                position,
                new DeleteDocument(keyspace.arcId(), keyspace.keyPrefix(), position),
                position.bytes().length);
    }

    /** Deletes a non-empty {@code interval} inside the root of {@code position}. */
    public void deleteInRoot(Keyspace keyspace, Position position, Interval interval) {
        change(
                keyspace,
                position,
                new DeleteInterval(keyspace.arcId(), keyspace.keyPrefix(), interval),
                position.bytes().length);
    }

    public BufferedRows rows() {
        return rows;
    }

    public void putMetadata(byte[] key, byte[] value) {
        add(new PutMetadata(key, value), value.length);
    }

    /** Adds an operation that bypasses the cache. Documents that it changes may be read only after a {@link #flush}. */
    public void add(StoreOperation operation, long byteCount) {
        if (operation instanceof StoreOperation.TrackUsage tracking) {
            openBatch.trackedArcIds.add(tracking.arcId());
        }
        openBatch.operations.add(operation);
        openBatch.byteCount += byteCount;
        unwrittenBytes += byteCount;
        submitTask.request();
    }

    /** Runs {@code task} just before the open batch is submitted, so that it can add its metadata once per batch. */
    public void runBeforeSubmit(Runnable task) {
        openBatch.beforeSubmit.add(task);
        submitTask.request();
    }

    /** Runs {@code task} once the store has written the open batch. */
    void runAfterOpenBatch(Runnable task) {
        openBatch.afterWrite.add(task);
    }

    /** Submits the open batch if it is large. The caller is between two log entries. */
    public void submitIfFull() {
        if (openBatch.byteCount >= Math.min(MAX_BATCH_BYTES, maxUnwrittenBytes / 4)) {
            submit();
        }
    }

    /** Returns whether the unwritten bytes exceed {@code shareOfLimit} of their limit, so that the caller should wait. */
    public boolean isOverCapacity(double shareOfLimit) {
        return unwrittenBytes > shareOfLimit * maxUnwrittenBytes * (isDiskFull ? FULL_DISK_LIMIT_FACTOR : 1);
    }

    /**
     * A full disk can block the store indefinitely, usually with the unwritten bytes at their limit. It also ends the admission
     * of writes that add data. So a higher limit lets the writes that are already in the log, and deletes, be applied and answered.
     */
    public void setDiskFull(boolean isFull) {
        boolean isLimitRaised = isFull && !isDiskFull;
        isDiskFull = isFull;
        if (isLimitRaised) {
            List.copyOf(unwrittenBatches).forEach(Batch::runCapacityWaiters);
        }
    }

    /** Runs {@code task} once the oldest unwritten batch is written or the limit of unwritten bytes is raised, which may be at once. */
    public void awaitCapacity(Runnable task) {
        submit();
        if (unwrittenBatches.isEmpty()) {
            task.run();
        } else {
            unwrittenBatches.getFirst().capacityWaiters.add(task);
        }
    }

    public boolean isStalled() {
        return !unwrittenBatches.isEmpty() && scheduler.getNanos() - lastProgressNanos > STALL_NANOS;
    }

    /** Runs {@code task} once every change so far has been written, which may be at once. */
    public void runAfterWrites(Runnable task) {
        submit();
        if (unwrittenBatches.isEmpty()) {
            task.run();
        } else {
            unwrittenBatches.getLast().afterWrite.add(task);
        }
    }

    public void flush(Runnable onDurable) {
        submit();
        store.flush(onDurable);
    }

    /** Opens a snapshot of exactly the changes so far. */
    public StoreSnapshot openSnapshot() {
        submit();
        return store.openSnapshot();
    }

    /** Starts a bulk load, which bypasses the cache. Its documents may be read only after a {@link #flush}. */
    public DocumentImport startImport(Arc arc) {
        return store.startImport(arc.id(), arc.extent().getKeyPrefix());
    }

    /** Returns the size of all documents passed to {@link #putDocument}. */
    public long getPutBytes() {
        return putBytes;
    }

    public List<CompressionDictionary> listDictionaries() {
        return store.listDictionaries();
    }

    /** Any thread may call it, and {@link #listDictionaries} too. */
    public DictionarySet getDictionarySet() {
        return store.getDictionarySet();
    }

    public void trainDictionary(Consumer<Optional<CompressionDictionary>> callback) {
        store.trainDictionary(callback);
    }

    public boolean hasDamage() {
        return store.hasDamage();
    }

    public void verifyFiles(long bytesPerSecond, IntConsumer callback) {
        store.verifyFiles(bytesPerSecond, callback);
    }

    public Usage getUsage(long arcId) {
        return store.getUsage(arcId);
    }

    /** Returns false also until the store has written the batch that starts counting the arc. */
    public boolean isUsageExact(long arcId) {
        return !openBatch.trackedArcIds.contains(arcId)
                && unwrittenBatches.stream().noneMatch(batch -> batch.trackedArcIds.contains(arcId))
                && store.isUsageExact(arcId);
    }

    /** Makes a following {@link #scanCache} faster, and has no other effect. */
    public void prefetchRoot(Keyspace keyspace, long rootHash) {
        cache.prefetchRoot(keyspace, rootHash);
    }

    /** Returns the results of scans inside one root if the cache holds all that they need. */
    public @Nullable List<ScanResult> scanCache(Keyspace keyspace, long rootHash, List<Scan> scans) {
        return scanCache(keyspace, rootHash, scans, true);
    }

    /** Without {@code allowsCompressed}, compressed documents count as a miss, whose fill replaces them for all later reads. */
    public @Nullable List<ScanResult> scanCache(
            Keyspace keyspace, long rootHash, List<Scan> scans, boolean allowsCompressed) {
        return cache.scan(keyspace, rootHash, scans, allowsCompressed ? store.getDictionarySet() : DictionarySet.EMPTY);
    }

    /**
     * Runs scans inside one root against the store, and caches what they read. They yield nothing if they meet damage.
     *
     * @param keepsCompression whether to cache and return {@link CompressedDocuments}. A suspended scan is then repeated without.
     */
    public void scanRoot(
            Keyspace keyspace,
            long rootHash,
            List<Scan> scans,
            ScanLimit limit,
            int stepCount,
            boolean keepsCompression,
            Consumer<Optional<ScanOutcome>> callback) {
        store.readVersioned(createRootScan(keyspace, rootHash, scans, limit, stepCount, keepsCompression), outcome -> {
            if (keepsCompression && outcome.isEmpty()) {
                scanRoot(keyspace, rootHash, scans, limit, stepCount, /* keepsCompression= */ false, callback);
            } else {
                callback.accept(outcome);
            }
        });
        submitIfOverlayIsLarge(rootHash);
    }

    /**
     * Like {@link #scanRoot}, but without the event loop: {@code callback} runs on a reader thread.
     *
     * @param keepsCompression whether to cache and return {@link CompressedDocuments}. A suspended scan then yields nothing.
     */
    public void scanRootDetached(
            Keyspace keyspace,
            long rootHash,
            List<Scan> scans,
            ScanLimit limit,
            int stepCount,
            boolean keepsCompression,
            Consumer<Optional<ScanOutcome>> callback) {
        store.readDetached(createRootScan(keyspace, rootHash, scans, limit, stepCount, keepsCompression), callback);
    }

    /**
     * Runs {@code task} on a view of {@code keyPrefix} that has every change so far to the roots with the distinct
     * {@code rootHashes}, and perhaps later changes.
     */
    public <T> void readRoots(int keyPrefix, long[] rootHashes, Function<StoreView, T> task, Consumer<T> callback) {
        store.readVersioned(addOverlay(keyPrefix, rootHashes, task), callback);
        submitIfOverlayIsLarge(rootHashes);
    }

    /**
     * Prepares to cache documents of one root that a following {@link #readRoots} finds. The result takes them, once and on any thread.
     */
    public Consumer<List<StoredDocument>> startDocumentFill(Keyspace keyspace, long rootHash) {
        Consumer<PackedRoot> cacheFiller = cache.startFill(keyspace, rootHash);
        return documents -> cacheFiller.accept(RootEditor.packIntervals(documents.stream()
                .map(document -> new KnownInterval(Interval.ofDocument(document.position()), List.of(document)))
                .toList()));
    }

    /** Runs {@code task} at low priority on a view of exactly the changes so far. */
    public <T> void readSnapshot(Function<StoreView, T> task, Consumer<T> callback) {
        StoreSnapshot snapshot = openSnapshot();
        snapshot.read(task, callback);
        snapshot.close();
    }

    /** Runs {@code task} on a worker thread, and then {@code callback} on the event loop. */
    public <T> void computeOffLoop(Supplier<T> task, Consumer<T> callback) {
        computeQueue.submitTask(task, callback);
    }

    private void change(Keyspace keyspace, Position position, StoreOperation.DocumentChange operation, long byteCount) {
        long rootHash = position.getRootHash();
        openBatch.changesByRootHash.put(
                rootHash, RootChanges.append(openBatch.changesByRootHash.get(rootHash), openBatch.number, operation));
        changeListener.run();
        // After the overlay, so that a concurrent fill finds the change in at least one of the two.
        cache.apply(keyspace, rootHash, operation);
        changeListener.run();
        add(operation, byteCount + CHANGE_OVERHEAD_BYTES);
    }

    /** A change that the fill does not record is already in the overlay, so the fill must start first. */
    private DocumentStore.VersionedRead<Optional<ScanOutcome>> createRootScan(
            Keyspace keyspace,
            long rootHash,
            List<Scan> scans,
            ScanLimit limit,
            int stepCount,
            boolean keepsCompression) {
        Consumer<PackedRoot> cacheFiller = cache.startFill(keyspace, rootHash);
        DocumentStore.VersionedRead<Optional<ScanOutcome>> read =
                addOverlay(keyspace.keyPrefix(), new long[] {rootHash}, overlay -> {
                    List<KnownInterval> knownIntervals = new ArrayList<>();
                    Optional<ScanOutcome> outcome = DamagedDataException.catchIn(view -> ScanExecutor.runSlice(
                                    view, keyspace.keyPrefix(), scans, limit, stepCount, knownIntervals))
                            .apply(overlay);
                    cacheFiller.accept(outcome.isEmpty() ? PackedRoot.EMPTY : RootEditor.packIntervals(knownIntervals));
                    return outcome;
                });
        return keepsCompression && !Scan.hasSelection(scans)
                ? (view, batchCount) ->
                        read.run(new CompressedView(view), batchCount).flatMap(this::wrapCompressedResults)
                : read;
    }

    /** It runs while the view is open, which keeps the store from deleting a dictionary of the results. */
    private Optional<ScanOutcome> wrapCompressedResults(ScanOutcome outcome) {
        DictionarySet dictionaries = store.getDictionarySet();
        return switch (outcome) {
            case ScanOutcome.Results(List<ScanResult> results) ->
                Optional.of(new ScanOutcome.Results(CompressedDocuments.mapDocuments(
                        results, documents -> CompressedDocuments.wrapIfCompressed(documents, dictionaries))));
            case ScanOutcome.TooLarge _ -> Optional.of(outcome);
            case ScanOutcome.Suspended _ -> Optional.empty();
        };
    }

    private <T> DocumentStore.VersionedRead<T> addOverlay(
            int keyPrefix, long[] rootHashes, Function<StoreView, T> task) {
        List<RootChanges> changes = new ArrayList<>(0);
        for (Batch batch : overlayBatches) {
            batch.collectChanges(rootHashes, changes);
        }
        return (view, batchCount) -> task.apply(OverlayView.create(view, batchCount, keyPrefix, changes));
    }

    private void submitIfOverlayIsLarge(long... rootHashes) {
        List<RootChanges> changes = new ArrayList<>(0);
        openBatch.collectChanges(rootHashes, changes);
        if (changes.stream().anyMatch(root -> root.count() > MAX_OVERLAY_CHANGES)) {
            submit();
        }
    }

    private void publishBatches() {
        List<Batch> batches = new ArrayList<>(unwrittenBatches);
        batches.add(openBatch);
        overlayBatches = List.copyOf(batches.reversed());
    }

    private void submitUnlessBusy() {
        int addedCount = openBatch.operations.size() - openBatch.operationCountAtLastDelay;
        if (addedCount >= BUSY_OPERATION_COUNT && ++openBatch.delayCount < MAX_DELAYS_PER_BATCH) {
            openBatch.operationCountAtLastDelay = openBatch.operations.size();
            submitTask.request();
        } else {
            submit();
        }
    }

    private void submit() {
        Batch batch = openBatch;
        batch.beforeSubmit.forEach(Runnable::run);
        batch.beforeSubmit.clear();
        if (batch.operations.isEmpty()) {
            return;
        }
        openBatch = new Batch(batch.number + 1);
        if (unwrittenBatches.isEmpty()) {
            lastProgressNanos = scheduler.getNanos();
        }
        unwrittenBatches.addLast(batch);
        publishBatches();
        store.write(batch.operations, () -> {
            unwrittenBatches.removeFirst();
            publishBatches();
            lastProgressNanos = scheduler.getNanos();
            unwrittenBytes -= batch.byteCount;
            batch.afterWrite.forEach(Runnable::run);
            batch.runCapacityWaiters();
        });
    }
}
