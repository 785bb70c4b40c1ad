package io.arcstore.routing;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Placement;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.SignedPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A call to an arc. Each attempt is built from the newest descriptor, and each response improves the routes. */
abstract class ArcCall extends Call {
    /** The age at which a call suspects its topology although no node has shown a newer one. */
    private static final long REFRESH_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    final RouterContext context;
    final OwnerSelection selection;
    private final ArcTarget target;
    private final Consumer<ArcReply> callback;
    private final List<String> contactedNodes = new ArrayList<>(2);
    private @Nullable Arc lastArc;
    private List<Peer> tokenRefusers = List.of();
    private boolean hasUnansweredAttempt;
    private boolean isLastRefusalForMemory;
    private @Nullable String lastProblem;

    ArcCall(RouterContext context, ArcTarget target, long timeoutNanos, Consumer<ArcReply> callback) {
        super(context.dispatcher(), timeoutNanos);
        this.context = context;
        this.target = target;
        this.selection = target == ArcTarget.LEADER
                ? new LeaderSelection(context, startNanos)
                : new HedgedSelection(context, startNanos);
        this.callback = callback;
    }

    /** Returns the newest descriptor of the arc that the next attempt addresses. */
    abstract Arc findArc();

    /** Builds an attempt that is sent at once, or returns null to end the call with STALE_EPOCH. */
    abstract @Nullable Request createRequest(Arc arc);

    /** Like {@link #createRequest}, for a call whose request depends on the {@code peer} that gets it. */
    @Nullable
    Request prepareAttempt(Arc arc, Route route, Peer peer, long nowNanos) {
        return createRequest(arc);
    }

    /** Handles a response that is not an error. */
    void onResult(Attempt attempt, Arc arc, Response response, long nowNanos) {
        complete(arc, response);
    }

    /** Returns the refusal that ends the call, or null to go on. */
    Response.@Nullable ErrorResponse resolveRefusal(Attempt attempt, Response.ErrorResponse errorResponse) {
        boolean mayHedgeSucceed = errorResponse.code() == ErrorCode.OVERLOADED && !pendingAttempts.isEmpty();
        return isRetryable(errorResponse.code()) || mayHedgeSucceed ? null : errorResponse;
    }

    /** Returns whether an attempt is pending, was lost, or was answered with OUTCOME_UNKNOWN. */
    final boolean mayBeApplied() {
        return hasUnansweredAttempt
                || (!pendingAttempts.isEmpty() && pendingAttempts.stream().anyMatch(Attempt::canTakeEffect));
    }

    /** Returns whether an attempt was lost or answered with OUTCOME_UNKNOWN, so that no answer will settle it. */
    final boolean hasUnansweredAttempt() {
        return hasUnansweredAttempt;
    }

    /** Records the proof that no attempt so far has had or will have an effect. */
    final void dismissAttempts() {
        hasUnansweredAttempt = false;
        dispatcher.abandonAttempts(this);
    }

    /** Returns whether the call ends with OVERLOADED before it is sent to a peer that would answer too late. */
    boolean isRefusedByLongQueue() {
        return true;
    }

    static boolean isRetryable(ErrorCode code) {
        return isLeadershipDoubtful(code) || code == ErrorCode.STALE_EPOCH;
    }

    @Override
    long advance(long nowNanos) {
        Arc arc = findArc();
        boolean isFirstAttempt = lastArc == null;
        if (!isLastArc(arc)) {
            selection.clearRefusals();
        }
        lastArc = arc;
        Route route = context.table().getRoute(arc);
        Peer peer = selection.selectPeer(this, route, nowNanos);
        if (peer != null) {
            if (isFirstAttempt && isRefusedByLongQueue() && peer.queue.isTooLong(getTimeoutNanos(), nowNanos)) {
                complete(
                        arc,
                        Response.ErrorResponse.of(
                                ErrorCode.OVERLOADED, peer + " has more requests than it can answer in time"));
                return deadlineNanos;
            }
            Request request = prepareAttempt(arc, route, peer, nowNanos);
            if (request == null) {
                complete(arc, Response.ErrorResponse.of(ErrorCode.STALE_EPOCH, "arc " + arc.id() + " has changed"));
                return deadlineNanos;
            }
            dispatcher.send(this, peer, context.table().getSeenPositions().addPosition(request, arc), arc, nowNanos);
        }
        if (selection.retries.isInOutage(route, nowNanos)) {
            context.monitor().refreshTopologyInOutage(nowNanos);
        } else if (pendingAttempts.isEmpty() || nowNanos - startNanos >= REFRESH_AGE_NANOS) {
            context.monitor().refreshTopology(null, nowNanos);
        }
        return selection.getWakeNanos(this, nowNanos);
    }

    @Override
    final void onResponse(Attempt attempt, Response response, long nowNanos) {
        Arc arc = Objects.requireNonNull(attempt.arc);
        if (response instanceof Response.PositionRefusal refusal) {
            // A node that is cut off from its peers is behind in all its arcs, and its probes confirm no read either.
            attempt.peer.readScore.recordAttempt(TailScore.SLOW, nowNanos);
            attempt.peer.probeScore.recordAttempt(TailScore.SLOW, nowNanos);
            Arc refusing = refusal.partArcId() == null
                    ? arc
                    : Objects.requireNonNullElse(findDescriptor(refusal.partArcId()), arc);
            onResponse(attempt, context.monitor().reportRefusedPosition(refusing, refusal, nowNanos), nowNanos);
            return;
        }
        context.table().getSeenPositions().recordResponse(arc, response);
        Route route = context.table().getRoute(arc);
        recordContact(attempt.peer);
        if (response instanceof Response.ErrorResponse received) {
            received.nodes().forEach(this::recordNode);
            Response.ErrorResponse errorResponse = deferTokenRefusal(attempt.peer, arc, received);
            learnProgress(attempt, route, errorResponse.topologyEpoch(), errorResponse.appliedIndex(), nowNanos);
            learnRoutes(attempt, route, errorResponse);
            hasUnansweredAttempt |= errorResponse.code() == ErrorCode.OUTCOME_UNKNOWN;
            isLastRefusalForMemory = errorResponse.code() == ErrorCode.NO_READ_MEMORY;
            lastProblem = attempt.peer + " answered " + errorResponse.code() + ": " + errorResponse.message();
            if (errorResponse.code() != ErrorCode.STALE_EPOCH || isLastArc(arc)) {
                selection.onRefusal(this, attempt.peer, nowNanos);
            }
            if (isUnserved(errorResponse.code())) {
                selection.retries.recordRefusal(route, nowNanos);
            }
            if (target == ArcTarget.ANY_OWNER && isLeadershipDoubtful(errorResponse.code())) {
                route.excludePeer(attempt.peer, nowNanos);
            }
            Response.ErrorResponse outcome = resolveRefusal(attempt, errorResponse);
            if (outcome != null) {
                complete(arc, outcome);
            }
            return;
        }
        if (response instanceof Response.ReadResult result) {
            learnProgress(attempt, route, result.topologyEpoch(), result.appliedIndex(), nowNanos);
        } else if (response instanceof Response.TentativeResult tentative) {
            learnProgress(
                    attempt,
                    route,
                    tentative.result().topologyEpoch(),
                    tentative.result().appliedIndex(),
                    nowNanos);
        } else if (response instanceof Response.WriteResult result) {
            // It may be lower, after the arc has lost entries. A watermark above the log would hide an eviction.
            route.lowWatermark = result.appliedIndex();
            learnProgress(attempt, route, result.topologyEpoch(), result.appliedIndex(), nowNanos);
            for (SignedPosition write : result.partPositions()) {
                Arc written = findDescriptor(write.position().arcId());
                if (written != null) {
                    context.table().getSeenPositions().recordPartPosition(written, write);
                }
            }
        }
        selection.onResult(attempt, response, route, nowNanos);
        onResult(attempt, arc, response, nowNanos);
    }

    @Override
    final void onFailure(Attempt attempt, boolean mayHaveArrived) {
        lastProblem = attempt.peer.describeFailure(mayHaveArrived);
        if (mayHaveArrived) {
            hasUnansweredAttempt |= attempt.canTakeEffect();
            recordUnansweredAttempt(attempt);
        }
    }

    @Override
    final void onAbort(String cause) {
        Arc arc = findArc();
        ErrorCode code = ErrorCode.UNAVAILABLE;
        if (isLastRefusalForMemory) {
            code = ErrorCode.NO_READ_MEMORY;
        } else if (target == ArcTarget.LEADER && mayBeApplied()) {
            code = ErrorCode.OUTCOME_UNKNOWN;
        }
        String name = arc.id() == Arc.CONTROLLER_ID ? "the controller" : "arc " + arc.id();
        for (Peer peer : context.table().getCandidates(context.table().getRoute(arc))) {
            lastProblem = lastProblem == null ? peer.mismatchReason : lastProblem;
        }
        String message = "no result from " + name + " on " + arc.owners() + " " + cause;
        complete(arc, Response.ErrorResponse.of(code, lastProblem == null ? message : message + "; " + lastProblem));
    }

    /** A node that a rotation skipped refuses the valid root token, so it counts as unavailable until a majority of the owners agrees. */
    private Response.ErrorResponse deferTokenRefusal(Peer peer, Arc arc, Response.ErrorResponse errorResponse) {
        if (errorResponse.code() != ErrorCode.UNAUTHENTICATED) {
            return errorResponse;
        }
        tokenRefusers = Stream.concat(tokenRefusers.stream(), Stream.of(peer))
                .distinct()
                .toList();
        return tokenRefusers.size() > arc.owners().size() / 2
                ? errorResponse
                : Response.ErrorResponse.of(ErrorCode.UNAVAILABLE, errorResponse.message());
    }

    private @Nullable Arc findDescriptor(long arcId) {
        Placement placement = context.table().getTopology().findPlacement(arcId);
        return placement == null ? null : placement.arc();
    }

    private boolean isLastArc(Arc arc) {
        return lastArc != null && arc.id() == lastArc.id() && arc.revision() == lastArc.revision();
    }

    private void learnProgress(Attempt attempt, Route route, long topologyEpoch, long appliedIndex, long nowNanos) {
        route.lowWatermark = Math.max(route.lowWatermark, appliedIndex);
        if (appliedIndex > 0) {
            route.lowWatermarkNanos = nowNanos;
        }
        if (topologyEpoch > context.table().getEpoch()) {
            context.monitor().refreshTopology(attempt.peer, nowNanos);
        }
    }

    private void learnRoutes(Attempt attempt, Route route, Response.ErrorResponse errorResponse) {
        errorResponse.routes().forEach(context.table()::learnDescriptor);
        String nodeId = attempt.peer.nodeId;
        if (errorResponse.leaderHint() != null) {
            route.setLeader(errorResponse.leaderHint());
            route.follower = errorResponse.leaderHint().equals(nodeId) ? route.follower : attempt.peer;
        } else if (isLeadershipDoubtful(errorResponse.code())) {
            route.follower = route.follower == attempt.peer ? null : route.follower;
            if (Objects.equals(route.leader, nodeId)) {
                route.setLeader(null);
            }
        } else if (target == ArcTarget.LEADER && errorResponse.code() != ErrorCode.STALE_EPOCH) {
            route.setLeader(nodeId);
        }
        // The leader of an arc is the best guess for the child arcs that were split from it.
        for (Arc arc : errorResponse.routes()) {
            Route childArc = context.table().getRoute(arc);
            if (childArc.leader == null
                    && route.leader != null
                    && childArc.arc.owners().contains(route.leader)) {
                childArc.setLeader(route.leader);
            }
        }
    }

    private static boolean isUnserved(ErrorCode code) {
        return isRetryable(code) || code == ErrorCode.OVERLOADED;
    }

    private static boolean isLeadershipDoubtful(ErrorCode code) {
        return code == ErrorCode.NOT_OWNER
                || code == ErrorCode.UNAVAILABLE
                || code == ErrorCode.NO_READ_MEMORY
                || code == ErrorCode.OUTCOME_UNKNOWN;
    }

    final void recordContact(Peer peer) {
        recordNode(peer.nodeId);
    }

    /** Records the nodes that {@code attempt}, whose answer the call will not get, may have reached. */
    void recordUnansweredAttempt(Attempt attempt) {
        recordContact(attempt.peer);
    }

    final void recordNode(@Nullable String nodeId) {
        if (nodeId != null && !contactedNodes.contains(nodeId)) {
            contactedNodes.add(nodeId);
        }
    }

    void complete(Arc arc, Response response) {
        if (!(response instanceof Response.ErrorResponse error && isUnserved(error.code()))) {
            selection.retries.recordAnswer(context.table().getRoute(arc), dispatcher.getNanos());
        }
        pendingAttempts.forEach(this::recordUnansweredAttempt);
        dispatcher.finish(this);
        callback.accept(new ArcReply(arc, response, contactedNodes));
    }
}
