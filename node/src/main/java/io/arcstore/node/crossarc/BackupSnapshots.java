package io.arcstore.node.crossarc;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.node.change.TransactionRow;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.port.ReplyChannel;
import io.arcstore.node.read.ArcScanner;
import io.arcstore.node.read.BoundedScan;
import io.arcstore.node.read.IntentPatches;
import io.arcstore.node.read.OverlayBuilder;
import io.arcstore.node.read.ReadMemory;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ErrorResponses;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Integrity;
import io.arcstore.node.store.ScanExecutor;
import io.arcstore.protocol.BackupRequest;
import io.arcstore.protocol.BackupRequest.CaptureArc;
import io.arcstore.protocol.BackupRequest.ReadCapturedArc;
import io.arcstore.protocol.IntentOverlay;
import io.arcstore.protocol.PartitionRequest.ReadPartition;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.protocol.ScanResult;
import io.arcstore.protocol.VisibleIntent;
import io.arcstore.storage.api.DamagedDataException;
import io.arcstore.storage.api.StoreSnapshot;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

        /** Those of all captures of this version. They change no document, and each reader names the ones that it applies. */
        final Map<Long, TransactionRow.Intent> intentsById = new HashMap<>();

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
            router.coordinateCapture(capture, responder);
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
                    capture.isRetained() && !capture.appliesIntents(),
                    machine -> {
                        if (capture.isRetained()) {
                            retainSnapshot(new Key(arcId, capture.snapshotId(), machine.getLastVersion()), machine);
                        }
                    },
                    responder);
        }
    }

    private void retainSnapshot(Key key, ArcStateMachine machine) {
        Retained retained = snapshots.get(key);
        if (retained == null) {
            retained = new Retained(machine.getArc(), context.store().openSnapshot(), context.getNanos());
            snapshots.put(key, retained);
            releaseWhenIdle(key, retained);
        }
        for (TransactionRow.Intent intent :
                machine.getTransactionRows().getSecondaries().listIntents()) {
            retained.intentsById.put(intent.id(), intent);
        }
    }

    private void readSnapshot(ReadCapturedArc read, ReplyChannel channel, Consumer<Response> responder) {
        Key key = new Key(read.arcId(), read.snapshotId(), read.lastVersion());
        Retained retained = snapshots.get(key);
        if (retained == null) {
            responder.accept(createNotRetained(key));
        } else {
            retained.lastUseNanos = context.getNanos();
            new PendingRead(key, retained, read.visibleIntents(), channel, responder).start(read.scan());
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
        private final Map<Long, Long> versionsByIntentId = new HashMap<>();
        private final ReplyChannel channel;
        private final Consumer<Response> responder;

        PendingRead(
                Key key,
                Retained retained,
                List<VisibleIntent> visibleIntents,
                ReplyChannel channel,
                Consumer<Response> responder) {
            visibleIntents.forEach(intent -> versionsByIntentId.put(intent.intentId(), intent.version()));
            this.key = key;
            this.retained = retained;
            this.channel = channel;
            this.responder = responder;
        }

        void start(Scan scan) {
            List<Scan> scans = ArcScanner.clipScans(List.of(scan), retained.arc);
            List<TransactionRow.Intent> intents = retained.intentsById.values().stream()
                    .filter(intent -> scan.limit() > 0 && versionsByIntentId.containsKey(intent.id()))
                    .toList();
            IntentPatches patches = new IntentPatches(scans, intents);
            Runnable read = () -> readScans(
                    scans,
                    results -> applyIntents(scans.getFirst(), results.getFirst(), patches.replacePatches(intents)));
            if (patches.isEmpty()) {
                read.run();
            } else {
                readScans(
                        patches.listBaseScans(),
                        bases -> context.store().computeOffLoop(() -> patches.applyToBases(bases), _ -> read.run()));
            }
        }

        private void readScans(List<Scan> scans, Consumer<List<ScanResult>> onResults) {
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
            new BoundedScan(memory, scans, REPLY_LIMIT, storeRead, this, onResults).start(memory.getMediumBytes());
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

        /** The client continues after the last document, so a result with more must have one. */
        private void applyIntents(Scan scan, ScanResult stored, List<TransactionRow.Intent> intents) {
            OverlayBuilder builder = new OverlayBuilder(scan, stored, intents);
            if (!builder.isAffected()) {
                sendResult(scan, stored);
                return;
            }
            OverlayBuilder.Built built =
                    builder.buildOverlay(0, REPLY_LIMIT.stopBytes(), /* mayDeferPuts= */ false, _ -> retained.arc);
            IntentOverlay.Merged merged = built.overlay().mergeWith(scan, built.result(), versionsByIntentId);
            List<StoredDocument> documents = merged.result().documents();
            if (documents.isEmpty() && merged.remainder() != null) {
                start(merged.remainder());
            } else if (documents.size() > scan.limit()) {
                sendResult(scan, new ScanResult(documents.subList(0, scan.limit()), true));
            } else {
                sendResult(scan, merged.result());
            }
        }

        private void sendResult(Scan scan, ScanResult result) {
            if (scan.limit() > 0 && !result.hasMore()) {
                releaseSnapshot(key, retained);
            }
            responder.accept(
                    new Response.PartitionResult(key.lastVersion(), List.of(context.nodeId()), List.of(result), null));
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
