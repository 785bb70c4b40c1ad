package io.arcstore.routing;

import io.arcstore.protocol.RequestClass;
import io.arcstore.protocol.Response;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides which node gets the next attempt of one {@link ArcCall}, and when. */
abstract class OwnerSelection {
    private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(8);
    private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final int CALL_AGE_PER_BACKOFF = 32;

    /** Up to this, the backoff grows faster. More early retries would double the load of the nodes that survive a zone. */
    private static final long MAX_EARLY_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

    private static final int CALL_AGE_PER_EARLY_BACKOFF = 4;

    /** A smaller request is repeated without evidence that its earlier attempt is no longer in transit. */
    static final long MIN_EXPENSIVE_REQUEST_BYTES = 1 << 10;

    /** The time that a node is given for each byte of a request after its arrival: 1 s for 4 MiB. */
    private static final long PROCESSING_NANOS_PER_BYTE = 250;

    final RouterContext context;
    final CallRetries retries;
    private List<Peer> refusingPeers = List.of();
    private long refusalsEndNanos;

    OwnerSelection(RouterContext context, long startNanos) {
        this.context = context;
        this.retries = new CallRetries(context.retryBudget(), startNanos);
    }

    /** Returns the peer that gets an attempt now, which it records in {@link #retries}, or null to wait. */
    abstract @Nullable Peer selectPeer(Call call, Route route, long nowNanos);

    /** Returns when {@link #selectPeer} may next have a different answer. */
    abstract long getWakeNanos(Call call, long nowNanos);

    /** Updates the hints after a result. */
    abstract void onResult(Attempt attempt, Response response, Route route, long nowNanos);

    /**
     * Returns the hedge delay if {@code peer} has a long queue, and otherwise 0. That delay is long only if most answers are
     * late, and then frequent checks and polls would only add load. See journal/client-overload.md.
     */
    final long getQueueDelayNanos(Peer peer) {
        return peer.queue.isShort() ? 0 : context.hedgePolicy().getDelayNanos();
    }

    /** Excludes {@code peer} until the call has backed off. */
    final void onRefusal(Call call, Peer peer, long nowNanos) {
        refusingPeers = Stream.concat(refusingPeers.stream(), Stream.of(peer))
                .distinct()
                .toList();
        refusalsEndNanos = nowNanos + drawBackoffNanos(call, nowNanos);
    }

    /** Admits the peers that have refused, because the next request differs from the one they refused. */
    final void clearRefusals() {
        refusingPeers = List.of();
        retries.recordChangedRequest();
    }

    /**
     * Returns whether {@code peer} may get an attempt. A pending one counts as lost after a third of the timeout, or after two
     * thirds in a long queue, which admits a wait of half the timeout.
     */
    final boolean isEligible(Call call, Peer peer, long nowNanos) {
        context.monitor().pingIfUnhealthy(peer, nowNanos);
        if (nowNanos >= refusalsEndNanos) {
            refusingPeers = List.of();
        }
        Attempt pending = call.findPendingAttempt(peer);
        return !peer.isDown() && !refusingPeers.contains(peer) && (pending == null || checkLoss(pending, nowNanos));
    }

    /** A large request or result can still be in transit, until its peer has answered a later request on the same connection. */
    private boolean checkLoss(Attempt attempt, long nowNanos) {
        Peer peer = attempt.peer;
        long overdueNanos = attempt.sentNanos + attempt.call.getTimeoutNanos() * (peer.queue.isShort() ? 1 : 2) / 3;
        if (nowNanos < overdueNanos) {
            return false;
        }
        long requestBytes = attempt.call.getRequestBytes();
        if (requestBytes < MIN_EXPENSIVE_REQUEST_BYTES && context.requestClass() != RequestClass.LARGE) {
            return true;
        } else if (!peer.hasAnsweredRequestSentAfter(overdueNanos)) {
            context.monitor().ping(peer, nowNanos);
            return false;
        } else if (attempt.overtakenNanos < 0) {
            attempt.overtakenNanos = nowNanos;
        }
        return nowNanos - attempt.overtakenNanos >= PROCESSING_NANOS_PER_BYTE * requestBytes;
    }

    /** Returns when a call without a pending attempt is due again. */
    final long getRetryNanos(Call call, long nowNanos) {
        return refusalsEndNanos > nowNanos ? refusalsEndNanos : nowNanos + drawBackoffNanos(call, nowNanos);
    }

    /** The early backoffs are not shortened, because they set the load of a failover. The arrival of calls spreads them. */
    private long drawBackoffNanos(Call call, long nowNanos) {
        long backoffNanos = getBackoffNanos(call, nowNanos);
        return backoffNanos > MAX_EARLY_BACKOFF_NANOS ? context.retryBudget().addJitter(backoffNanos) : backoffNanos;
    }

    static long getBackoffNanos(Call call, long nowNanos) {
        long ageNanos = nowNanos - call.startNanos;
        long earlyBackoffNanos = Math.min(ageNanos / CALL_AGE_PER_EARLY_BACKOFF, MAX_EARLY_BACKOFF_NANOS);
        long lateBackoffNanos = Math.min(ageNanos / CALL_AGE_PER_BACKOFF, MAX_BACKOFF_NANOS);
        return Math.max(MIN_BACKOFF_NANOS, Math.max(earlyBackoffNanos, lateBackoffNanos));
    }
}
