package io.arcstore.verification.simulation.environment;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;

import io.arcstore.model.CompressionDictionary;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.Usage;
import io.arcstore.model.row.Row;
import io.arcstore.model.row.RowKey;
import io.arcstore.storage.api.DocumentImport;
import io.arcstore.storage.api.DocumentStore;
import io.arcstore.storage.api.RowMarks;
import io.arcstore.storage.api.StoreOperation;
import io.arcstore.storage.api.StoreOperation.MarkDamaged;
import io.arcstore.storage.api.StoreOperation.TrackUsage;
import io.arcstore.storage.api.StoreSnapshot;
import io.arcstore.storage.api.StoreView;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An in-memory document store. A read runs later, on any version from the last one reported as written when it was
 * requested to the newest. A crash keeps any prefix of the batches that includes the flushed ones, and any later import.
 * Injected damage is latent until a read or a verification meets it. It is marked some time later, which also fails the open snapshots.
 */
public final class SimulatedDocumentStore implements DocumentStore {
    private static final long MAX_MEASUREMENT_NANOS = 200 * MILLISECOND;

    private static final long MAX_SALVAGE_NANOS = 300 * MILLISECOND;

    private record Version(List<StoreOperation> batch, DocumentTable documents) {}

    /** {@code error} is what the estimate adds to the true usage, until the measurement ends. */
    private record TrackedArc(TrackUsage operation, Usage error, boolean isExact) {}

    private final SimulatedDisk disk;
    private final StoreContent initialContent;

    /** The content after the versions that have been removed. */
    private final StoreContent compactedContent;

    /** By index, from the oldest that a crash or a pending read can select. */
    private final NavigableMap<Integer, Version> versions = new TreeMap<>();

    /** The oldest version that each pending read may see, in ascending order. */
    private final List<Integer> pendingReadIndexes = new ArrayList<>();

    private final Map<Long, TrackedArc> trackedArcs = new TreeMap<>();
    private final List<Integer> importIndexes = new ArrayList<>();
    private final List<Integer> salvageIndexes = new ArrayList<>();
    private final List<MarkDamaged> latentDamage;

    /** The purges that no flush has completed, by version. This store deletes their rows at once, but a real one may delete later ones too. */
    private final NavigableMap<Integer, List<StoreOperation.PurgeRows>> runningPurges = new TreeMap<>();

    BiConsumer<DocumentTable, List<StoreOperation>> batchObserver = (_, _) -> {};
    private @Nullable List<Runnable> heldCallbacks;
    private int visibleIndex;
    private int durableIndex;
    private int openSnapshotCount;
    private long addedReadNanos;

    SimulatedDocumentStore(StoreContent storedContent, SimulatedDisk disk) {
        this.disk = disk;
        this.initialContent = storedContent.commitPreparedImports();
        disk.coverage.add("imports_committed_at_a_start", storedContent.preparedImports.size());
        this.latentDamage = new ArrayList<>(initialContent.latentDamage);
        this.compactedContent = initialContent.copy();
        versions.put(0, new Version(List.of(), initialContent.documents));
        initialContent.trackedArcs.forEach(
                (arcId, track) -> trackedArcs.put(arcId, new TrackedArc(track, Usage.ZERO, true)));
    }

    @Override
    public void loadMetadata(BiConsumer<byte[], byte[]> consumer) {
        initialContent.metadata.forEach(consumer);
    }

    @Override
    public void write(List<StoreOperation> batch, Runnable onWritten) {
        DocumentTable documents = getDocuments();
        batchObserver.accept(documents, batch);
        long documentBytes = 0;
        for (StoreOperation operation : batch) {
            documents = documents.apply(operation);
            if (operation instanceof TrackUsage track) {
                startMeasurement(track, documents);
            } else if (operation instanceof StoreOperation.UntrackUsage untrack) {
                trackedArcs.remove(untrack.arcId());
            } else if (operation instanceof StoreOperation.PutDocument put) {
                documentBytes += put.document().json().length;
            } else if (operation
                    instanceof
                    StoreOperation.PrepareImport(
                            SimulatedImport prepared,
                            List<StoreOperation.MetadataChange> completion)) {
                prepared.setCompletion(completion);
            }
            checkRunningPurges(operation);
            StoreContent.excludeFromDamage(latentDamage, operation);
        }
        int index = versions.lastKey() + 1;
        versions.put(index, new Version(List.copyOf(batch), documents));
        disk.completeStoreWrite(documentBytes, () -> {
            visibleIndex = Math.max(visibleIndex, index);
            onWritten.run();
        });
    }

    @Override
    public DocumentImport startImport(long arcId, int keyPrefix) {
        return new SimulatedImport(arcId, keyPrefix, disk, this::commitImport);
    }

    @Override
    public void flush(Runnable onDurable) {
        int index = versions.lastKey();
        disk.completeStoreSync(() -> {
            runningPurges.headMap(index, true).clear();
            durableIndex = Math.max(durableIndex, index);
            removeOldVersions();
            onDurable.run();
        });
    }

    @Override
    public <T> void readVersioned(VersionedRead<T> task, Consumer<T> callback) {
        disk.coverage.increment("store_reads");
        int oldestIndex = visibleIndex;
        pendingReadIndexes.add(oldestIndex);
        runRead(
                () -> {
                    pendingReadIndexes.remove(Integer.valueOf(oldestIndex));
                    int index = disk.random.drawBoundaryBiased(oldestIndex, versions.lastKey());
                    long internalCount = Stream.concat(importIndexes.stream(), salvageIndexes.stream())
                            .filter(internalIndex -> internalIndex <= index)
                            .count();
                    return task.run(addLatentDamage(getVersion(index).documents()), index - internalCount);
                },
                callback);
    }

    /** An event of the loop stands for the reader thread. */
    @Override
    public <T> void readDetached(VersionedRead<T> task, Consumer<T> callback) {
        readVersioned(task, callback);
    }

    @Override
    public StoreSnapshot openSnapshot() {
        return new Snapshot(getDocuments());
    }

    @Override
    public Usage getUsage(long arcId) {
        TrackedArc tracked = trackedArcs.get(arcId);
        return tracked == null
                ? Usage.ZERO
                : getDocuments()
                        .measureUsage(
                                tracked.operation().keyPrefix(),
                                tracked.operation().interval())
                        .add(tracked.error());
    }

    @Override
    public boolean isUsageExact(long arcId) {
        TrackedArc tracked = trackedArcs.get(arcId);
        return tracked == null || tracked.isExact();
    }

    /** This store compresses nothing. */
    @Override
    public List<CompressionDictionary> listDictionaries() {
        return List.of();
    }

    @Override
    public void trainDictionary(Consumer<Optional<CompressionDictionary>> callback) {
        disk.loop.post(disk.drawLatency(), () -> callback.accept(Optional.empty()));
    }

    @Override
    public boolean hasDamage() {
        return getVersion(visibleIndex).documents().hasDamage();
    }

    @Override
    public void verifyFiles(long bytesPerSecond, IntConsumer callback) {
        disk.loop.post(disk.random.nextLong(MAX_SALVAGE_NANOS), () -> callback.accept(markLatentDamage()));
    }

    /** Makes {@code interval} unreadable, without any sign of it. */
    public void injectDamage(int keyPrefix, Interval interval) {
        latentDamage.add(new MarkDamaged(keyPrefix, interval));
    }

    /** Makes the rows of the owners in {@code interval} unreadable, without any sign of it. */
    public void injectRowDamage(Interval interval) {
        RowMarks.listKeyPrefixes().forEach(keyPrefix -> injectDamage(keyPrefix, interval));
    }

    /** Returns whether any damage is latent or marked. */
    public boolean isDamaged() {
        return !latentDamage.isEmpty() || getDocuments().hasDamage();
    }

    /** Changes a document or a row without the node, as a bug or bad memory would. No checksum of a file reveals that. */
    public void injectDivergence(StoreOperation change) {
        addDurableVersion(getDocuments().apply(change));
    }

    /** Returns the documents after every batch passed to {@link #write}. */
    public DocumentTable getDocuments() {
        return versions.lastEntry().getValue().documents();
    }

    /** Delays every read, but no write and not the log. */
    public void setAddedReadLatency(long nanos) {
        addedReadNanos = nanos;
    }

    /** Delays the callbacks of the reads of snapshots until {@link #releaseSnapshotReads}. */
    public void holdSnapshotReads() {
        heldCallbacks = new ArrayList<>();
    }

    /** Returns the number of callbacks that were held. */
    public int releaseSnapshotReads() {
        List<Runnable> callbacks = Objects.requireNonNull(heldCallbacks);
        heldCallbacks = null;
        callbacks.forEach(callback -> disk.loop.post(0, callback));
        return callbacks.size();
    }

    public int getOpenSnapshotCount() {
        return openSnapshotCount;
    }

    /** A crash can undo an unflushed repair. */
    boolean mayBeDamaged(int keyPrefix, Interval interval) {
        return versions.tailMap(durableIndex).values().stream()
                .anyMatch(version -> StoreContent.isDamaged(version.documents(), latentDamage, keyPrefix, interval));
    }

    StoreContent drawSurvivingContent() {
        int lastIndex = disk.drawSurvivingCount(durableIndex, versions.lastKey());
        disk.coverage.add("unflushed_store_batches_dropped", versions.lastKey() - lastIndex);
        StoreContent content = compactedContent.copy();
        content.latentDamage.addAll(latentDamage);
        versions.headMap(lastIndex, true)
                .values()
                .forEach(version -> content.apply(version.batch(), version.documents()));
        for (int index : importIndexes) {
            if (index > lastIndex && disk.random.nextBoolean()) {
                disk.coverage.increment("imports_ahead_of_dropped_batches");
                getVersion(index).batch().forEach(put -> content.documents = content.documents.apply(put));
            }
        }
        return content;
    }

    private void checkRunningPurges(StoreOperation operation) {
        if (operation instanceof StoreOperation.PurgeRows purge) {
            runningPurges
                    .computeIfAbsent(versions.lastKey() + 1, _ -> new ArrayList<>())
                    .add(purge);
        } else if (operation instanceof StoreOperation.PutRow(Row row)
                && runningPurges.values().stream()
                        .flatMap(List::stream)
                        .anyMatch(purge -> purge.deletesRow(row.key()))) {
            throw new IllegalStateException(
                    "the row " + row.key() + " is written before a flush has completed its purge");
        }
    }

    private void commitImport(List<StoreOperation> batch) {
        for (StoreOperation operation : batch) {
            if (operation instanceof StoreOperation.PutDocument put) {
                Position position = put.document().position();
                if (getDocuments().findDamagedInterval(put.keyPrefix(), Interval.ofDocument(position)) == null
                        && getDocuments().findDocument(put.keyPrefix(), position) != null) {
                    throw new IllegalStateException("the imported position " + position + " holds a document");
                }
            }
        }
        importIndexes.add(versions.lastKey() + 1);
        write(batch, () -> {});
    }

    private StoreView addLatentDamage(DocumentTable documents) {
        return latentDamage.isEmpty()
                ? documents
                : new UnreadableView(documents, latentDamage, () -> verifyFiles(Long.MAX_VALUE, _ -> {}));
    }

    /** Under each mark it leaves the documents or rows from the start of the process, as the loss of a newer file would. */
    private int markLatentDamage() {
        int markCount = latentDamage.size();
        for (MarkDamaged mark : latentDamage) {
            DocumentTable documents =
                    getDocuments().apply(new StoreOperation.DeleteInterval(0, mark.keyPrefix(), mark.interval()));
            for (StoredDocument old : initialContent.documents.getDocuments(mark.keyPrefix(), mark.interval())) {
                documents = documents.apply(new StoreOperation.PutDocument(0, mark.keyPrefix(), old));
            }
            if (mark.keyPrefix() == RowMarks.listKeyPrefixes().getFirst()) {
                Predicate<RowKey> isLost = key -> mark.interval().contains(key.owner());
                RowTable rows = documents.getRowSource().deleteRows(isLost);
                for (Row old : initialContent.documents.getRowSource().listRows(isLost)) {
                    rows = rows.putRow(old);
                }
                documents = documents.withRows(rows);
            }
            addDurableVersion(documents.apply(mark));
        }
        latentDamage.clear();
        return markCount;
    }

    private void addDurableVersion(DocumentTable documents) {
        visibleIndex = versions.lastKey() + 1;
        durableIndex = visibleIndex;
        salvageIndexes.add(visibleIndex);
        versions.put(visibleIndex, new Version(List.of(), documents));
    }

    private Version getVersion(int index) {
        return Objects.requireNonNull(versions.get(index));
    }

    /** A run with large documents would otherwise keep gigabytes of overwritten values. */
    private void removeOldVersions() {
        int oldestReadIndex = pendingReadIndexes.isEmpty() ? visibleIndex : pendingReadIndexes.getFirst();
        Map<Integer, Version> oldVersions = versions.headMap(Math.min(durableIndex, oldestReadIndex));
        oldVersions.values().forEach(version -> compactedContent.apply(version.batch(), version.documents()));
        oldVersions.clear();
    }

    private void startMeasurement(TrackUsage track, DocumentTable documents) {
        Usage actual = documents.measureUsage(track.keyPrefix(), track.interval());
        Usage error = track.estimate().add(new Usage(-actual.documentCount(), -actual.byteCount()));
        TrackedArc estimated = new TrackedArc(track, error, false);
        trackedArcs.put(track.arcId(), estimated);
        disk.loop.post(
                disk.random.nextLong(MAX_MEASUREMENT_NANOS),
                () -> trackedArcs.replace(track.arcId(), estimated, new TrackedArc(track, Usage.ZERO, true)));
    }

    private <T> void runRead(Supplier<T> task, Consumer<T> callback) {
        disk.loop.post(addedReadNanos + disk.drawLatency() / 2, () -> {
            T result = task.get();
            disk.loop.post(disk.drawLatency() / 2, () -> callback.accept(result));
        });
    }

    private final class Snapshot implements StoreSnapshot {
        @Override
        public int getConcurrency() {
            return 2;
        }

        private final DocumentTable documents;
        private final int salvageCount = salvageIndexes.size();
        private boolean isClosed;

        Snapshot(DocumentTable documents) {
            this.documents = documents;
            openSnapshotCount++;
        }

        @Override
        public <T> void read(Function<StoreView, T> task, Consumer<T> callback) {
            checkOpen();
            runRead(() -> task.apply(getView()), result -> {
                if (heldCallbacks == null) {
                    callback.accept(result);
                } else {
                    heldCallbacks.add(() -> callback.accept(result));
                }
            });
        }

        @Override
        public void close() {
            checkOpen();
            isClosed = true;
            openSnapshotCount--;
        }

        private StoreView getView() {
            if (salvageCount == salvageIndexes.size()) {
                return addLatentDamage(documents);
            }
            Interval everything = new Interval(Position.MIN, Position.MAX.getSubtreeEnd());
            List<MarkDamaged> allKeyPrefixes = IntStream.rangeClosed(
                            0, RowMarks.listKeyPrefixes().getLast())
                    .mapToObj(keyPrefix -> new MarkDamaged(keyPrefix, everything))
                    .toList();
            return new UnreadableView(documents, allKeyPrefixes, () -> {});
        }

        private void checkOpen() {
            if (isClosed) {
                throw new IllegalStateException("the snapshot is already closed");
            }
        }
    }
}
