package io.arcstore.node.snapshot;

import io.arcstore.model.Extent;
import io.arcstore.model.Position;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.state.ArcState;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Integrity;
import io.arcstore.protocol.PeerMessage.SnapshotChunk;
import io.arcstore.protocol.PeerMessage.SnapshotRequest;
import io.arcstore.raft.RaftLog;
import io.arcstore.storage.api.DamagedDataException;
import io.arcstore.storage.api.StoreSnapshot;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Answers the requests for chunks. It keeps a store snapshot open for each transfer until that ends or is idle. */
public final class SnapshotSender {
    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final int MAX_OPEN_TRANSFERS = 64;
    /** The partitions of a hot root leave one node together, so each may use only a part of the retained log. */
    private static final double MAX_RETAINED_LOG_SHARE = 1.0 / 8;

    private final NodeContext context;
    private final ReplicaRegistry replicas;
    private final ReadLatencyMonitor readLatency;

    /** The latest transfer of each arc to each peer. A finished one stays a while, for {@link #getLowestSnapshotIndex}. */
    private final Map<Destination, Transfer> transfers = new LinkedHashMap<>();

    private record Destination(long arcId, String peerId) {}

    private static final class Transfer {
        final long id;
        final ArcState state;

        @Nullable
        StoreSnapshot snapshot;

        byte[] header;

        /** The encoded write results, if {@link #header} lacks them. */
        byte[] results;

        long lastRequestNanos;
        long scannedBytes;

        Transfer(long id, ArcState state, StoreSnapshot snapshot, byte[] header, byte[] results) {
            this.id = id;
            this.state = state;
            this.snapshot = snapshot;
            this.header = header;
            this.results = results;
        }

        void releaseFirstChunk() {
            header = new byte[0];
            results = ChunkContent.NO_RESULTS;
        }

        void close() {
            if (snapshot != null) {
                snapshot.close();
                snapshot = null;
                releaseFirstChunk();
            }
        }
    }

    public SnapshotSender(NodeContext context, ReplicaRegistry replicas, ReadLatencyMonitor readLatency) {

        this.readLatency = readLatency;
        this.context = context;
        this.replicas = replicas;
    }

    /** Returns the lowest index of the snapshots of an arc that are being sent or installed, or Long.MAX_VALUE. */
    long getLowestSnapshotIndex(long arcId) {
        return transfers.values().stream()
                .filter(transfer -> transfer.state.arc().id() == arcId)
                .mapToLong(transfer -> transfer.state.appliedIndex())
                .reduce(Long.MAX_VALUE, Math::min);
    }

    public void onRequest(String peerId, SnapshotRequest request) {
        ArcReplica replica = replicas.find(request.arcId());
        if (replica != null && request.minIndex() > replica.getRaft().getLog().getCommitIndex()) {
            // A new leader may need the receiver for its first commit, and so cannot reach this index by itself.
            replica.observeCommit(request.minIndex(), request.minTerm());
        }
        Destination destination = new Destination(request.arcId(), peerId);
        Transfer transfer = transfers.get(destination);
        if (request.maxBytes() == 0 || (replica != null && replica.getIntegrity() != Integrity.INTACT)) {
            if (transfer != null && transfer.id == request.transferId()) {
                transfers.remove(destination);
                transfer.close();
            }
            return;
        }
        if (transfer == null || transfer.id != request.transferId()) {
            transfer = request.after() == null ? openTransfer(destination, request) : null;
        }
        if (transfer != null && transfer.snapshot != null) {
            if (request.after() != null) {
                transfer.releaseFirstChunk();
            } else if (transfer.header.length == 0) {
                return; // The receiver already has the first chunk.
            }
            transfer.lastRequestNanos = context.getNanos();
            sendChunk(peerId, request, transfer, transfer.snapshot);
        }
    }

    public void closeIdleTransfers() {
        transfers.values().removeIf(transfer -> {
            boolean isIdle = context.getNanos() - transfer.lastRequestNanos > IDLE_TIMEOUT_NANOS;
            if (isIdle) {
                transfer.close();
            }
            return isIdle;
        });
    }

    private @Nullable Transfer openTransfer(Destination destination, SnapshotRequest request) {
        Transfer previous = transfers.remove(destination);
        if (previous != null) {
            previous.close();
        }
        ArcReplica replica = replicas.find(destination.arcId());
        ArcStateMachine machine = replica == null ? null : replica.findMachine();
        if (machine == null
                || machine.getDamage().getIntegrity() != Integrity.INTACT
                || transfers.values().stream()
                                .filter(transfer -> transfer.snapshot != null)
                                .count()
                        >= MAX_OPEN_TRANSFERS) {
            return null;
        }
        boolean usesDeltas = request.base() != null;
        byte[] header =
                usesDeltas ? SnapshotHeader.encodeWithoutResults(machine) : SnapshotHeader.encodeMachine(machine);
        byte[] results = usesDeltas ? machine.getResults().encode() : ChunkContent.NO_RESULTS;
        long heldBytes = transfers.values().stream()
                .mapToLong(open -> open.header.length + open.results.length)
                .sum();
        if (heldBytes > 0
                && heldBytes + header.length + results.length
                        > context.options().memory().bufferBytes()) {
            return null;
        }
        Transfer transfer = new Transfer(
                request.transferId(), machine.getState(), context.store().openSnapshot(), header, results);
        transfers.put(destination, transfer);
        return transfer;
    }

    /** Returns whether, at the pace so far, the log tail would outgrow its share and the transfer would start over. */
    private boolean isUrgent(Transfer transfer) {
        ArcReplica replica = replicas.find(transfer.state.arc().id());
        if (replica == null) {
            return false;
        }
        RaftLog log = replica.getRaft().getLog();
        double tailBytes = (double)
                log.getByteCount(Math.min(transfer.state.appliedIndex(), log.getLastIndex()), log.getLastIndex());
        double progress = (double) transfer.scannedBytes
                / (double)
                        Math.max(1, context.store().getUsage(replica.getArcId()).byteCount());
        // The usage omits the hidden rows, which follow the documents and can be far larger. How many remain is
        // unknown.
        return tailBytes
                > Math.min(progress, 1)
                        * MAX_RETAINED_LOG_SHARE
                        * context.options().memory().retainedLogBytes();
    }

    private void sendChunk(String peerId, SnapshotRequest request, Transfer transfer, StoreSnapshot snapshot) {
        Extent extent = transfer.state.arc().extent();
        Position after = request.after();
        byte[] header = after == null ? transfer.header : new byte[0];
        byte[] results = after == null ? transfer.results : ChunkContent.NO_RESULTS;
        int chunkBytes = Math.clamp(request.maxBytes(), 1, context.options().snapshotChunkBytes());

        snapshot.read(
                DamagedDataException.catchIn(
                        view -> ChunkPayload.readPayload(view, extent, request, results, chunkBytes)),
                scanned -> {
                    if (scanned.isEmpty()) {
                        transfer.close();
                        return;
                    }
                    ChunkPayload payload = scanned.get();
                    context.counters().add(Counter.MIGRATED_BYTES_OUT, payload.sentBytes());
                    transfer.scannedBytes += payload.scannedBytes();
                    SnapshotChunk chunk = new SnapshotChunk(
                            request.arcId(),
                            transfer.id,
                            transfer.state.appliedIndex(),
                            after,
                            header,
                            payload.documents(),
                            readLatency.areReadsSlow(),
                            isUrgent(transfer),
                            context.store().getUsage(request.arcId()).byteCount(),
                            payload.rows(),
                            payload.delta());
                    context.outbox().sendLarge(peerId, chunk);
                    if (!payload.documents().hasMore()) {
                        transfer.close();
                    }
                });
    }
}
