package io.arcstore.node.crossarc;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Position;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.port.DamagedDataException;
import io.arcstore.node.port.StoreSnapshot;
import io.arcstore.node.read.ArcScanner;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.Refusals;
import io.arcstore.node.replica.ReplicaSet;
import io.arcstore.node.state.Integrity;
import io.arcstore.node.store.ScanExecutor;
import io.arcstore.protocol.BackupRequest;
import io.arcstore.protocol.BackupRequest.CaptureArc;
import io.arcstore.protocol.BackupRequest.ReadCapturedArc;
import io.arcstore.protocol.PieceRequest.ReadPiece;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanResult;
import io.arcstore.raft.Entry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The store snapshots that this node retains for backups. A snapshot outlives a split, a move or the deletion of its
 * replica, but not the process. It keeps overwritten documents on disk, so an abandoned one expires.
 */
final class BackupSnapshots {
    private static final int MAX_SNAPSHOTS = 1024;
    private static final int MAX_READS = 32;
    /** Encoding a reply delays the other requests of the event loop. */
    private static final long MAX_REPLY_BYTES = 512 << 10;

    private static final long IDLE_TIMEOUT_NANOS =
            TimeUnit.SECONDS.toNanos(BackupRequest.SNAPSHOT_IDLE_TIMEOUT_SECONDS);

    private final NodeContext context;
    private final ReplicaSet replicas;
    private final Refusals refusals;
    private final PieceReader pieceReader;
    private final Map<Key, Retained> snapshots = new HashMap<>();
    private int readCount;

    /** It includes the version, so that a repeated capture cannot replace the state that a client is reading. */
    private record Key(long arcId, long snapshotId, long lastVersion) {}

    private static final class Retained {
        final Arc arc;
        final StoreSnapshot snapshot;
        long lastUseNanos;

        Retained(Arc arc, StoreSnapshot snapshot, long nowNanos) {
            this.arc = arc;
            this.snapshot = snapshot;
            this.lastUseNanos = nowNanos;
        }
    }

    BackupSnapshots(NodeContext context, ReplicaSet replicas, PieceReader pieceReader) {
        this.context = context;
        this.replicas = replicas;
        this.refusals = new Refusals(context, replicas);
        this.pieceReader = pieceReader;
    }

    void onRequest(BackupRequest request, Consumer<Response> responder) {
        switch (request) {
            case CaptureArc capture -> captureArc(capture, responder);
            case ReadCapturedArc read -> readSnapshot(read, responder);
        }
    }

    private void captureArc(CaptureArc capture, Consumer<Response> responder) {
        long arcId = capture.arcId();
        Position start = capture.extent().interval().start();
        ArcReplica replica = replicas.find(arcId);
        if (arcId == Arc.CONTROLLER_ID) {
            responder.accept(Response.Refusal.of(ErrorCode.INVALID_REQUEST, "arc " + arcId + " holds no documents"));
        } else if (replica == null) {
            responder.accept(refusals.createNotOwner(arcId, start, "has no replica of"));
        } else if (capture.holdNanos() > 0 && !replica.getRaft().isEstablishedLeader()) {
            responder.accept(refusals.createNotOwner(arcId, start, "does not lead"));
        } else if (capture.isRetained() && replica.getIntegrity() != Integrity.INTACT) {
            responder.accept(refusals.createDamaged(arcId));
        } else if (capture.isRetained() && snapshots.size() >= MAX_SNAPSHOTS) {
            responder.accept(refusals.createOverloaded(arcId));
        } else {
            ReadPiece read =
                    new ReadPiece(arcId, capture.extent(), start, List.of(), capture.snapshotId(), capture.holdNanos());
            pieceReader.onRead(read, Entry.ALL_KEYS, response -> {
                if (capture.isRetained() && response instanceof Response.PieceResult result) {
                    retainSnapshot(new Key(arcId, capture.snapshotId(), result.lastVersion()), replica);
                }
                responder.accept(response);
            });
        }
    }

    private void retainSnapshot(Key key, ArcReplica replica) {
        var machine = Objects.requireNonNull(replica.findMachine());
        if (machine.getLastVersion() != key.lastVersion()) {
            throw new IllegalStateException("arc " + key.arcId() + " is at version " + machine.getLastVersion()
                    + "; expected " + key.lastVersion());
        }
        if (!snapshots.containsKey(key)) {
            Retained retained = new Retained(machine.getArc(), context.store().openSnapshot(), context.getNanos());
            snapshots.put(key, retained);
            releaseWhenIdle(key, retained);
        }
    }

    private void readSnapshot(ReadCapturedArc read, Consumer<Response> responder) {
        Key key = new Key(read.arcId(), read.snapshotId(), read.lastVersion());
        Retained retained = snapshots.get(key);
        if (retained == null) {
            responder.accept(Response.Refusal.of(
                    ErrorCode.NOT_FOUND,
                    "node " + context.nodeId() + " no longer retains the snapshot of arc " + read.arcId()));
            return;
        }
        retained.lastUseNanos = context.getNanos();
        if (readCount >= MAX_READS) {
            responder.accept(refusals.createOverloaded(read.arcId()));
            return;
        }
        readCount++;
        List<Scan> scans = ArcScanner.clipScans(List.of(read.scan()), retained.arc);
        int lane = retained.arc.extent().getLane();
        retained.snapshot.read(
                DamagedDataException.catchIn(view -> ScanExecutor.runScans(view, lane, scans, MAX_REPLY_BYTES)),
                scanned -> {
                    readCount--;
                    if (scanned.isEmpty()) {
                        releaseSnapshot(key, retained);
                        responder.accept(refusals.createDamaged(read.arcId()));
                        return;
                    }
                    List<ScanResult> results = scanned.get();
                    if (read.scan().limit() > 0 && !results.getFirst().hasMore()) {
                        releaseSnapshot(key, retained);
                    }
                    responder.accept(
                            new Response.PieceResult(read.lastVersion(), List.of(context.nodeId()), results, null));
                });
    }

    private void releaseWhenIdle(Key key, Retained retained) {
        long remainingNanos = retained.lastUseNanos + IDLE_TIMEOUT_NANOS - context.getNanos();
        if (remainingNanos > 0) {
            context.scheduler().schedule(remainingNanos, () -> releaseWhenIdle(key, retained));
        } else {
            releaseSnapshot(key, retained);
        }
    }

    private void releaseSnapshot(Key key, Retained retained) {
        if (snapshots.remove(key, retained)) {
            retained.snapshot.close();
        }
    }
}
