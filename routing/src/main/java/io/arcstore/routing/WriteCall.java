package io.arcstore.routing;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Feature;
import io.arcstore.model.Topology;
import io.arcstore.protocol.CallTiming;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.RequestId;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.TransactionHeader;
import io.arcstore.protocol.write.Statement;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The sender's side of the rules of {@link Request.Write}.
 *
 * <p>While {@link #mayBeApplied}, the low watermark never rises, a single-arc write stays one, and only a result or a final
 * refusal is reported. An attempt that was never sent, or whose refusal has arrived, does not count: it had no effect.
 *
 * <p>An unanswered attempt with a stale low watermark cannot be retried. So without a recent one, attempts carry {@link
 * Request.Write#NO_LOW_WATERMARK} until any owner has answered.
 */
final class WriteCall extends ArcCall {
    private static final long NO_ARC = -1;

    /** With the default timeout added, this is the 30 s for which an arc keeps results when it is short of memory. */
    private static final long MAX_LOW_WATERMARK_AGE_NANOS = TimeUnit.SECONDS.toNanos(20);

    /** The time that a leader is given for each byte before another owner gets a copy: 250 ms for 4 MiB. */
    static final long POLL_DELAY_NANOS_PER_BYTE = 60;

    private final RequestId id;
    private final WritePlan plan;
    private long lowWatermark;
    /** The arc of the previous attempt, to whose log {@link #lowWatermark} refers. */
    private long lowWatermarkArcId = NO_ARC;
    /** Never reset, because arcs do not merge. */
    private boolean isCrossArc;

    /** Present once the write is sent as a transaction, and never changed afterwards. */
    private @Nullable Integer deciderIndex;

    WriteCall(RouterContext context, RequestId id, WritePlan plan, long timeoutNanos, Consumer<ArcReply> callback) {
        super(context, ArcTarget.LEADER, timeoutNanos, callback);
        this.id = id.withKey(plan.key());
        this.plan = plan;
    }

    @Override
    Arc findArc() {
        if (plan.isTransaction() && deciderIndex == null) {
            allowSeveralArcs();
        }
        if (!isCrossArc && deciderIndex == null) {
            // Another client may have applied a write with the same key to one arc, before that arc was split.
            Arc arc = mayBeApplied() || plan.key() != null
                    ? context.table().getContaining(plan.statements().get(0).position())
                    : context.table().findEnclosing(plan.statements(), Statement::getInterval);
            if (arc != null) {
                return arc;
            }
            allowSeveralArcs();
        }
        return context.table()
                .getContaining(
                        deciderIndex == null
                                ? plan.getRoot(0)
                                : plan.statements().get(deciderIndex).position());
    }

    /** No attempt so far has had or will have an effect, so the arc that decides can still change. */
    private void allowSeveralArcs() {
        Topology topology = context.table().getTopology();
        if (plan.isTransaction() || topology.isEnabled(Feature.CHANGE_SETS)) {
            deciderIndex = plan.chooseDeciderIndex(
                    root -> topology.countArcs(root) > 1, context.table().getWriteFrequencies());
        } else {
            isCrossArc = true;
        }
    }

    private @Nullable TransactionHeader createHeader(Arc decider) {
        if (deciderIndex == null) {
            return null;
        }
        Map<Long, Arc> arcsById = new LinkedHashMap<>();
        for (Statement statement : plan.statements()) {
            context.table().findOverlapping(statement.getInterval()).forEach(arc -> arcsById.put(arc.id(), arc));
        }
        arcsById.remove(decider.id());
        return new TransactionHeader(
                deciderIndex, context.table().getSeenPositions().listPositions(arcsById.values()));
    }

    @Override
    Request.Write createRequest(Arc arc) {
        boolean isRetry = mayBeApplied();
        // The coordinator arc need not be a child of the previous one, so its first index can be long evicted.
        if (lowWatermarkArcId != NO_ARC
                && lowWatermarkArcId != arc.id()
                && (isRetry || (!isCrossArc && deciderIndex == null))) {
            lowWatermark = Math.min(lowWatermark, arc.firstIndex());
        } else if (!isRetry) {
            Route route = context.table().getRoute(arc);
            boolean isRecent = startNanos - route.lowWatermarkNanos < MAX_LOW_WATERMARK_AGE_NANOS;
            lowWatermark = isRecent ? route.lowWatermark : Request.Write.NO_LOW_WATERMARK;
        }
        lowWatermarkArcId = arc.id();
        return new Request.Write(
                arc.id(),
                arc.getEpoch(),
                id,
                lowWatermark,
                isRetry,
                isCrossArc,
                plan.getRoot(deciderIndex == null ? 0 : deciderIndex),
                plan.mutations(),
                plan.mutations().isEmpty() ? plan.statements() : List.of(),
                createTiming(),
                Request.Write.NO_DEADLINE,
                null,
                null,
                createHeader(arc),
                plan.restoreId());
    }

    @Override
    Request prepareAttempt(Arc arc, Route route, Peer peer, long nowNanos) {
        Request.Write write = createRequest(arc);
        return peer == findRelay(route, nowNanos) ? write.withUnreachableLeader(route.leader) : write;
    }

    /** A larger write that is pending at the leader may be what keeps a slow link silent. */
    @Override
    @Nullable
    Peer findRelay(Route route, long nowNanos) {
        Peer leader = route.follower == null ? null : context.table().findMemberPeer(route.leader);
        if (leader == null
                || leader == route.follower
                || !leader.isUnreachable(nowNanos)
                || !context.table().getTopology().isEnabled(Feature.WRITE_RELAY)
                || (findPendingAttempt(leader) != null
                        && getRequestBytes() >= OwnerSelection.MIN_EXPENSIVE_REQUEST_BYTES)) {
            return null;
        }
        context.monitor().ping(leader, nowNanos);
        return route.follower;
    }

    /** Reserves the last third of the timeout for the refusals of all attempts, unless no refusal can settle the outcome. */
    private @Nullable CallTiming createTiming() {
        long nowNanos = dispatcher.getNanos();
        int ageMillis = toClampedMillis(nowNanos - startNanos);
        if (ageMillis == 0) {
            return null;
        }
        long reservedNanos = hasUnansweredAttempt() ? 0 : getTimeoutNanos() / 3;
        return new CallTiming(ageMillis, toClampedMillis(deadlineNanos - reservedNanos - nowNanos));
    }

    private static int toClampedMillis(long nanos) {
        return (int) Math.max(0, Math.min(TimeUnit.NANOSECONDS.toMillis(nanos), Integer.MAX_VALUE));
    }

    @Override
    long getMinHedgeDelayNanos(Route route) {
        return POLL_DELAY_NANOS_PER_BYTE * getRequestBytes();
    }

    @Override
    long getRequestBytes() {
        return Statement.countBytes(plan.statements());
    }

    @Override
    Response.@Nullable ErrorResponse resolveRefusal(Attempt attempt, Response.ErrorResponse errorResponse) {
        Request.Write write = (Request.Write) attempt.request;
        ErrorCode code = errorResponse.code();
        if (code == ErrorCode.SPANS_ARCS && !write.canSpanArcs()) {
            dismissAttempts();
            selection.clearRefusals();
            allowSeveralArcs();
            return null;
        }
        if (code == ErrorCode.STALE_FLOOR) {
            return resolveStaleLowWatermark(write, errorResponse);
        }
        boolean isRoutingRefusal = isRetryable(code) || code == ErrorCode.SPANS_ARCS;
        if (errorResponse.isFinal()) {
            return isRoutingRefusal && code != ErrorCode.OUTCOME_UNKNOWN
                    ? Response.ErrorResponse.of(ErrorCode.UNAVAILABLE, errorResponse.message())
                    : errorResponse;
        }
        return isRoutingRefusal || mayBeApplied() ? null : errorResponse;
    }

    private Response.@Nullable ErrorResponse resolveStaleLowWatermark(
            Request.Write write, Response.ErrorResponse errorResponse) {
        // A pending attempt can still be answered, with its result or with the proof that it had no effect.
        if (write.isRetry() && hasUnansweredAttempt()) {
            return Response.ErrorResponse.of(
                    ErrorCode.OUTCOME_UNKNOWN,
                    "an attempt had no answer, and arc " + write.arcId()
                            + " no longer records results since low watermark " + write.lowWatermark());
        }
        // The route now has the index of the refusal, which the next attempt takes.
        if (!mayBeApplied() && errorResponse.appliedIndex() > write.lowWatermark()) {
            selection.clearRefusals();
        }
        return null;
    }
}
