package io.arcstore.routing;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Topology;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Asks the given peers in turn, and then again, until one supplies its topology. It does not wait long for any of them. */
final class TopologyCall extends Call {
    private static final long NEXT_PEER_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final RouteTable table;
    private final List<Peer> peers;
    private final Consumer<Topology> onSuccess;
    private final Consumer<ArcstoreException> onFailure;
    private int nextIndex;
    private long nextAttemptNanos;
    private String lastProblem = "";

    TopologyCall(
            Dispatcher dispatcher,
            RouteTable table,
            List<Peer> peers,
            long timeoutNanos,
            Consumer<Topology> onSuccess,
            Consumer<ArcstoreException> onFailure) {
        super(dispatcher, timeoutNanos);
        this.table = table;
        this.peers = peers;
        this.onSuccess = onSuccess;
        this.onFailure = onFailure;
    }

    @Override
    long advance(long nowNanos) {
        if (nowNanos >= nextAttemptNanos && !peers.isEmpty()) {
            Peer peer = peers.get(nextIndex);
            nextIndex = (nextIndex + 1) % peers.size();
            nextAttemptNanos = nowNanos + NEXT_PEER_DELAY_NANOS;
            Attempt pending = findPendingAttempt(peer);
            if (pending == null || nowNanos - pending.sentNanos >= (deadlineNanos - startNanos) / 3) {
                dispatcher.send(this, peer, new Request.GetTopology(table.getEpoch()), null, nowNanos);
            }
        }
        return nextAttemptNanos;
    }

    @Override
    void onResponse(Attempt attempt, Response response, long nowNanos) {
        if (response instanceof Response.TopologyResult result) {
            table.applyDelta(result.delta());
            String clusterId = table.getTopology().getClusterId();
            if (result.delta().clusterId().equals(clusterId)) {
                dispatcher.finish(this);
                onSuccess.accept(table.getTopology());
            } else {
                skipPeer(attempt.peer + " belongs to cluster " + result.delta().clusterId() + ", not " + clusterId);
            }
        } else if (response instanceof Response.Refusal refusal) {
            if (refusal.code() == ErrorCode.UNAUTHENTICATED || refusal.code() == ErrorCode.FORBIDDEN) {
                fail(refusal.code(), attempt.peer + ": " + refusal.message());
            } else {
                skipPeer(attempt.peer + ": " + refusal.message());
            }
        }
    }

    @Override
    void onFailure(Attempt attempt, boolean mayHaveArrived) {
        skipPeer(attempt.peer.describeFailure(mayHaveArrived));
    }

    @Override
    void onAbort(String cause) {
        fail(
                ErrorCode.UNAVAILABLE,
                "the cluster is stopped or unreachable: no node supplied the topology " + cause + lastProblem);
    }

    private void skipPeer(String problem) {
        lastProblem = "; " + problem;
        if (nextIndex != 0) {
            nextAttemptNanos = 0;
        }
    }

    private void fail(ErrorCode code, String message) {
        dispatcher.finish(this);
        onFailure.accept(new ArcstoreException(code, message));
    }
}
