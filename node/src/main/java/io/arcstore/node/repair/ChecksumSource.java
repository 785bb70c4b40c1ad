package io.arcstore.node.repair;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.ExpiryTimes;
import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.state.ArcState;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.protocol.RepairRequest;
import io.arcstore.protocol.RepairRequest.ComputeChecksum;
import io.arcstore.protocol.RepairResponse.Checksum;
import io.arcstore.protocol.Response;
import io.arcstore.storage.api.DamagedDataException;
import io.arcstore.storage.api.DocumentCursor;
import io.arcstore.storage.api.StoreSnapshot;
import io.arcstore.storage.api.StoreView;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** Retains a snapshot of a replica at the entry that begins a comparison, and hashes its intervals on request. */
final class ChecksumSource {
    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final long CATCH_UP_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A comparison without a request for this long has probably failed, so the next one of its arc releases its snapshot. */
    private static final long SUPERSEDED_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final NodeContext context;
    private final ReplicaRegistry replicas;
    private final Map<CaptureKey, Capture> captures = new LinkedHashMap<>();

    private record CaptureKey(long arcId, long index) {}

    private static final class Capture {
        final ArcState state;
        final StoreSnapshot snapshot;
        long lastUseNanos;

        Capture(ArcState state, StoreSnapshot snapshot, long nowNanos) {
            this.state = state;
            this.snapshot = snapshot;
            this.lastUseNanos = nowNanos;
        }
    }

    ChecksumSource(NodeContext context, ReplicaRegistry replicas) {
        this.context = context;
        this.replicas = replicas;
    }

    void captureState(ArcStateMachine machine) {
        ArcState state = machine.getState();
        for (Capture capture : List.copyOf(captures.values())) {
            if (capture.state.arc().id() == state.arc().id()
                    && context.getNanos() - capture.lastUseNanos > SUPERSEDED_TIMEOUT_NANOS) {
                releaseCapture(capture);
            }
        }
        Capture previous = captures.put(
                new CaptureKey(state.arc().id(), state.appliedIndex()),
                new Capture(state, context.store().openSnapshot(), context.getNanos()));
        if (previous != null) {
            previous.snapshot.close();
        }
    }

    void releaseIdleCaptures() {
        for (Capture capture : List.copyOf(captures.values())) {
            if (context.getNanos() - capture.lastUseNanos > IDLE_TIMEOUT_NANOS) {
                releaseCapture(capture);
            }
        }
    }

    void onRequest(ComputeChecksum request, Consumer<Response> responder) {
        int chunkBytes = context.options().snapshotChunkBytes();
        readCapture(
                new CaptureKey(request.arcId(), request.index()),
                request.term(),
                (view, state) -> computeChecksum(view, state, request, chunkBytes),
                responder);
    }

    void onRequest(RepairRequest.ComputeRowChecksum request, Consumer<Response> responder) {
        int chunkBytes = context.options().snapshotChunkBytes();
        readCapture(
                new CaptureKey(request.arcId(), request.index()),
                request.term(),
                (view, state) -> RowComparison.computeChecksum(view, state, request, chunkBytes),
                responder);
    }

    private void readCapture(
            CaptureKey key, long term, BiFunction<StoreView, ArcState, Response> task, Consumer<Response> responder) {
        ArcReplica replica = replicas.find(key.arcId());
        ArcStateMachine machine = replica == null ? null : replica.findMachine();
        if (replica == null || machine == null) {
            responder.accept(createRefusal(key));
            return;
        }
        replica.observeCommit(key.index(), term);
        replica.await(
                () -> machine.getAppliedIndex() >= key.index(),
                context.getNanos() + CATCH_UP_TIMEOUT_NANOS,
                () -> answerRequest(key, task, responder));
    }

    /** A comparison ends with the last document, or with a failure. */
    private void answerRequest(
            CaptureKey key, BiFunction<StoreView, ArcState, Response> task, Consumer<Response> responder) {
        Capture capture = captures.get(key);
        if (capture == null) {
            responder.accept(createRefusal(key));
            return;
        }
        capture.lastUseNanos = context.getNanos();
        Position end = capture.state.arc().extent().interval().end();
        capture.snapshot.read(DamagedDataException.catchIn(view -> task.apply(view, capture.state)), response -> {
            if (response.isEmpty()
                    || (response.get() instanceof Checksum checksum
                            && checksum.end().equals(end))) {
                releaseCapture(capture);
            }
            responder.accept(response.orElseGet(() -> createRefusal(key)));
        });
    }

    private static Checksum computeChecksum(StoreView view, ArcState state, ComputeChecksum request, int chunkBytes) {
        Extent extent = state.arc().extent();
        Position end =
                Objects.requireNonNullElse(request.end(), extent.interval().end());
        HashStream64 hash = Hashing.xxh3_64().hashStream();
        long byteCount = 0;
        try (DocumentCursor cursor =
                view.openCursor(extent.getKeyPrefix(), new Interval(request.start(), end), false)) {
            for (Position position = cursor.advance(); position != null; position = cursor.advance()) {
                if (request.end() == null && byteCount >= chunkBytes) {
                    end = position;
                    break;
                }
                StoredDocument document = cursor.getDocument();
                hash.putByteArray(position.bytes()).putLong(document.version()).putByteArray(document.json());
                // Release 0.3.1 computes the same checksum, and has no expiry times.
                if (document.expiresAt() != ExpiryTimes.NEVER) {
                    hash.putLong(document.expiresAt());
                }
                byteCount += document.getByteCount();
            }
        }
        return new Checksum(hash.getAsLong(), state.lastVersion(), byteCount, end, extent);
    }

    private void releaseCapture(Capture capture) {
        if (captures.remove(new CaptureKey(capture.state.arc().id(), capture.state.appliedIndex()), capture)) {
            capture.snapshot.close();
        }
    }

    private Response createRefusal(CaptureKey key) {
        return Response.ErrorResponse.of(
                ErrorCode.UNAVAILABLE,
                "node " + context.nodeId() + " cannot read arc " + key.arcId() + " at index " + key.index());
    }
}
