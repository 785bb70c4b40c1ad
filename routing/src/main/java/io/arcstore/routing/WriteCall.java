package io.arcstore.routing;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.CallTiming;
import io.arcstore.protocol.Mutation;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.RequestId;
import io.arcstore.protocol.Response;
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
    private static final long POLL_DELAY_NANOS_PER_BYTE = 60;

    private final RequestId id;
    private final WritePlan plan;
    private long lowWatermark;
    /** The arc of the previous attempt, to whose log {@link #lowWatermark} refers. */
    private long lowWatermarkArcId = NO_ARC;
    /** Never reset, because arcs do not merge. */
    private boolean isCrossArc;

    WriteCall(RouterContext context, RequestId id, WritePlan plan, long timeoutNanos, Consumer<ArcReply> callback) {
        super(context, ArcTarget.LEADER, timeoutNanos, callback);
        this.id = id.withKey(plan.key());
        this.plan = plan;
    }

    @Override
    Arc findArc() {
        if (!isCrossArc) {
            // Another client may have applied a write with the same key to one arc, before that arc was split.
            Arc arc = mayBeApplied() || plan.key() != null
                    ? context.table().getContaining(plan.mutations().get(0).position())
                    : context.table().findEnclosing(plan.mutations(), Mutation::getInterval);
            if (arc != null) {
                return arc;
            }
            isCrossArc = true;
        }
        return context.table().getContaining(plan.root());
    }

    @Override
    Request createRequest(Arc arc) {
        boolean isRetry = mayBeApplied();
        // The coordinator arc need not be a child of the previous one, so its first index can be long evicted.
        if (lowWatermarkArcId != NO_ARC && lowWatermarkArcId != arc.id() && (isRetry || !isCrossArc)) {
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
                plan.root(),
                plan.mutations(),
                createTiming(),
                Request.Write.NO_DEADLINE);
    }

    /** Reserves the last third of the timeout for the refusals of all attempts, unless no refusal can settle the outcome. */
    private @Nullable CallTiming createTiming() {
        long nowNanos = dispatcher.getNanos();
        int ageMillis = toClampedMillis(nowNanos - startNanos);
        if (ageMillis == 0
                || context.table().getTopology().getCluster().getVersion().enabled() < CallTiming.FORMAT_VERSION) {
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
        return Mutation.countBytes(plan.mutations());
    }

    @Override
    Response.@Nullable ErrorResponse resolveRefusal(Attempt attempt, Response.ErrorResponse errorResponse) {
        Request.Write write = (Request.Write) attempt.request;
        ErrorCode code = errorResponse.code();
        if (code == ErrorCode.SPANS_ARCS && !write.isCrossArc()) {
            dismissAttempts();
            selection.clearRefusals();
            isCrossArc = true;
            return null;
        }
        if (code == ErrorCode.STALE_FLOOR) {
            return resolveStaleLowWatermark(write, errorResponse);
        }
        boolean isRoutingRefusal = isRetryable(code) || code == ErrorCode.SPANS_ARCS;
        if (errorResponse.isFinal() && code != ErrorCode.OUTCOME_UNKNOWN) {
            return isRoutingRefusal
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
