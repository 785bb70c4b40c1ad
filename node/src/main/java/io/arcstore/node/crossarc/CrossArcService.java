package io.arcstore.node.crossarc;

import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.port.ReplyChannel;
import io.arcstore.node.read.ArcScanner;
import io.arcstore.node.read.ReadConfirmer;
import io.arcstore.node.read.ReadService;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.state.Command;
import io.arcstore.node.write.TransactionService;
import io.arcstore.protocol.BackupRequest;
import io.arcstore.protocol.Decision;
import io.arcstore.protocol.Mutation;
import io.arcstore.protocol.PartitionRequest;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.RequestId;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.TransactionId;
import io.arcstore.protocol.TransactionKey;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The entry points of this package: one node's parts as coordinator and as partition. */
public final class CrossArcService implements ReadService.CrossArcReader, TransactionService {
    private final PartitionRouter router;
    private final PartitionReader partitionReader;
    private final BackupSnapshots backupSnapshots;
    private final Participant participant;
    private final Unsealer unsealer;
    private final LockResolver lockResolver;
    private final ReadCoordinator reads;
    private final PendingFinishes pendingFinishes;
    private final TransactionCoordinator transactions;

    public CrossArcService(NodeContext context, ReplicaRegistry replicas, ReadConfirmer confirmer, ArcScanner scanner) {
        router = new PartitionRouter(context);
        partitionReader = new PartitionReader(context, replicas, confirmer, scanner);
        backupSnapshots = new BackupSnapshots(context, replicas, partitionReader, router, scanner.getMemory());
        participant = new Participant(context, replicas);
        unsealer = new Unsealer(context, replicas, router, participant);
        lockResolver = new LockResolver(context, replicas, unsealer);
        reads = new ReadCoordinator(context, replicas, confirmer, router, scanner.getMemory());
        pendingFinishes = new PendingFinishes(context, router);
        transactions = new TransactionCoordinator(context, replicas, router, pendingFinishes);
    }

    @Override
    public void coordinateRead(
            Request.Read read, ReplyChannel channel, BooleanSupplier isAbandoned, Consumer<Response> responder) {
        reads.onRead(read, channel, isAbandoned, responder);
    }

    @Override
    public void servePartitionStep(
            ArcReplica replica,
            Request.Read read,
            Request.@Nullable TentativeRead tentativeRead,
            ReplyChannel channel,
            Consumer<Response> responder) {
        partitionReader.onClientStep(replica, read, tentativeRead, channel, responder);
    }

    @Override
    public void setExpiryChecks(long arcId, Map<RequestId, BooleanSupplier> expiryChecks) {
        transactions.setExpiryChecks(arcId, expiryChecks);
    }

    @Override
    public boolean hasUnavailableParticipant(Request.Write write) {
        return pendingFinishes.hasParticipantOf(write);
    }

    @Override
    public void requestUnsealing(long arcId, Position root, Position position) {
        unsealer.requestUnsealing(arcId, root, position);
    }

    public void onBackupRequest(BackupRequest request, ReplyChannel channel, Consumer<Response> responder) {
        backupSnapshots.onRequest(request, channel, responder);
    }

    public void onPartitionRequest(PartitionRequest request, ReplyChannel channel, Consumer<Response> responder) {
        switch (request) {
            case PartitionRequest.ReadPartition read -> partitionReader.onRead(read, channel, responder);
            case PartitionRequest.ReadSinglePartition(
                    long arcId,
                    Extent extent,
                    Position root,
                    List<Scan> scans,
                    long stopBytes,
                    long maxBytes,
                    long skipTimeoutNanos) ->
                partitionReader.onRead(
                        new PartitionRequest.ReadPartition(
                                arcId, extent, root, scans, 0, 0, stopBytes, maxBytes, skipTimeoutNanos),
                        channel,
                        responder);
            case PartitionRequest.PrepareParticipant(
                    long arcId,
                    Extent extent,
                    TransactionId id,
                    List<List<Mutation>> writes,
                    List<TransactionKey> keys) ->
                participant.proposeStep(
                        arcId,
                        id.root(),
                        request,
                        new Command.PrepareTransaction(id, extent, writes, keys, lockResolver.isEnabled()),
                        responder);
            case PartitionRequest.FinishParticipant(long arcId, Extent extent, TransactionId id, Decision decision) ->
                participant.proposeStep(
                        arcId, id.root(), request, new Command.FinishTransaction(id, extent, decision), responder);
            case PartitionRequest.SealPartition(long arcId, Extent extent, Position root, Interval interval) ->
                participant.proposeStep(arcId, root, request, new Command.SealInterval(extent, interval), responder);
            case PartitionRequest.UnsealPartition unseal -> unsealer.onRequest(unseal, responder);
        }
    }

    /** Reports a new leadership or an applied transaction step. */
    public void onArcChanged(long arcId) {
        transactions.onArcChanged(arcId);
    }

    public void runMaintenance() {
        lockResolver.runMaintenance();
    }

    public void onPeerDisconnected(String peerId) {
        router.onPeerDisconnected(peerId);
    }
}
