package io.arcstore.node.crossarc;

import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.port.ReplyChannel;
import io.arcstore.node.read.ArcScanner;
import io.arcstore.node.read.ReadConfirmer;
import io.arcstore.node.replica.ReplicaSet;
import io.arcstore.node.state.Command;
import io.arcstore.protocol.BackupRequest;
import io.arcstore.protocol.Decision;
import io.arcstore.protocol.Mutation;
import io.arcstore.protocol.PieceRequest;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.TransactionId;
import java.util.List;
import java.util.function.Consumer;

/** The entry points of this package: one node's parts as coordinator and as piece. */
public final class CrossArcService {
    private final PieceRouter router;
    private final PieceReader pieceReader;
    private final BackupSnapshots backupSnapshots;
    private final Participant participant;
    private final Unsealer unsealer;
    private final ReadCoordinator reads;
    private final TransactionCoordinator transactions;

    public CrossArcService(NodeContext context, ReplicaSet replicas, ReadConfirmer confirmer, ArcScanner scanner) {
        router = new PieceRouter(context);
        pieceReader = new PieceReader(context, replicas, confirmer, scanner);
        backupSnapshots = new BackupSnapshots(context, replicas, pieceReader, scanner.getMemory());
        participant = new Participant(context, replicas);
        unsealer = new Unsealer(context, replicas, router, participant);
        reads = new ReadCoordinator(context, replicas, confirmer, router, scanner.getMemory());
        transactions = new TransactionCoordinator(context, replicas, router);
    }

    /** Serves a client's read that spans the pieces of its root. */
    public void coordinateRead(Request.Read read, ReplyChannel channel, Consumer<Response> responder) {
        reads.onRead(read, channel, responder);
    }

    /** Starts to remove the seals of a piece that this node leads, for a put at {@code position}. */
    public void requestUnsealing(long arcId, Position root, Position position) {
        unsealer.requestUnsealing(arcId, root, position);
    }

    public void onBackupRequest(BackupRequest request, ReplyChannel channel, Consumer<Response> responder) {
        backupSnapshots.onRequest(request, channel, responder);
    }

    public void onPieceRequest(PieceRequest request, ReplyChannel channel, Consumer<Response> responder) {
        switch (request) {
            case PieceRequest.ReadPiece read ->
                pieceReader.onRead(read, read.root().getRootHash(), channel, responder);
            case PieceRequest.ReadSinglePiece(
                    long arcId,
                    Extent extent,
                    Position root,
                    List<Scan> scans,
                    long stopBytes,
                    long maxBytes) ->
                pieceReader.onRead(
                        new PieceRequest.ReadPiece(arcId, extent, root, scans, 0, 0, stopBytes, maxBytes),
                        root.getRootHash(),
                        channel,
                        responder);
            case PieceRequest.PreparePiece(long arcId, Extent extent, TransactionId id, List<List<Mutation>> writes) ->
                participant.proposeStep(
                        arcId, id.root(), request, new Command.PrepareTransaction(id, extent, writes), responder);
            case PieceRequest.FinishPiece(long arcId, Extent extent, TransactionId id, Decision decision) ->
                participant.proposeStep(
                        arcId, id.root(), request, new Command.FinishTransaction(id, extent, decision), responder);
            case PieceRequest.SealPiece(long arcId, Extent extent, Position root, Interval interval) ->
                participant.proposeStep(arcId, root, request, new Command.SealInterval(extent, interval), responder);
            case PieceRequest.UnsealPiece unseal -> unsealer.onRequest(unseal, responder);
        }
    }

    /** Reports a new leadership or an applied transaction step. */
    public void onArcChanged(long arcId) {
        transactions.onArcChanged(arcId);
    }

    public void onPeerDisconnected(String peerId) {
        router.onPeerDisconnected(peerId);
    }
}
