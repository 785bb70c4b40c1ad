package io.arcstore.node.snapshot;

import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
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
import io.arcstore.protocol.ScanResult;
import io.arcstore.raft.RaftLog;
import io.arcstore.storage.api.DamagedDataException;
import io.arcstore.storage.api.StoreSnapshot;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Answers the requests for chunks. It keeps a store snapshot open for each transfer until that ends or goes quiet. */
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
        long lastRequestNanos;
        long sentBytes;

        Transfer(long id, ArcState state, StoreSnapshot snapshot, byte[] header) {
            this.id = id;
            this.state = state;
            this.snapshot = snapshot;
            this.header = header;
        }

        void close() {
            if (snapshot != null) {
                snapshot.close();
                snapshot = null;
                header = new byte[0];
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
            transfer = request.after() == null ? openTransfer(destination, request.transferId()) : null;
        }
        if (transfer != null && transfer.snapshot != null) {
            if (request.after() != null) {
                transfer.header = new byte[0];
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

    private @Nullable Transfer openTransfer(Destination destination, long transferId) {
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
        byte[] header = SnapshotHeader.encodeMachine(machine);
        long heldBytes = transfers.values().stream()
                .mapToLong(open -> open.header.length)
                .sum();
        if (heldBytes > 0
                && heldBytes + header.length > context.options().memory().bufferBytes()) {
            return null;
        }
        Transfer transfer =
                new Transfer(transferId, machine.getState(), context.store().openSnapshot(), header);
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
        double progress = (double) transfer.sentBytes
                / (double)
                        Math.max(1, context.store().getUsage(replica.getArcId()).byteCount());
        return tailBytes
                > progress * MAX_RETAINED_LOG_SHARE * context.options().memory().retainedLogBytes();
    }

    private void sendChunk(String peerId, SnapshotRequest request, Transfer transfer, StoreSnapshot snapshot) {
        Extent extent = transfer.state.arc().extent();
        Position after = request.after();
        Interval remaining = after == null
                ? extent.interval()
                : new Interval(after.getSuccessor(), extent.interval().end());
        byte[] header = after == null ? transfer.header : new byte[0];
        int chunkBytes = Math.clamp(request.maxBytes(), 1, context.options().snapshotChunkBytes());

        snapshot.read(
                DamagedDataException.catchIn(
                        view -> ChunkContent.readChunk(view, extent.getKeyPrefix(), remaining, chunkBytes)),
                scanned -> {
                    if (scanned.isEmpty()) {
                        transfer.close();
                        return;
                    }
                    ChunkContent content = scanned.get();
                    long byteCount = content.sumLogicalBytes();
                    context.counters().add(Counter.MIGRATED_BYTES_OUT, byteCount);
                    transfer.sentBytes += byteCount;
                    SnapshotChunk chunk = new SnapshotChunk(
                            request.arcId(),
                            transfer.id,
                            transfer.state.appliedIndex(),
                            after,
                            header,
                            new ScanResult(content.documents(), content.hasMore()),
                            readLatency.areReadsSlow(),
                            isUrgent(transfer),
                            context.store().getUsage(request.arcId()).byteCount(),
                            null);
                    context.outbox().sendLarge(peerId, chunk);
                    if (!content.hasMore()) {
                        transfer.close();
                    }
                });
    }
}
