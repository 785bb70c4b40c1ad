package io.arcstore.node.crossarc;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.port.ReplyChannel;
import io.arcstore.node.read.ArcScanner;
import io.arcstore.node.read.BoundedScan;
import io.arcstore.node.read.ReadMemory;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ErrorResponses;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.state.Integrity;
import io.arcstore.node.store.ScanExecutor;
import io.arcstore.protocol.BackupRequest;
import io.arcstore.protocol.BackupRequest.CaptureArc;
import io.arcstore.protocol.BackupRequest.ReadCapturedArc;
import io.arcstore.protocol.PartitionRequest.ReadPartition;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.protocol.ScanResult;
import io.arcstore.storage.api.DamagedDataException;
import io.arcstore.storage.api.StoreSnapshot;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The store snapshots that this node retains for backups. A snapshot outlives a split, a move or the deletion of its
 * replica, but not the process. It keeps overwritten documents on disk, so an abandoned one expires.
 */
final class BackupSnapshots {
    private static final int MAX_SNAPSHOTS = 1024;

    /** Encoding a reply delays the other requests of the event loop. */
    private static final ScanLimit REPLY_LIMIT = ScanLimit.stopAfter(512 << 10);

    private static final long IDLE_TIMEOUT_NANOS =
            TimeUnit.SECONDS.toNanos(BackupRequest.SNAPSHOT_IDLE_TIMEOUT_SECONDS);

    private final NodeContext context;
    private final ReplicaRegistry replicas;
    private final ErrorResponses errorResponses;
    private final PartitionReader partitionReader;
    private final PartitionRouter router;
    private final ReadMemory memory;
    private final VersionAdvancer versionAdvancer;
    private final Map<Key, Retained> snapshots = new HashMap<>();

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

    BackupSnapshots(
            NodeContext context,
            ReplicaRegistry replicas,
            PartitionReader partitionReader,
            PartitionRouter router,
            ReadMemory memory) {
        this.router = router;
        this.memory = memory;
        this.context = context;
        this.replicas = replicas;
        this.errorResponses = new ErrorResponses(context, replicas);
        this.versionAdvancer = new VersionAdvancer(context, replicas);
        this.partitionReader = partitionReader;
    }

    void onRequest(BackupRequest request, ReplyChannel channel, Consumer<Response> responder) {
        switch (request) {
            case CaptureArc capture -> captureArc(capture, responder);
            case BackupRequest.CaptureInterval capture -> captureInterval(capture, responder);
            case ReadCapturedArc read -> readSnapshot(read, channel, responder);
            case BackupRequest.AdvanceArcVersion advance -> versionAdvancer.onRequest(advance, responder);
        }
    }

    /** Only the leader accepts it, so that the polls of a client start no further captures. */
    private void captureInterval(BackupRequest.CaptureInterval capture, Consumer<Response> responder) {
        ArcReplica replica = replicas.find(capture.arcId());
        Interval interval = capture.interval();
        if (interval.isEmpty() || !Interval.ALL.encloses(interval)) {
            responder.accept(Response.ErrorResponse.of(
                    ErrorCode.INVALID_REQUEST, "the interval of a capture is empty or out of range"));
        } else if (replica == null || !replica.getRaft().isLeader()) {
            responder.accept(errorResponses.createNotOwner(capture.arcId(), null, "does not lead"));
        } else {
            router.coordinateCapture(interval, responder);
        }
    }

    private void captureArc(CaptureArc capture, Consumer<Response> responder) {
        long arcId = capture.arcId();
        Position start = capture.extent().interval().start();
        ArcReplica replica = replicas.find(arcId);
        if (arcId == Arc.CONTROLLER_ID) {
            responder.accept(
                    Response.ErrorResponse.of(ErrorCode.INVALID_REQUEST, "arc " + arcId + " holds no documents"));
        } else if (replica == null) {
            responder.accept(errorResponses.createNotOwner(arcId, start, "has no replica of"));
        } else if (capture.commitPauseNanos() > 0 && !replica.getRaft().isEstablishedLeader()) {
            responder.accept(errorResponses.createNotOwner(arcId, start, "does not lead"));
        } else if (capture.isRetained() && replica.getIntegrity() != Integrity.INTACT) {
            responder.accept(errorResponses.createDamaged(arcId));
        } else if (capture.isRetained() && snapshots.size() >= MAX_SNAPSHOTS) {
            responder.accept(errorResponses.createOverloaded(arcId));
        } else {
            ReadPartition read = new ReadPartition(
                    arcId,
                    capture.extent(),
                    start,
                    List.of(),
                    capture.snapshotId(),
                    capture.commitPauseNanos(),
                    0,
                    0,
                    0);
            partitionReader.onCapture(
                    replica,
                    read,
                    lastVersion -> {
                        if (capture.isRetained()) {
                            retainSnapshot(new Key(arcId, capture.snapshotId(), lastVersion), replica);
                        }
                    },
                    responder);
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

    private void readSnapshot(ReadCapturedArc read, ReplyChannel channel, Consumer<Response> responder) {
        Key key = new Key(read.arcId(), read.snapshotId(), read.lastVersion());
        Retained retained = snapshots.get(key);
        if (retained == null) {
            responder.accept(createNotRetained(key));
        } else {
            retained.lastUseNanos = context.getNanos();
            new PendingRead(key, retained, channel, responder).start(read.scan());
        }
    }

    private Response createNotRetained(Key key) {
        return Response.ErrorResponse.of(
                ErrorCode.NOT_FOUND,
                "node " + context.nodeId() + " no longer retains the snapshot of arc " + key.arcId());
    }

    private final class PendingRead implements BoundedScan.Caller {
        private final Key key;
        private final Retained retained;
        private final ReplyChannel channel;
        private final Consumer<Response> responder;

        PendingRead(Key key, Retained retained, ReplyChannel channel, Consumer<Response> responder) {
            this.key = key;
            this.retained = retained;
            this.channel = channel;
            this.responder = responder;
        }

        void start(Scan scan) {
            List<Scan> scans = ArcScanner.clipScans(List.of(scan), retained.arc);
            int keyPrefix = retained.arc.extent().getKeyPrefix();
            BoundedScan.StoreRead storeRead = (limit, _, callback) -> {
                if (isRetained()) {
                    retained.snapshot.read(
                            DamagedDataException.catchIn(view -> ScanExecutor.runScans(view, keyPrefix, scans, limit)),
                            callback);
                } else {
                    callback.accept(Optional.empty());
                }
            };
            new BoundedScan(memory, scans, REPLY_LIMIT, storeRead, this, results -> sendResults(scan, results))
                    .start(memory.getMediumBytes());
        }

        @Override
        public ReplyChannel getChannel() {
            return channel;
        }

        @Override
        public void onRefused(ErrorCode code, String reason) {
            responder.accept(errorResponses.createOverloaded(key.arcId()));
        }

        /** A refusal would make the client copy the whole snapshot again. */
        @Override
        public boolean isContinuation() {
            return true;
        }

        @Override
        public void onUnreadable() {
            Response errorResponse = isRetained() ? errorResponses.createDamaged(key.arcId()) : createNotRetained(key);
            releaseSnapshot(key, retained);
            responder.accept(errorResponse);
        }

        private void sendResults(Scan scan, List<ScanResult> results) {
            if (scan.limit() > 0 && !results.getFirst().hasMore()) {
                releaseSnapshot(key, retained);
            }
            responder.accept(new Response.PartitionResult(key.lastVersion(), List.of(context.nodeId()), results, null));
        }

        private boolean isRetained() {
            return retained.equals(snapshots.get(key));
        }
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
