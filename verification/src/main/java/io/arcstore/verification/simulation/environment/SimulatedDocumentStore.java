package io.arcstore.verification.simulation.environment;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;

import io.arcstore.model.CompressionDictionary;
import io.arcstore.model.Interval;
import io.arcstore.model.IntervalSet;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.Stripe;
import io.arcstore.model.Usage;
import io.arcstore.storage.api.DocumentImport;
import io.arcstore.storage.api.DocumentStore;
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
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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
    BiConsumer<DocumentTable, List<StoreOperation>> batchObserver = (_, _) -> {};
    private int visibleIndex;
    private int durableIndex;
    private int openSnapshotCount;

    SimulatedDocumentStore(StoreContent initialContent, SimulatedDisk disk) {
        this.disk = disk;
        this.initialContent = initialContent;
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
                excludeFromLatentDamage(put);
            }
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
        List<StoreOperation.PutDocument> puts = new ArrayList<>();
        return new DocumentImport() {
            @Override
            public void append(List<StoredDocument> documents, boolean isLast, Runnable onAppended) {
                for (StoredDocument document : documents) {
                    puts.add(new StoreOperation.PutDocument(arcId, keyPrefix, document));
                }
                disk.loop.post(disk.drawLatency(), onAppended);
            }

            @Override
            public boolean isOutOfSpace() {
                return disk.isFull();
            }

            @Override
            public void commit() {
                for (StoreOperation.PutDocument put : puts) {
                    Position position = put.document().position();
                    if (getDocuments().findDamagedInterval(keyPrefix, Interval.ofDocument(position)) == null
                            && getDocuments().findDocument(keyPrefix, position) != null) {
                        throw new IllegalStateException("the imported position " + position + " holds a document");
                    }
                }
                importIndexes.add(versions.lastKey() + 1);
                write(List.copyOf(puts), () -> {});
            }

            @Override
            public void abort() {
                puts.clear();
            }
        };
    }

    @Override
    public void flush(Runnable onDurable) {
        int index = versions.lastKey();
        disk.completeStoreSync(() -> {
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

    /** Returns whether any damage is latent or marked. */
    public boolean isDamaged() {
        return !latentDamage.isEmpty() || getDocuments().hasDamage();
    }

    /** Changes a document without the node, as a bug or bad memory would. No checksum of a file reveals that. */
    public void injectDivergence(StoreOperation.DocumentChange change) {
        addDurableVersion(getDocuments().apply(change));
    }

    /** Returns the documents after every batch passed to {@link #write}. */
    public DocumentTable getDocuments() {
        return versions.lastEntry().getValue().documents();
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

    /** A document that is written after the damage goes to another file. */
    private void excludeFromLatentDamage(StoreOperation.PutDocument put) {
        for (MarkDamaged mark : List.copyOf(latentDamage)) {
            if (mark.keyPrefix() == put.keyPrefix()
                    && mark.interval().contains(put.document().position())) {
                IntervalSet remainder = IntervalSet.copyOf(List.of(mark.interval()));
                remainder.remove(Interval.ofDocument(put.document().position()));
                latentDamage.remove(mark);
                remainder.toList().forEach(part -> latentDamage.add(new MarkDamaged(mark.keyPrefix(), part)));
            }
        }
    }

    private StoreView addLatentDamage(DocumentTable documents) {
        return latentDamage.isEmpty()
                ? documents
                : new UnreadableView(documents, latentDamage, () -> verifyFiles(Long.MAX_VALUE, _ -> {}));
    }

    /** Under each mark it leaves the documents from the start of the process, as the loss of a newer file would. */
    private int markLatentDamage() {
        int markCount = latentDamage.size();
        for (MarkDamaged mark : latentDamage) {
            DocumentTable documents =
                    getDocuments().apply(new StoreOperation.DeleteInterval(0, mark.keyPrefix(), mark.interval()));
            for (StoredDocument old : initialContent.documents.getDocuments(mark.keyPrefix(), mark.interval())) {
                documents = documents.apply(new StoreOperation.PutDocument(0, mark.keyPrefix(), old));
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
        disk.loop.post(disk.drawLatency() / 2, () -> {
            T result = task.get();
            disk.loop.post(disk.drawLatency() / 2, () -> callback.accept(result));
        });
    }

    private final class Snapshot implements StoreSnapshot {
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
            runRead(() -> task.apply(getView()), callback);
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
            List<MarkDamaged> allKeyPrefixes = IntStream.rangeClosed(0, Stripe.MAX_COUNT)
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
