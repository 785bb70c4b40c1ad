package io.arcstore.node.snapshot;

import io.arcstore.model.Arc;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.Usage;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.DeferredTask;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.port.StoreOperation;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaSet;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.store.MetadataKind;
import io.arcstore.protocol.PeerMessage.SnapshotChunk;
import io.arcstore.protocol.wire.Codec;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Pulls snapshots, a few at a time and within the migration rate of the cluster.
 *
 * <p>The first chunk deletes the old state and stores a marker. The last stores the new state and deletes the marker, in
 * one batch. So a crash leaves the old state, the new state, or a marker whose documents are deleted at startup. The
 * replica accepts entries only once the new state is durable.
 */
public final class SnapshotReceiver {
    private static final int MAX_CONCURRENT_TRANSFERS = 4;
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MAX_RETRIES = 3;
    /** How much unused rate is saved up, so that the delays of timers do not lower the rate. */
    private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final NodeContext context;
    private final ReplicaSet replicas;
    private final DeferredTask startTask;
    /** The source of each snapshot that waits for a free slot. */
    private final Map<Long, String> queuedSources = new LinkedHashMap<>();

    private final Map<Long, Transfer> transfers = new LinkedHashMap<>();
    private long nextRequestNanos;

    private static final class Transfer {
        final long id;
        final ArcReplica replica;
        final String sourceId;

        @Nullable
        SnapshotHeader header;

        @Nullable
        Position after;

        boolean isAwaitingChunk;
        boolean isFlushing;
        long requestNanos;
        int retryCount;
        long receivedCount;

        Transfer(long id, ArcReplica replica, String sourceId) {
            this.id = id;
            this.replica = replica;
            this.sourceId = sourceId;
        }
    }

    public SnapshotReceiver(NodeContext context, ReplicaSet replicas) {
        this.context = context;
        this.replicas = replicas;
        this.startTask = new DeferredTask(context.scheduler(), 0, this::startQueuedTransfers);
        this.nextRequestNanos = context.getNanos();
    }

    public void requestSnapshot(ArcReplica replica, String sourceId) {
        if (!transfers.containsKey(replica.getArcId())) {
            queuedSources.put(replica.getArcId(), sourceId);
            startTask.request();
        }
    }

    /** Returns how many documents of an arc are known to be still missing. */
    public long getRemainingCount(long arcId) {
        Transfer transfer = transfers.get(arcId);
        return transfer == null || transfer.header == null
                ? 0
                : Math.max(0, transfer.header.usage().documentCount() - transfer.receivedCount);
    }

    public void onChunk(SnapshotChunk chunk) {
        Transfer transfer = transfers.get(chunk.arcId());
        if (transfer == null
                || transfer.id != chunk.transferId()
                || !transfer.isAwaitingChunk
                || !Objects.equals(transfer.after, chunk.after())) {
            return;
        }
        if (transfer.header == null && !transfer.replica.isClosed()) {
            beginInstallation(transfer, Codec.of(SnapshotHeader.class).decode(chunk.header()));
        }
        SnapshotHeader header = transfer.header;
        // A source that has restarted, or has seen the first request twice, may be reading another snapshot.
        if (header == null || transfer.replica.isClosed() || header.state().appliedIndex() != chunk.snapshotIndex()) {
            abort(transfer);
            return;
        }
        transfer.isAwaitingChunk = false;
        transfer.retryCount = 0;
        storeDocuments(transfer, header.state().arc(), chunk.content().documents());
        if (chunk.content().hasMore()) {
            transfer.after = chunk.content().documents().getLast().position();
            requestWhenAllowed(transfer);
        } else {
            completeInstallation(transfer, header);
        }
    }

    /** Repeats lost requests, and gives up on sources that do not answer. The leader then prompts a new transfer. */
    public void runTimeouts() {
        for (Transfer transfer : List.copyOf(transfers.values())) {
            if (transfer.isAwaitingChunk && context.getNanos() - transfer.requestNanos > RETRY_NANOS) {
                if (++transfer.retryCount > MAX_RETRIES
                        || !context.peers().getState(transfer.sourceId).isReachable()) {
                    abort(transfer);
                } else {
                    sendRequest(transfer);
                }
            }
        }
    }

    private void startQueuedTransfers() {
        long activeCount = transfers.values().stream()
                .filter(transfer -> !transfer.isFlushing)
                .count();
        for (long arcId : List.copyOf(queuedSources.keySet())) {
            if (activeCount < MAX_CONCURRENT_TRANSFERS || arcId == Arc.CONTROLLER_ID) {
                String sourceId = Objects.requireNonNull(queuedSources.remove(arcId));
                ArcReplica replica = replicas.find(arcId);
                if (replica != null) {
                    Transfer transfer = new Transfer(context.random().nextLong(), replica, sourceId);
                    transfers.put(arcId, transfer);
                    activeCount++;
                    requestWhenAllowed(transfer);
                }
            }
        }
    }

    private void requestWhenAllowed(Transfer transfer) {
        long delayNanos = nextRequestNanos - context.getNanos();
        if (transfer.replica.isClosed()) {
            abort(transfer);
        } else if (delayNanos > 0 && transfer.replica.getArcId() != Arc.CONTROLLER_ID) {
            context.scheduler().schedule(Math.min(delayNanos, RETRY_NANOS), () -> requestWhenAllowed(transfer));
        } else if (context.store().isBackedUp(0.5)
                || context.peers().getOwnHealth().isDiskFull()) {
            // Snapshots yield to the application of the logs, which stops only at the full limit.
            context.scheduler().schedule(BURST_NANOS / 4, () -> requestWhenAllowed(transfer));
        } else {
            sendRequest(transfer);
        }
    }

    private void sendRequest(Transfer transfer) {
        transfer.isAwaitingChunk = true;
        transfer.requestNanos = context.getNanos();
        context.outbox().send(transfer.sourceId, transfer.replica.createSnapshotRequest(transfer.id, transfer.after));
    }

    private void beginInstallation(Transfer transfer, SnapshotHeader header) {
        Arc arc = header.state().arc();
        if (transfer.replica.needsSnapshot(header.state()) && !replicas.isOccupiedByOther(arc)) {
            transfer.header = header;
            transfer.replica.beginSnapshot(header.state());
            context.store()
                    .putMetadata(
                            MetadataKind.PARTIAL_SNAPSHOT.createKey(arc.id(), 0),
                            Codec.of(Arc.class).encode(arc));
            context.store()
                    .add(
                            new StoreOperation.TrackUsage(
                                    arc.id(),
                                    arc.extent().getLane(),
                                    arc.extent().interval(),
                                    Usage.ZERO),
                            0);
        }
    }

    private void storeDocuments(Transfer transfer, Arc arc, List<StoredDocument> documents) {
        long byteCount = 0;
        for (StoredDocument document : documents) {
            context.store()
                    .add(
                            new StoreOperation.PutDocument(
                                    arc.id(), arc.extent().getLane(), document),
                            document.getByteCount());
            byteCount += document.getByteCount();
        }
        context.store().submitIfFull();
        transfer.receivedCount += documents.size();
        context.counters().add(Counter.MIGRATED_BYTES_IN, byteCount);
        long bytesPerSecond = context.topology().get().getSettings().migrationBytesPerSecond();
        long earliestNanos = context.getNanos() - BURST_NANOS;
        nextRequestNanos = (nextRequestNanos - earliestNanos < 0 ? earliestNanos : nextRequestNanos)
                + TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond;
    }

    private void completeInstallation(Transfer transfer, SnapshotHeader header) {
        Arc arc = header.state().arc();
        ArcStateMachine machine =
                new ArcStateMachine(context, header.state(), context.store().createKeyspace(arc));
        machine.getResults().load(header.recordedResults(), false);
        transfer.replica.storeSnapshotState(machine);
        transfer.isFlushing = true;
        startTask.request();
        context.store().flush(() -> {
            transfers.remove(arc.id());
            if (!transfer.replica.isClosed()) {
                context.counters().increment(Counter.SNAPSHOTS_INSTALLED);
                transfer.replica.completeSnapshot(machine);
            }
        });
    }

    private void abort(Transfer transfer) {
        if (transfer.header != null) {
            context.counters().increment(Counter.SNAPSHOTS_ABORTED);
            transfer.replica.abortSnapshot();
        }
        transfers.remove(transfer.replica.getArcId());
        startTask.request();
    }
}
