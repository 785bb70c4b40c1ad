package io.arcstore.routing;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Asks the given peers in turn, and then again, until one supplies a result. It does not wait long for any of them. */
abstract class AnyNodeCall extends Call {
    private static final long NEXT_PEER_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** How long the other seeds have to contradict the first answer to a client that knows no cluster yet. */
    static final long OTHER_SEEDS_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final String subject;
    private final List<Peer> peers;
    private final Consumer<ArcstoreException> onFailure;
    private final Set<Peer> refusingPeers = new HashSet<>();
    private int nextIndex;
    private boolean hasAskedAllPeers;
    private @Nullable ArcstoreException tokenRefusal;
    private long tokenRefusalNanos;
    private long nextAttemptNanos;
    private String lastProblem = "";

    /** {@code subject} names the result in an error message. */
    AnyNodeCall(
            Dispatcher dispatcher,
            String subject,
            List<Peer> peers,
            long timeoutNanos,
            Consumer<ArcstoreException> onFailure) {
        super(dispatcher, timeoutNanos);
        this.subject = subject;
        this.peers = peers;
        this.onFailure = onFailure;
    }

    abstract Request createRequest();

    /** Handles a response that is not a refusal. It either finishes the call or calls {@link #skipPeer}. */
    abstract void onResult(Peer peer, Response response);

    /** Returns whether the refusals of the token so far end the call. One may come from another cluster, or from a node that a rotation skipped. */
    boolean isTokenRefusalFinal() {
        return false;
    }

    final int countRefusingPeers() {
        return refusingPeers.size();
    }

    @Override
    final long advance(long nowNanos) {
        if (tokenRefusal != null
                && (isTokenRefusalFinal()
                        || (hasAskedAllPeers && pendingAttempts.isEmpty())
                        || nowNanos - tokenRefusalNanos >= OTHER_SEEDS_TIMEOUT_NANOS)) {
            fail(tokenRefusal);
            return deadlineNanos;
        }
        if (nowNanos >= nextAttemptNanos && !peers.isEmpty()) {
            Peer peer = peers.get(nextIndex);
            nextIndex = (nextIndex + 1) % peers.size();
            hasAskedAllPeers |= nextIndex == 0;
            nextAttemptNanos = nowNanos + NEXT_PEER_DELAY_NANOS;
            Attempt pending = findPendingAttempt(peer);
            if (pending == null || nowNanos - pending.sentNanos >= (deadlineNanos - startNanos) / 3) {
                dispatcher.send(this, peer, createRequest(), null, nowNanos);
            }
        }
        return nextAttemptNanos;
    }

    @Override
    final void onResponse(Attempt attempt, Response response, long nowNanos) {
        if (!(response instanceof Response.ErrorResponse errorResponse)) {
            onResult(attempt.peer, response);
            return;
        }
        String problem = attempt.peer + ": " + errorResponse.message();
        if (errorResponse.code() == ErrorCode.UNAUTHENTICATED || errorResponse.code() == ErrorCode.FORBIDDEN) {
            refusingPeers.add(attempt.peer);
            if (tokenRefusal == null) {
                tokenRefusal = new ArcstoreException(errorResponse.code(), problem);
                tokenRefusalNanos = nowNanos;
            }
        }
        skipPeer(problem);
    }

    @Override
    final void onFailure(Attempt attempt, boolean mayHaveArrived) {
        skipPeer(attempt.peer.describeFailure(mayHaveArrived));
    }

    @Override
    final void onAbort(String cause) {
        fail(
                tokenRefusal != null
                        ? tokenRefusal
                        : new ArcstoreException(
                                ErrorCode.UNAVAILABLE,
                                "the cluster is stopped or unreachable: no node supplied " + subject + " " + cause
                                        + lastProblem));
    }

    final void skipPeer(String problem) {
        lastProblem = "; " + problem;
        if (nextIndex != 0) {
            nextAttemptNanos = 0;
        }
    }

    private void fail(ArcstoreException failure) {
        dispatcher.finish(this);
        onFailure.accept(failure);
    }
}
