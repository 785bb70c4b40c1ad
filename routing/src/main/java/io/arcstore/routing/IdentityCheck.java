package io.arcstore.routing;

import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.SignedHistory;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps calls away from a node that has the address of a member, but is another node, belongs to another cluster, or is on a fork. Arc
 * ids and epochs do not show that, because they start at the same values in every cluster and repeat on a fork.
 */
final class IdentityCheck {
    private final Dispatcher dispatcher;
    private final RouteTable table;

    IdentityCheck(Dispatcher dispatcher, RouteTable table) {
        this.dispatcher = dispatcher;
        this.table = table;
    }

    /** Returns false if no cluster is known yet, or if {@code request} or its response names the cluster itself. */
    boolean needsClusterId(Request request) {
        return table.findTopology() != null
                && !(request instanceof Request.GetTopology
                        || request instanceof Request.GetNodeStatus
                        || request instanceof Request.DescribeNode
                        || request instanceof Request.Initialize
                        || request instanceof Request.PrepareCreation
                        || request instanceof Request.CompleteCreation);
    }

    /** Returns whether the attempt may go to the node that has accepted its connection. If not, it ends with UNAVAILABLE. */
    boolean admitAttempt(long callId, String nodeId, @Nullable String clusterId, @Nullable SignedHistory history) {
        Attempt attempt = Objects.requireNonNull(dispatcher.findAttempt(callId));
        if (!needsClusterId(attempt.request)) {
            return true;
        }
        String reason = detectMismatch(attempt, Objects.requireNonNull(clusterId), history);
        if (reason == null && attempt.peer.nodeId != null && !attempt.peer.nodeId.equals(nodeId)) {
            reason = "the node at " + attempt.peer.address + " is " + nodeId + ", not " + attempt.peer.nodeId;
        }
        if (reason != null) {
            dispatcher.refuseAttempt(attempt, reason);
        }
        return reason == null;
    }

    /** Returns {@code response}, or a refusal if the node or this router has changed its history since the attempt was sent. */
    Response filterResponse(long callId, Response response, SignedHistory history) {
        Attempt attempt = dispatcher.findAttempt(callId);
        String reason = attempt == null || !needsClusterId(attempt.request)
                ? null
                : detectMismatch(attempt, history.clusterId(), history);
        if (reason == null) {
            return response;
        }
        return Response.ErrorResponse.of(
                provesNoEffect(response) ? ErrorCode.UNAVAILABLE : ErrorCode.OUTCOME_UNKNOWN, reason);
    }

    /** Returns why the node cannot serve {@code attempt}, or null. Such a peer gets only pings, whose answers clear the mark. */
    private @Nullable String detectMismatch(Attempt attempt, String clusterId, @Nullable SignedHistory signed) {
        String reason = table.describeMismatch(
                attempt.peer,
                clusterId,
                signed == null || attempt.call.acceptsDivergentHistory() ? null : signed.history());
        if (reason == null && signed != null && !attempt.call.acceptsDivergentHistory()) {
            reason = describeMissingEpoch(attempt.peer, signed.provisionalEpoch());
        }
        if (reason != null) {
            attempt.peer.mismatchReason = reason;
        } else if (signed != null && attempt.call.scope != null && !attempt.call.acceptsDivergentHistory()) {
            // The history of one caller is not verified, so it must not mark the peer for the others.
            return attempt.call.scope.checkHistory(attempt.peer, signed);
        }
        return reason;
    }

    private @Nullable String describeMissingEpoch(Peer peer, long provisionalEpoch) {
        return provisionalEpoch == 0 || table.getEpoch() <= provisionalEpoch
                ? null
                : peer + " has recovered without the controller at epoch " + provisionalEpoch
                        + ", but this client has seen epoch " + table.getEpoch() + "; see 'arcstore status'";
    }

    private static boolean provesNoEffect(Response response) {
        return response instanceof Response.ReadResult
                || response instanceof Response.TentativeResult
                || response instanceof Response.ProbeResult
                || (response instanceof Response.ErrorResponse error && error.code() != ErrorCode.OUTCOME_UNKNOWN);
    }
}
