package io.arcstore.node.snapshot;

import io.arcstore.model.Arc;
import io.arcstore.model.Feature;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.Usage;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.port.MemoryBudget;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.snapshot.SnapshotInstaller.Installation;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.DeduplicationTable;
import io.arcstore.node.state.Integrity;
import io.arcstore.node.state.ResultAdmission;
import io.arcstore.protocol.DeferredTask;
import io.arcstore.protocol.PeerMessage.SnapshotChunk;
import io.arcstore.protocol.PeerMessage.SnapshotRequest;
import io.arcstore.protocol.SnapshotCursor;
import io.arcstore.raft.LogPosition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Pulls snapshots, a few at a time and at the rate of the {@link MigrationThrottle}. */
public final class SnapshotReceiver {
    private static final int MAX_CONCURRENT_TRANSFERS = 4;

    /** A low rate goes to few transfers, because the source keeps the log of an arc for as long as its transfer takes. */
    private static final long MIN_TRANSFER_BYTES_PER_SECOND = 16 << 20;

    /**
     * A chunk holds the bytes of this time, so that a lower rate also occupies the event loops for less. Since only one is
     * in flight, it covers at least two round trips.
     */
    private static final long MIN_CHUNK_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

    /** A chunk that is compared covers at least this much, so that its fixed fields are a small share of its content. */
    private static final int MIN_COMPARED_BYTES = 64 << 10;

    /** The local items of a chunk fill this share of its limit, which leaves room for those that only the source has. */
    private static final double BASE_SHARE = 0.75;

    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Repeats a lost request before its source closes the transfer as idle, even if other frames arrive without a gap. */
    private static final long MAX_TRANSIT_NANOS = TimeUnit.SECONDS.toNanos(25);

    private static final int MAX_RETRIES = 3;
    private static final long STORE_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private final NodeContext context;
    private final ReplicaRegistry replicas;
    private final ReadLatencyMonitor readLatency;

    private final MigrationThrottle throttle;
    private final SnapshotInstaller installer;
    private final SnapshotSpacePolicy spacePolicy;
    private final DeferredTask startTask;
    /** The source of each snapshot that waits for a free slot. */
    private final Map<Long, String> queuedSources = new LinkedHashMap<>();

    private final Map<Long, Transfer> transfers = new LinkedHashMap<>();

    /** The write results of the snapshots that are being received or installed. */
    private final Map<Long, DeduplicationTable> pendingResultsByArcId = new LinkedHashMap<>();

    /** @param receivedBytes the logical size of those documents and rows of {@code content} that were sent */
    private record DecodedChunk(ChunkContent content, long receivedBytes) {}

    private static final class Transfer {
        final long id;
        final ArcReplica replica;
        final String sourceId;

        @Nullable
        Installation installation;

        /** Null if the cluster has not enabled deltas. */
        final @Nullable LocalCopy localCopy;

        SnapshotCursor cursor = SnapshotCursor.START;

        /** That of the current request. */
        DeltaBase base = DeltaBase.EMPTY;

        boolean isAwaitingChunk;
        boolean isUrgent;
        long growthBytes;
        long requestNanos;
        /** For how long frames of the source have been arriving since the request. The chunk may be one, or behind one. */
        long transitNanos;

        long minRoundTripNanos;
        int retryCount;

        Transfer(long id, ArcReplica replica, String sourceId, @Nullable LocalCopy localCopy) {
            this.localCopy = localCopy;
            this.id = id;
            this.replica = replica;
            this.sourceId = sourceId;
        }

        SnapshotRequest createRequest(int maxBytes) {
            LogPosition target = replica.getRaft().getSnapshotTarget();
            return new SnapshotRequest(
                    replica.getArcId(),
                    id,
                    target.index(),
                    target.term(),
                    maxBytes,
                    cursor.after(),
                    cursor.rowKey(),
                    localCopy == null ? null : base.message());
        }
    }

    public SnapshotReceiver(NodeContext context, ReplicaRegistry replicas, ReadLatencyMonitor readLatency) {

        this.context = context;
        this.replicas = replicas;
        this.readLatency = readLatency;
        this.throttle = new MigrationThrottle(
                context::getNanos,
                () -> context.topology().get().getSettings().migrationBytesPerSecond(),
                () -> context.topology().get().getCluster().isDraining());
        this.installer = new SnapshotInstaller(context, replicas);
        this.spacePolicy = new SnapshotSpacePolicy(context, replicas);
        this.startTask = new DeferredTask(context.scheduler(), 0, this::startQueuedTransfers);
    }

    public void requestSnapshot(ArcReplica replica, String sourceId) {
        if (!transfers.containsKey(replica.getArcId()) && !installer.isInstalling(replica.getArcId())) {
            queuedSources.put(replica.getArcId(), sourceId);
            startTask.request();
        }
    }

    /** Returns whether this node waits for the chunks of a snapshot of the arc. */
    public boolean isReceiving(long arcId) {
        return queuedSources.containsKey(arcId) || transfers.containsKey(arcId);
    }

    public void onChunk(SnapshotChunk chunk) {
        Transfer transfer = transfers.get(chunk.arcId());
        if (transfer == null
                || transfer.id != chunk.transferId()
                || !transfer.isAwaitingChunk
                || !Objects.equals(transfer.cursor.after(), chunk.after())
                || !Arrays.equals(
                        transfer.cursor.rowKey(),
                        chunk.rows() == null ? null : chunk.rows().requestedKey())) {
            return;
        }
        transfer.isAwaitingChunk = false;
        transfer.retryCount = 0;
        long roundTripNanos = context.getNanos() - transfer.requestNanos;
        transfer.minRoundTripNanos =
                chunk.after() == null ? roundTripNanos : Math.min(transfer.minRoundTripNanos, roundTripNanos);
        byte[] delta = chunk.delta();
        if (delta == null) {
            ChunkContent content = ChunkContent.ofPlainChunk(chunk);
            long byteCount = content.sumLogicalBytes();
            context.counters().add(Counter.MIGRATED_WIRE_BYTES_IN, chunk.header().length + byteCount);
            acceptChunk(transfer, chunk, new DecodedChunk(content, byteCount));
            return;
        }
        context.counters().add(Counter.MIGRATED_WIRE_BYTES_IN, (long) chunk.header().length + delta.length);
        DeltaBase base = transfer.base;
        context.store().computeOffLoop(() -> decodeDelta(delta, base), decoded -> {
            // After a collision of fingerprints, the same range is requested whole.
            transfer.base = DeltaBase.createEmpty(base.message().end());
            decoded.ifPresentOrElse(valid -> acceptChunk(transfer, chunk, valid), () -> sendRequest(transfer));
        });
    }

    private static Optional<DecodedChunk> decodeDelta(byte[] compressed, DeltaBase base) {
        ChunkDelta delta = ChunkDelta.decompress(compressed);
        return Optional.ofNullable(delta.applyTo(base)).map(content -> new DecodedChunk(content, delta.sumNewBytes()));
    }

    private void acceptChunk(Transfer transfer, SnapshotChunk chunk, DecodedChunk decoded) {
        if (transfer.installation == null && !transfer.replica.isClosed()) {
            if (!admitGrowth(transfer, chunk)) {
                declineTransfer(transfer);
                return;
            }
            ArcStateMachine machine = decodeMachine(chunk, decoded.content().results());
            if (transfer.localCopy != null) {
                transfer.localCopy.openFor(machine.getState());
            }
            transfer.installation = installer.beginInstallation(transfer.replica, machine);
        }
        Installation installation = transfer.installation;
        // A source that has restarted, or has seen the first request twice, may be reading another snapshot.
        if (installation == null
                || transfer.replica.isClosed()
                || installation.machine().getAppliedIndex() != chunk.snapshotIndex()) {
            abortTransfer(transfer);
            return;
        }
        storeChunk(transfer, installation, chunk, decoded);
    }

    /** Postpones the timeouts of the requests to {@code sourceId}, because a repeated chunk would delay all later ones. */
    public void onFrameProgress(String sourceId, long transitNanos) {
        for (Transfer transfer : transfers.values()) {
            if (transfer.sourceId.equals(sourceId)) {
                transfer.transitNanos = Math.min(transfer.transitNanos + transitNanos, MAX_TRANSIT_NANOS);
            }
        }
    }

    /** Repeats lost requests, and gives up on sources that do not answer. The leader then prompts a new transfer. */
    public void runTimeouts() {
        pendingResultsByArcId
                .keySet()
                .removeIf(arcId -> !transfers.containsKey(arcId) && !installer.isInstalling(arcId));
        for (Transfer transfer : List.copyOf(transfers.values())) {
            if (transfer.isAwaitingChunk
                    && context.getNanos() - transfer.requestNanos > RETRY_NANOS + transfer.transitNanos) {
                if (++transfer.retryCount > MAX_RETRIES
                        || !context.peers().getState(transfer.sourceId).isReachable()) {
                    abortTransfer(transfer);
                } else {
                    sendRequest(transfer);
                }
            }
        }
    }

    /** The leader of the arc has admitted its results within its own budget, which says nothing about this node. */
    private ArcStateMachine decodeMachine(SnapshotChunk firstChunk, byte[] results) {
        ArcStateMachine machine = SnapshotHeader.decodeMachine(context, firstChunk.header());
        machine.getResults().load(results, false);
        List<DeduplicationTable> tables =
                new ArrayList<>(replicas.getResultMemory().tables());
        tables.addAll(pendingResultsByArcId.values());
        MemoryBudget memory = context.options().memory();
        new ResultAdmission(tables)
                .admitTable(
                        machine.getResults(),
                        machine.getState(),
                        memory.getWriteResultBytes() + memory.getIdempotencyKeyBytes(),
                        context.log()::mapTemporaryFile);
        pendingResultsByArcId.put(firstChunk.arcId(), machine.getResults());
        return machine;
    }

    private boolean admitGrowth(Transfer transfer, SnapshotChunk firstChunk) {
        transfer.growthBytes = spacePolicy.computeGrowthBytes(firstChunk.arcId(), firstChunk.arcBytes());
        return transfer.growthBytes == 0
                || spacePolicy.canGrow(
                        transfer.replica,
                        transfers.values().stream()
                                .mapToLong(open -> open.growthBytes)
                                .sum());
    }

    private void startQueuedTransfers() {
        int maxCount =
                Math.clamp(throttle.getBytesPerSecond() / MIN_TRANSFER_BYTES_PER_SECOND, 1, MAX_CONCURRENT_TRANSFERS);
        for (long arcId : List.copyOf(queuedSources.keySet())) {
            if (transfers.size() < maxCount || arcId == Arc.CONTROLLER_ID) {
                String sourceId = Objects.requireNonNull(queuedSources.remove(arcId));
                ArcReplica replica = replicas.find(arcId);
                if (replica != null
                        && spacePolicy.canRequest(replica, !transfers.isEmpty() || installer.isInstallingAny())) {
                    long id = context.random().nextLong();
                    LocalCopy localCopy = context.topology().isEnabled(Feature.SNAPSHOT_DELTAS)
                            ? new LocalCopy(context.store(), replicas, replica, id)
                            : null;
                    Transfer transfer = new Transfer(id, replica, sourceId, localCopy);
                    transfers.put(arcId, transfer);
                    requestWhenAllowed(transfer);
                }
            }
        }
        if (transfers.isEmpty()) {
            installer.installCompleted();
        }
    }

    private void requestWhenAllowed(Transfer transfer) {
        long delayNanos = throttle.getDelayNanos();
        if (transfer.replica.isClosed()) {
            abortTransfer(transfer);
        } else if (transfer.growthBytes > 0 && context.log().getDiskSpace().isCritical()) {
            declineTransfer(transfer);
        } else if (delayNanos > 0 && transfer.replica.getArcId() != Arc.CONTROLLER_ID) {
            context.scheduler().schedule(Math.min(delayNanos, RETRY_NANOS), () -> requestWhenAllowed(transfer));
        } else if (context.store().isOverCapacity(0.5)) {
            // Snapshots yield to the application of the logs, which stops only at the full limit.
            context.scheduler().schedule(STORE_POLL_NANOS, () -> requestWhenAllowed(transfer));
        } else if (transfer.localCopy == null) {
            sendRequest(transfer);
        } else {
            int baseBytes = (int) Math.ceil(BASE_SHARE * computeChunkBytes(transfer, MIN_COMPARED_BYTES));
            transfer.localCopy.readBase(transfer.cursor, baseBytes, base -> {
                transfer.base = base;
                sendRequest(transfer);
            });
        }
    }

    private void sendRequest(Transfer transfer) {
        transfer.isAwaitingChunk = true;
        transfer.requestNanos = context.getNanos();
        transfer.transitNanos = 0;
        int maxBytes = computeChunkBytes(transfer, transfer.base.items().isEmpty() ? 1 : MIN_COMPARED_BYTES);
        context.outbox().send(transfer.sourceId, transfer.createRequest(maxBytes));
    }

    private int computeChunkBytes(Transfer transfer, int minBytes) {
        double chunkSeconds = Math.max(MIN_CHUNK_NANOS, 2 * transfer.minRoundTripNanos) / 1e9;
        long byteCount = Math.max(minBytes, (long) (throttle.getBytesPerSecond() * chunkSeconds));
        return (int) Math.min(byteCount, context.options().snapshotChunkBytes());
    }

    private void storeChunk(Transfer transfer, Installation installation, SnapshotChunk chunk, DecodedChunk decoded) {
        ChunkContent content = decoded.content();
        List<StoredDocument> documents = content.documents();
        long byteCount = content.sumLogicalBytes();
        transfer.replica.addReceivedUsage(new Usage(documents.size(), content.sumDocumentBytes()));
        context.counters().add(Counter.MIGRATED_BYTES_IN, decoded.receivedBytes());
        context.counters().add(Counter.MIGRATED_BYTES_REUSED, byteCount - decoded.receivedBytes());
        if (transfer.replica.getIntegrity() != Integrity.INTACT) {
            context.counters().add(Counter.REPAIRED_DOCUMENTS, documents.size());
        }
        transfer.isUrgent = chunk.isUrgent();
        throttle.recordChunk(
                byteCount,
                (readLatency.areReadsSlow() || chunk.areReadsSlow())
                        && transfers.values().stream().noneMatch(open -> open.isUrgent));
        installation.appendChunk(content, () -> {
            if (installation.documents().isOutOfSpace()) {
                declineTransfer(transfer);
            } else if (content.next() != null) {
                transfer.cursor = content.next();
                requestWhenAllowed(transfer);
            } else {
                removeTransfer(transfer);
                installer.addCompleted(installation);
            }
            startTask.request();
        });
    }

    /** Ends a transfer for lack of space, at its source too. */
    private void declineTransfer(Transfer transfer) {
        spacePolicy.recordDecline(transfer.replica.getArcId());
        context.outbox().send(transfer.sourceId, transfer.createRequest(0));
        abortTransfer(transfer);
    }

    private void abortTransfer(Transfer transfer) {
        if (transfer.installation != null) {
            installer.abortInstallation(transfer.installation);
        }
        removeTransfer(transfer);
        startTask.request();
    }

    private void removeTransfer(Transfer transfer) {
        transfers.remove(transfer.replica.getArcId());
        if (transfer.localCopy != null) {
            transfer.localCopy.close();
        }
    }
}
