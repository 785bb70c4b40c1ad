package io.arcstore.server.audit;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Topology;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import java.net.SocketAddress;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Records the requests of one native connection. It belongs to the loop of that connection. */
public final class SessionAuditor {
    /** The request had no effect, and the client sends it again. */
    private static final Set<ErrorCode> REDIRECTIONS =
            EnumSet.of(ErrorCode.NOT_OWNER, ErrorCode.STALE_EPOCH, ErrorCode.STALE_FLOOR, ErrorCode.SPANS_ARCS);

    private static final long REPETITION_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final AuditLog log;
    private final String tokenName;
    private final @Nullable SocketAddress peer;
    private final Supplier<@Nullable Topology> topology;
    private final Set<List<Object>> recordedSteps = new HashSet<>();
    private long intervalStartNanos = System.nanoTime();

    public SessionAuditor(
            AuditLog log, String tokenName, @Nullable SocketAddress peer, Supplier<@Nullable Topology> topology) {
        this.log = log;
        this.tokenName = tokenName;
        this.peer = peer;
        this.topology = topology;
    }

    /** Is called before an authorized request runs, while the topology still has what it deletes. */
    public List<AuditEvent> listEvents(Request request) {
        return RequestEvents.listEvents(request, topology);
    }

    /** Records the refusal if it is one of authorization. */
    public void recordRefusal(Request request, ErrorCode code) {
        if (AuditLog.isAuthorizationRefusal(code)) {
            log.addRecord(
                    AuditEvent.ofRefusal(RequestEvents.formatAction(request), _ -> {}), tokenName, peer, code.name());
        }
    }

    /** {@code events} is the result of {@link #listEvents}. */
    public void recordResponse(Request request, List<AuditEvent> events, Response response) {
        // Here, UNAUTHENTICATED concerns a token that the request asks about.
        if (response instanceof Response.ErrorResponse error && error.code() == ErrorCode.FORBIDDEN) {
            recordRefusal(request, error.code());
        } else if (!events.isEmpty()
                && !(response instanceof Response.ErrorResponse error && REDIRECTIONS.contains(error.code()))) {
            String outcome = describeOutcome(response);
            for (AuditEvent event : events) {
                Object key = RequestEvents.findRepetitionKey(request, event);
                if (key == null || addStep(List.of(key, outcome))) {
                    log.addRecord(event, tokenName, peer, outcome);
                }
            }
        }
    }

    /** Returns whether {@code step} is the first of its kind in the current interval. */
    private boolean addStep(List<Object> step) {
        long nowNanos = System.nanoTime();
        if (nowNanos - intervalStartNanos >= REPETITION_INTERVAL_NANOS) {
            intervalStartNanos = nowNanos;
            recordedSteps.clear();
        }
        return recordedSteps.add(step);
    }

    private static String describeOutcome(Response response) {
        return switch (response) {
            case Response.ErrorResponse error -> error.code().name();
            case ControllerResponse.ResumeRefused _ -> ErrorCode.RESUME_REFUSED.name();
            case Response.PositionRefusal refusal ->
                (refusal.isApplied() ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.UNAVAILABLE).name();
            default -> AuditLog.SUCCESS;
        };
    }
}
