package io.arcstore.routing;

import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The probes of one {@link ReadCall} to one arc. A late or failed probe is repeated at another voter, without the read. */
final class ProbeCall extends Call {
    /** A node prefers the voter of its last probe unless that is clearly slower, so that more probes share a message. */
    private static final double SHARED_MESSAGE_GAIN = 0.05;

    final Route route;
    final List<Peer> probedPeers = new ArrayList<>(2);

    private final List<Answer> answers = new ArrayList<>(2);
    private final RouterContext context;
    private final ReadCall read;
    private final Request.Probe request;

    record Answer(Peer peer, Response.ProbeResult result) {}

    ProbeCall(ReadCall read, Route route, Request.Probe request) {
        super(read.dispatcher, read.startNanos, read.getTimeoutNanos());
        this.context = read.context;
        this.read = read;
        this.route = route;
        this.request = request;
    }

    /** Returns a voter whose probe can confirm a result of {@code reader}, and probes one if necessary. Returns null if none is available. */
    @Nullable
    Peer probeVoterFor(Peer reader, long nowNanos) {
        Answer answer = findAnswerFor(reader);
        if (answer != null) {
            return answer.peer();
        }
        for (int index = pendingAttempts.size() - 1; index >= 0; index--) {
            if (pendingAttempts.get(index).peer != reader) {
                return pendingAttempts.get(index).peer;
            }
        }
        Peer voter = selectVoter(reader, nowNanos);
        if (voter != null) {
            sendProbe(voter, nowNanos);
            dispatcher.start(this, nowNanos);
        }
        return voter;
    }

    boolean confirmsResult(Response.TentativeResult tentative) {
        for (int index = 0; index < answers.size(); index++) {
            if (tentative.isConfirmedBy(answers.get(index).result())) {
                return true;
            }
        }
        return false;
    }

    /** Returns an answer from another peer than {@code reader}, or null. */
    @Nullable
    Answer findAnswerFor(Peer reader) {
        for (int index = 0; index < answers.size(); index++) {
            if (answers.get(index).peer() != reader) {
                return answers.get(index);
            }
        }
        return null;
    }

    @Override
    long advance(long nowNanos) {
        if (pendingAttempts.isEmpty()) {
            return deadlineNanos;
        }
        Attempt newest = getNewestAttempt();
        HedgePolicy hedgePolicy = context.hedgePolicy();
        long delayNanos = hedgePolicy.getDelayNanos();
        if (context.monitor().checkLateness(newest, newest.peer.probeScore, delayNanos, nowNanos)) {
            Peer voter = selectVoter(null, nowNanos);
            if (voter != null && hedgePolicy.allowsHedge(newest, voter, nowNanos)) {
                hedgePolicy.recordHedge();
                sendProbe(voter, nowNanos);
            }
        }
        return getNewestAttempt().getNextCheckNanos(delayNanos, nowNanos);
    }

    @Override
    void onResponse(Attempt attempt, Response response, long nowNanos) {
        if (response instanceof Response.ProbeResult result) {
            context.monitor().recordProbe(attempt.peer, nowNanos - attempt.sentNanos, nowNanos);
            context.hedgePolicy().recordAnswer(attempt, attempt.peer.probeScore, nowNanos);
            attempt.peer.isReportedSlow = result.isNodeSlow();
            answers.add(new Answer(attempt.peer, result));
            read.onProbeEnded(nowNanos);
        } else if (response instanceof Response.ErrorResponse error && ArcCall.isRetryable(error.code())) {
            route.excludePeer(attempt.peer, nowNanos);
            replaceProbe(nowNanos);
        } else {
            read.onProbeEnded(nowNanos);
        }
    }

    @Override
    void onFailure(Attempt attempt, boolean mayHaveArrived) {
        replaceProbe(dispatcher.getNanos());
    }

    @Override
    void onAbort(String cause) {
        dispatcher.finish(this);
    }

    private void replaceProbe(long nowNanos) {
        Peer voter = selectVoter(null, nowNanos);
        if (voter != null) {
            sendProbe(voter, nowNanos);
        }
        read.onProbeEnded(nowNanos);
    }

    /** Among equals it selects the last in the read order, so that a hedged read goes to the second and needs no new probe. */
    private @Nullable Peer selectVoter(@Nullable Peer reader, long nowNanos) {
        List<Peer> peers = context.table().getReadOrder(route);
        Peer best = null;
        double bestCost = Double.POSITIVE_INFINITY;
        for (int index = Math.min(peers.size(), route.arc.owners().size()) - 1; index >= 0; index--) {
            Peer peer = peers.get(index);
            if (peer == reader || probedPeers.contains(peer) || read.isReader(peer)) {
                continue;
            }
            if (!peer.isConnected()) {
                // This also spares a later hedge the connection and its handshake.
                context.monitor().ping(peer, nowNanos);
                continue;
            }
            context.monitor().pingIfUnhealthy(peer, nowNanos);
            double cost = OwnerRanking.getVoterCost(peer, route, index, nowNanos);
            cost -= peer == context.table().lastLocalVoter ? SHARED_MESSAGE_GAIN : 0;
            if (cost < bestCost && !peer.isSilent() && peer.queue.isShort()) {
                best = peer;
                bestCost = cost;
            }
        }
        return best;
    }

    private void sendProbe(Peer voter, long nowNanos) {
        probedPeers.add(voter);
        if (context.table().localNodeId != null) {
            context.table().lastLocalVoter = voter;
        }
        dispatcher.send(this, voter, request, null, nowNanos);
    }
}
