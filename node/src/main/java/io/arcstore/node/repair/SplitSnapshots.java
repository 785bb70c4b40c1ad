package io.arcstore.node.repair;

import io.arcstore.node.core.NodeContext;
import io.arcstore.node.snapshot.SnapshotHeader;
import io.arcstore.node.state.ArcState;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.storage.api.StoreSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Retains the states just after the recent splits, so that a {@link StateTransfer} can end at a split and keep the child arcs. */
final class SplitSnapshots {
    private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(30);
    /** The newest state is retained whatever its size. */
    private static final long MAX_STATE_BYTES = 4 << 20;

    private final NodeContext context;
    /** Oldest first. */
    private final List<SplitSnapshot> snapshots = new ArrayList<>();

    private long stateBytes;

    @SuppressWarnings("ArrayRecordComponent")
    record SplitSnapshot(ArcState state, byte[] encodedState, StoreSnapshot documents, long expiryNanos) {}

    SplitSnapshots(NodeContext context) {
        this.context = context;
    }

    void captureSplit(ArcStateMachine machine) {
        byte[] encodedState = SnapshotHeader.encodeMachine(machine);
        while (!snapshots.isEmpty() && stateBytes + encodedState.length > MAX_STATE_BYTES) {
            releaseOldestSnapshot();
        }
        stateBytes += encodedState.length;
        snapshots.add(new SplitSnapshot(
                machine.getState(),
                encodedState,
                context.store().openSnapshot(),
                context.getNanos() + RETENTION_NANOS));
    }

    /** Returns the snapshot of the first split of the arc from {@code minIndex} on. */
    @Nullable
    SplitSnapshot findSnapshot(long arcId, long minIndex) {
        return snapshots.stream()
                .filter(snapshot ->
                        snapshot.state().arc().id() == arcId && snapshot.state().appliedIndex() >= minIndex)
                .findFirst()
                .orElse(null);
    }

    void releaseExpiredSnapshots() {
        while (!snapshots.isEmpty() && context.getNanos() - snapshots.getFirst().expiryNanos() >= 0) {
            releaseOldestSnapshot();
        }
    }

    void releaseAllSnapshots() {
        while (!snapshots.isEmpty()) {
            releaseOldestSnapshot();
        }
    }

    private void releaseOldestSnapshot() {
        SplitSnapshot oldest = snapshots.removeFirst();
        stateBytes -= oldest.encodedState().length;
        oldest.documents().close();
    }
}
