package io.arcstore.node.crossarc;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Position;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.port.ReplyChannel;
import io.arcstore.node.read.ArcScanner;
import io.arcstore.node.read.ReadMemory;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/**
 * Repeats a {@link ReadAttempt} until one validates: with longer commit pauses after a conflict, and with a larger
 * reservation after a result that did not fit. It pauses no commits and holds no reservation while it waits for memory.
 */
final class ReadRound implements ReadMemory.Requester {
    private static final int MAX_ATTEMPTS = 8;
    private static final long LAYOUT_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private final ReadAttempt.Services services;
    private final NodeContext context;
    private final ReadMemory memory;
    private final CommitPausePolicy commitPausePolicy;
    private final Query query;
    private final ReplyChannel channel;
    private final BiConsumer<Response, Runnable> callback;
    private long reservedBytes;
    private Runnable releaseAction = () -> {};
    private int attemptIndex;

    record Query(ArcReplica coordinatorArc, Position root, List<Scan> scans) {
        Response createRefusal(String nodeId, ErrorCode code, String reason) {
            return Response.ErrorResponse.of(
                    code, "node " + nodeId + " " + reason + " arc " + coordinatorArc.getArcId());
        }
    }

    /** {@code callback} gets the response, and the action that releases its memory. */
    ReadRound(
            ReadAttempt.Services services,
            ReadMemory memory,
            CommitPausePolicy commitPausePolicy,
            Query query,
            ReplyChannel channel,
            BiConsumer<Response, Runnable> callback) {
        this.services = services;
        this.context = services.context();
        this.memory = memory;
        this.commitPausePolicy = commitPausePolicy;
        this.query = query;
        this.channel = channel;
        this.callback = callback;
    }

    void start() {
        reserveAndAttempt(memory.getSmallBytes());
    }

    @Override
    public ReplyChannel getChannel() {
        return channel;
    }

    @Override
    public void onRefused(ErrorCode code, String reason) {
        callback.accept(query.createRefusal(context.nodeId(), code, reason), releaseAction);
    }

    private void reserveAndAttempt(long byteCount) {
        releaseAction.run();
        releaseAction = () -> {};
        memory.reserveBytes(byteCount, reservedBytes > memory.getSmallBytes(), this, release -> {
            reservedBytes = byteCount;
            releaseAction = release;
            startAttempt();
        });
    }

    private void startAttempt() {
        if (attemptIndex == MAX_ATTEMPTS) {
            refuseRead(
                    ErrorCode.UNAVAILABLE,
                    "the partitions of the root changed during " + MAX_ATTEMPTS + " attempts to read them");
            return;
        }
        List<Arc> partitions = services.router().findPartitions(query.root());
        if (partitions == null) {
            attemptIndex++;
            context.scheduler().schedule(LAYOUT_RETRY_NANOS, this::startAttempt);
            return;
        }
        long startNanos = context.getNanos();
        boolean isSequential = reservedBytes == ReadAttempt.SEQUENTIAL_BYTES;
        // A long scan would pause commits for long, so it first tries without a commit pause.
        boolean expectsSinglePartition = attemptIndex == 0 && ArcScanner.isOneLongScan(query.scans());
        new ReadAttempt(
                        services,
                        query.coordinatorArc(),
                        query.root(),
                        commitPausePolicy.getPauseNanos(attemptIndex, isSequential),
                        reservedBytes,
                        response -> {
                            if (!isSequential) {
                                commitPausePolicy.recordAttempt(context.getNanos() - startNanos);
                            }
                            onResponse(response);
                        })
                .start(query.scans(), partitions, expectsSinglePartition);
    }

    private void onResponse(Response response) {
        if (!(response instanceof Response.ErrorResponse errorResponse)) {
            callback.accept(response, releaseAction);
        } else if (errorResponse.code() == ErrorCode.STALE_EPOCH) {
            attemptIndex++;
            context.scheduler().defer(this::startAttempt);
        } else if (errorResponse.code() == ErrorCode.TOO_LARGE && reservedBytes < ReadAttempt.SEQUENTIAL_BYTES) {
            reserveAndAttempt(
                    reservedBytes < memory.getMediumBytes() ? memory.getMediumBytes() : ReadAttempt.SEQUENTIAL_BYTES);
        } else {
            // The hints of a partition would mislead the client about the coordinator arc.
            refuseRead(errorResponse.code(), errorResponse.message());
        }
    }

    private void refuseRead(ErrorCode code, String message) {
        callback.accept(Response.ErrorResponse.of(code, message), releaseAction);
    }
}
