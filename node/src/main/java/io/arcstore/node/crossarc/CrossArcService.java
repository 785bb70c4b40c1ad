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
import io.arcstore.node.replica.ErrorResponses;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.state.Command;
import io.arcstore.protocol.BackupRequest;
import io.arcstore.protocol.PartitionRequest;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The entry points of this package: one node's parts as coordinator and as partition. */
public final class CrossArcService implements ReadService.CrossArcReader {
    private final PartitionRouter router;
    private final PartitionReader partitionReader;
    private final BackupSnapshots backupSnapshots;
    private final StepProposer proposer;
    private final ReadCoordinator reads;

    public CrossArcService(NodeContext context, ReplicaRegistry replicas, ReadConfirmer confirmer, ArcScanner scanner) {
        router = new PartitionRouter(context);
        partitionReader = new PartitionReader(context, replicas, confirmer, scanner);
        backupSnapshots = new BackupSnapshots(context, replicas, partitionReader, router, scanner.getMemory());
        proposer = new StepProposer(replicas, new ErrorResponses(context, replicas));
        reads = new ReadCoordinator(context, replicas, confirmer, router, scanner.getMemory());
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

    public PartitionRouter getRouter() {
        return router;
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
            case PartitionRequest.SealPartition(long _, Extent extent, Position root, Interval interval) ->
                proposer.proposeStep(request, root, new Command.SealInterval(extent, interval), responder);
            case PartitionRequest.InvalidateSeals(long _, Extent _, Position root) ->
                proposer.proposeStep(request, root, new Command.InvalidateSeals(root), responder);
            case PartitionRequest.PrepareParticipant _,
                    PartitionRequest.FinishParticipant _,
                    PartitionRequest.UnsealPartition _ ->
                throw new IllegalArgumentException(
                        request.getClass().getSimpleName() + " is a request of the legacy path");
        }
    }

    public void onPeerDisconnected(String peerId) {
        router.onPeerDisconnected(peerId);
    }
}
