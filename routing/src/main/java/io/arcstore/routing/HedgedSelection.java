package io.arcstore.routing;

import io.arcstore.protocol.RequestClass;
import io.arcstore.protocol.Response;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Selects a reader by the {@link OwnerRanking}, and adds another when the newest attempt is late and the {@link HedgePolicy}
 * allows it, or when that attempt is overdue. Only the reads of a silent node are hedged to a node with a long queue.
 */
final class HedgedSelection extends OwnerSelection {
    private static final long CONNECT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long MAX_SCORED_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final int DELAYS_UNTIL_OVERDUE = 25;
    private static final int READS_PER_CONNECTION_CHECK = 64;
    private static final int CROSS_ARC_SMOOTHING_READS = 8;

    private long minDelayNanos;

    HedgedSelection(RouterContext context, long startNanos) {
        super(context, startNanos);
    }

    @Override
    @Nullable
    Peer selectPeer(Call call, Route route, long nowNanos) {
        minDelayNanos = call.getMinHedgeDelayNanos(route);
        Peer peer = retries.allowsAttempt(route, null, nowNanos) ? selectReader(call, route, nowNanos) : null;
        if (peer != null) {
            retries.recordAttempt(route, null, nowNanos);
        }
        return peer;
    }

    private @Nullable Peer selectReader(Call call, Route route, long nowNanos) {
        if (call.pendingAttempts.isEmpty()) {
            Peer preferred = call.findPreferredReader(route);
            if (preferred != null && isEligible(call, preferred, nowNanos)) {
                return preferred;
            }
            recordMissedRead(route, nowNanos);
            return OwnerRanking.selectReader(this, call, route, nowNanos);
        }
        Attempt newest = call.getNewestAttempt();
        Peer late = newest.peer;
        long ageNanos = nowNanos - newest.sentNanos;
        if (ageNanos < minDelayNanos
                || !context.monitor().checkLateness(newest, late.readScore, getDelayNanos(late), nowNanos)) {
            return null;
        }
        Peer other = OwnerRanking.selectReader(this, call, route, nowNanos);
        if (other == null
                || other.queue.isTooLong(call.getTimeoutNanos(), nowNanos)
                || !(other.queue.isShort() || late.isSilent())
                || (context.requestClass() == RequestClass.LARGE
                        && !LargeHedgePolicy.admitHedge(context.monitor(), call, other, nowNanos))) {
            return null;
        }
        if (context.hedgePolicy().allowsHedge(newest, other, nowNanos)
                || ageNanos >= DELAYS_UNTIL_OVERDUE * context.hedgePolicy().getDelayNanos()) {
            context.hedgePolicy().recordHedge();
            return other;
        }
        return null;
    }

    @Override
    long getWakeNanos(Call call, long nowNanos) {
        if (call.pendingAttempts.isEmpty()) {
            return getRetryNanos(call, nowNanos);
        }
        Attempt newest = call.getNewestAttempt();
        long checkNanos = newest.getNextCheckNanos(getDelayNanos(newest.peer), nowNanos);
        return newest.isLate() ? Math.max(checkNanos, nowNanos + getQueueDelayNanos(newest.peer)) : checkNanos;
    }

    @Override
    void onResult(Attempt attempt, Response response, Route route, long nowNanos) {
        long latencyNanos = nowNanos - attempt.sentNanos;
        boolean isCrossArc = response instanceof Response.ReadResult result
                && result.nodes().size() > route.arc.owners().size();
        long sampleNanos = isCrossArc ? Math.min(latencyNanos, 2 * getDelayNanos(attempt.peer)) : 0;
        route.crossArcLatencyNanos += (sampleNanos - route.crossArcLatencyNanos) / CROSS_ARC_SMOOTHING_READS;
        if (!isCrossArc) {
            context.monitor().recordRead(attempt, nowNanos);
            // A read without a socket says nothing of the time that a probe may take.
            if (!context.table().isLocal(attempt.peer)) {
                context.hedgePolicy().recordAnswer(attempt, attempt.peer.readScore, nowNanos);
            }
            context.hedgePolicy().addCredit();
        }
        if (route.readCount++ % READS_PER_CONNECTION_CHECK == 0) {
            connectToOwners(route, nowNanos);
        }
    }

    /** Spares a later hedge the connection and its handshake. */
    private void connectToOwners(Route route, long nowNanos) {
        for (Peer peer : context.table().getCandidates(route)) {
            if (!peer.isConnected()) {
                context.monitor().ping(peer, nowNanos);
            }
        }
    }

    /**
     * Counts a read that avoids its first reader as slow there. So a node that freezes repeatedly loses its reads between the
     * freezes too, and a restarted one gets them back gradually. One long pause leaves the node warm, so only its start counts.
     */
    private void recordMissedRead(Route route, long nowNanos) {
        List<Peer> peers = context.table().getReadOrder(route);
        if (!peers.isEmpty()
                && (peers.get(0).hasBecomeSilentAfter(nowNanos - MAX_SCORED_SILENCE_NANOS)
                        || peers.get(0).isDown())) {
            peers.get(0).readScore.recordAttempt(TailScore.SLOW, nowNanos);
        }
    }

    /** Allows for the connection and its handshake when the peer has never answered. */
    private long getDelayNanos(Peer peer) {
        return Math.max(
                context.hedgePolicy().getDelayNanos(), peer.isConnected() ? minDelayNanos : CONNECT_DELAY_NANOS);
    }
}
