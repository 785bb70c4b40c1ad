package io.arcstore.node.crossarc;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Position;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.read.ArcScanner;
import io.arcstore.node.read.ReadConfirmer;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaSet;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Serves reads that span pieces. Equal reads that arrive during a round share the next one, so the load that a popular
 * page puts on the pieces is bounded. A round repeats its attempt, with longer commit holds, until one validates.
 */
final class ReadCoordinator {
    private static final int MAX_ROUNDS = 128;
    private static final int MAX_WAITING_READS = 2048;
    private static final int MAX_ATTEMPTS = 8;
    private static final long MIN_FIRST_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(8);
    private static final long MAX_FIRST_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(128);
    /** The first hold lasts for this many mean attempts. An attempt releases it earlier when it validates. */
    private static final int HOLD_TO_ATTEMPT_RATIO = 4;

    private static final int MEAN_WINDOW_ATTEMPTS = 8;
    private static final long LAYOUT_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private final NodeContext context;
    private final PieceRouter router;
    private final ReplicaSet replicas;
    private final ReadAttempt.Services services;

    /** For each query with a round in progress, the reads that wait for the next round. */
    private final Map<Query, List<Consumer<Response>>> waitingReads = new HashMap<>();

    private long meanAttemptNanos;

    private record Query(ArcReplica home, Position root, List<Scan> scans) {}

    ReadCoordinator(NodeContext context, ReplicaSet replicas, ReadConfirmer confirmer, PieceRouter router) {
        this.context = context;
        this.router = router;
        this.replicas = replicas;
        this.services =
                new ReadAttempt.Services(context, router, confirmer, new EmptyIntervals(context.scheduler(), router));
    }

    void onRead(Request.Read read, Consumer<Response> responder) {
        context.counters().increment(Counter.CROSS_ARC_READS);
        Query query = new Query(
                Objects.requireNonNull(replicas.find(read.arcId())), Objects.requireNonNull(read.root()), read.scans());
        List<Consumer<Response>> waiting = waitingReads.get(query);
        if (waiting == null ? waitingReads.size() >= MAX_ROUNDS : waiting.size() >= MAX_WAITING_READS) {
            context.counters().increment(Counter.OVERLOAD_REFUSALS);
            responder.accept(Response.Refusal.of(
                    ErrorCode.OVERLOADED, "node " + context.nodeId() + " coordinates too many reads across arcs"));
        } else if (waiting == null) {
            startRound(query, List.of(responder));
        } else {
            waiting.add(responder);
        }
    }

    private void startRound(Query query, List<Consumer<Response>> responders) {
        List<Consumer<Response>> waiting = new ArrayList<>();
        waitingReads.put(query, waiting);
        startAttempt(query, 0, response -> {
            waitingReads.remove(query);
            if (!waiting.isEmpty()) {
                startRound(query, waiting);
            }
            responders.forEach(responder -> responder.accept(response));
        });
    }

    private void startAttempt(Query query, int attemptIndex, Consumer<Response> callback) {
        if (attemptIndex == MAX_ATTEMPTS) {
            callback.accept(Response.Refusal.of(
                    ErrorCode.UNAVAILABLE,
                    "the pieces of the root changed during " + MAX_ATTEMPTS + " attempts to read them"));
            return;
        }
        Runnable retry = () -> startAttempt(query, attemptIndex + 1, callback);
        List<Arc> pieces = router.findPieces(query.root());
        if (pieces == null) {
            context.scheduler().schedule(LAYOUT_RETRY_NANOS, retry);
            return;
        }
        long startNanos = context.getNanos();
        long firstHoldNanos =
                Math.clamp(HOLD_TO_ATTEMPT_RATIO * meanAttemptNanos, MIN_FIRST_HOLD_NANOS, MAX_FIRST_HOLD_NANOS);
        // A long scan would hold commits for long, so it first tries without a hold.
        boolean expectsSinglePiece = attemptIndex == 0 && ArcScanner.isOneLongScan(query.scans());
        Consumer<Response> onResponse = response -> {
            long elapsedNanos = Math.min(context.getNanos() - startNanos, MAX_FIRST_HOLD_NANOS);
            meanAttemptNanos += (elapsedNanos - meanAttemptNanos) / MEAN_WINDOW_ATTEMPTS;
            if (response instanceof Response.Refusal refusal && refusal.code() == ErrorCode.STALE_EPOCH) {
                context.scheduler().defer(retry);
            } else if (response instanceof Response.Refusal refusal) {
                // The hints of a piece would mislead the client about the home arc.
                callback.accept(Response.Refusal.of(refusal.code(), refusal.message()));
            } else {
                callback.accept(response);
            }
        };
        new ReadAttempt(services, query.home(), query.root(), firstHoldNanos << attemptIndex, onResponse)
                .start(query.scans(), pieces, expectsSinglePiece);
    }
}
