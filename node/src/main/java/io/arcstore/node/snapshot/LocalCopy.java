package io.arcstore.node.snapshot;

import io.arcstore.model.Arc;
import io.arcstore.model.Extent;
import io.arcstore.model.Placement;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.state.ArcState;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.DeduplicationTable;
import io.arcstore.node.state.Integrity;
import io.arcstore.node.store.BufferedStore;
import io.arcstore.protocol.RepairResponse.RetainedRange;
import io.arcstore.protocol.SnapshotCursor;
import io.arcstore.storage.api.DamagedDataException;
import io.arcstore.storage.api.StoreSnapshot;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The outdated copy of an arc on the receiver of a snapshot, from which one transfer reads its {@link DeltaBase}s. It is only read,
 * one chunk at a time and on worker threads, and stays in the store until the complete snapshot replaces it.
 *
 * <p>A copy that has merely missed entries is used: the state of the replica, or the range that its parent has retained after a
 * missed split. One that is damaged, frozen or discarded, or precedes an accepted loss of entries, is not. No result depends on that
 * choice, because {@link ChunkDelta} verifies each reused item.
 */
final class LocalCopy {
    /** More results are not compared, which bounds the heap of a transfer. Only keys from before change sets can exceed it. */
    private static final int MAX_RESULT_COUNT = 1 << 17;

    private final BufferedStore store;
    private final ReplicaRegistry replicas;
    private final ArcReplica replica;
    private final long seed;

    /** Open from the first chunk on, while there is something to compare. */
    private @Nullable StoreSnapshot snapshot;

    private @Nullable Extent extent;

    LocalCopy(BufferedStore store, ReplicaRegistry replicas, ArcReplica replica, long seed) {
        this.store = store;
        this.replicas = replicas;
        this.replica = replica;
        this.seed = seed;
    }

    /** Starts to compare documents and rows, if the copy is usable for a snapshot with {@code state}. */
    void openFor(ArcState state) {
        ArcStateMachine machine = replica.findMachine();
        if (isUsable() && (machine == null || hasSameLosses(machine.getState(), state))) {
            extent = state.arc().extent();
            snapshot = store.openSnapshot();
        }
    }

    /** Passes the base of the chunk from {@code start} to {@code callback}, perhaps before it returns. */
    void readBase(SnapshotCursor start, int maxBytes, Consumer<DeltaBase> callback) {
        if (start.after() == null && isUsable()) {
            // The extent is not known yet, so the first chunk ends before the documents.
            ChunkContent content =
                    new ChunkContent(encodeResults(), List.of(), List.of(), SnapshotCursor.AFTER_RESULTS);
            store.computeOffLoop(() -> DeltaBase.hashContent(content, seed), callback);
        } else if (snapshot == null) {
            callback.accept(DeltaBase.EMPTY);
        } else {
            Extent readExtent = Objects.requireNonNull(extent);
            snapshot.read(
                    DamagedDataException.catchIn(view -> DeltaBase.hashContent(
                            ChunkContent.readChunk(view, readExtent, start, null, maxBytes), seed)),
                    result -> {
                        DeltaBase base = result.orElse(DeltaBase.EMPTY);
                        if (base.message().end() == null) {
                            close();
                        }
                        callback.accept(base);
                    });
        }
    }

    void close() {
        if (snapshot != null) {
            snapshot.close();
            snapshot = null;
        }
    }

    private boolean isUsable() {
        if (replica.findMachine() != null) {
            return replica.getIntegrity() == Integrity.INTACT && !replica.isInSalvage();
        }
        Placement placement = replica.findPlacement();
        return placement != null && hasRangeFromBeforeSplit(placement.arc());
    }

    private static boolean hasSameLosses(ArcState local, ArcState source) {
        return local.overrideId() == source.overrideId() && getLossStamp(local) == getLossStamp(source);
    }

    private static long getLossStamp(ArcState state) {
        return state.lineage() == null ? 0 : state.lineage().lossStamp();
    }

    private boolean hasRangeFromBeforeSplit(Arc arc) {
        RetainedRange range = replicas.getRetainedRanges().findRange(arc.extent());
        return range != null && range.appliedIndex() < arc.firstIndex();
    }

    private byte[] encodeResults() {
        ArcStateMachine machine = replica.findMachine() != null ? replica.findMachine() : findParent();
        if (machine == null) {
            return ChunkContent.NO_RESULTS;
        }
        DeduplicationTable results = machine.getResults();
        return results.getRequestCount() + results.getKeyCount() > MAX_RESULT_COUNT
                ? ChunkContent.NO_RESULTS
                : results.encode();
    }

    /** A child arc has inherited the results of its parent. */
    private @Nullable ArcStateMachine findParent() {
        return replicas.getAll().stream()
                .map(ArcReplica::findMachine)
                .filter(Objects::nonNull)
                .filter(machine -> machine.getState().lastSplitChildren().stream()
                        .anyMatch(child -> child.id() == replica.getArcId()))
                .findFirst()
                .orElse(null);
    }
}
