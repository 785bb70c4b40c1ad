package io.arcstore.routing;

import io.arcstore.protocol.Response;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Selects the healthiest owner, the believed leader among equals, and adds another owner when the newest attempt is late.
 *
 * <ol>
 *   <li>After the hedge delay, if the {@link HedgePolicy} has credit.
 *   <li>After 2.5 delays without credit, if the node has stalled: it answers no other read in time either. Such a hedge
 *       goes only to a healthier node, so an overload of all nodes is not amplified.
 *   <li>When the attempt is overdue, to any owner.
 * </ol>
 *
 * <p>Only the reads of a silent node are hedged to a node with a long queue.
 */
final class HedgedSelection extends OwnerSelection {
    private static final long CONNECT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final int DELAYS_UNTIL_OVERDUE = 25;
    private static final int READS_PER_CONNECTION_CHECK = 64;
    private static final int DELAY_PER_CROSS_ARC_LATENCY = 3;
    private static final int CROSS_ARC_SMOOTHING_READS = 8;

    /** A second coordinator makes the reads of a split root conflict, so they are late only by their own standard. */
    private long minDelayNanos;

    HedgedSelection(RouterContext context) {
        super(context);
    }

    @Override
    @Nullable
    Peer selectPeer(Call call, Route route, long nowNanos) {
        minDelayNanos = DELAY_PER_CROSS_ARC_LATENCY * route.crossArcLatencyNanos;
        if (call.pendingAttempts.isEmpty()) {
            return selectHealthiest(call, route, nowNanos);
        }
        Attempt newest = getNewestAttempt(call);
        Peer late = newest.peer;
        long delayNanos = getDelayNanos(late);
        long ageNanos = nowNanos - newest.sentNanos;
        if (ageNanos < delayNanos) {
            return null;
        }
        boolean isStalled = late.isSlow() || nowNanos - late.getLastTimelyReadNanos() >= delayNanos;
        if (isStalled && !newest.hasMarkedPeerSlow) {
            newest.hasMarkedPeerSlow = true;
            late.markSlow(nowNanos, delayNanos);
        }
        Peer other = selectHealthiest(call, route, nowNanos);
        if (other == null
                || other.queue.isTooLong(call.getTimeoutNanos(), nowNanos)
                || !(other.queue.isShort() || late.isSilent())) {
            return null;
        }
        boolean isHealthier = !other.isSlow() || (late.isSilent() && !other.isSilent());
        boolean isDue = context.hedgePolicy().hasCredit() || (isStalled && 2 * ageNanos >= 5 * delayNanos);
        if ((isHealthier && isDue)
                || ageNanos >= DELAYS_UNTIL_OVERDUE * context.hedgePolicy().getDelayNanos()) {
            context.hedgePolicy().recordHedge();
            return other;
        }
        return null;
    }

    @Override
    long getWakeNanos(Call call, long nowNanos) {
        if (call.pendingAttempts.isEmpty()) {
            return nowNanos + getBackoffNanos(call, nowNanos);
        }
        Attempt newest = getNewestAttempt(call);
        return Math.max(newest.sentNanos + getDelayNanos(newest.peer), nowNanos + (nowNanos - newest.sentNanos) / 16);
    }

    @Override
    void onResult(Attempt attempt, Response response, Route route, long nowNanos) {
        long latencyNanos = nowNanos - attempt.sentNanos;
        if (latencyNanos <= context.hedgePolicy().getDelayNanos()) {
            attempt.peer.onTimelyRead(nowNanos);
        }
        boolean isCrossArc = response instanceof Response.ReadResult result
                && result.nodes().size() > route.arc.owners().size();
        long sampleNanos = isCrossArc ? Math.min(latencyNanos, 2 * getDelayNanos(attempt.peer)) : 0;
        route.crossArcLatencyNanos += (sampleNanos - route.crossArcLatencyNanos) / CROSS_ARC_SMOOTHING_READS;
        if (!isCrossArc) {
            context.hedgePolicy().recordRead(latencyNanos);
        }
        if (++route.readCount % READS_PER_CONNECTION_CHECK == 0) {
            connectToOwners(route, nowNanos);
        }
        if (route.reader == null || (hasRefusals() && route.leader == null)) {
            route.reader = attempt.peer.nodeId;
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

    private @Nullable Peer selectHealthiest(Call call, Route route, long nowNanos) {
        Peer reader = context.table().findMemberPeer(route.reader);
        Peer best = reader != null && isEligible(call, reader, nowNanos) ? reader : null;
        for (Peer peer : context.table().getCandidates(route)) {
            if (best != null && best.getReadCost(call, nowNanos) == 0) {
                break;
            }
            if (isEligible(call, peer, nowNanos)
                    && (best == null || peer.getReadCost(call, nowNanos) < best.getReadCost(call, nowNanos))) {
                best = peer;
            }
        }
        return best;
    }

    /** Allows for the connection and its handshake when the peer has never answered. */
    private long getDelayNanos(Peer peer) {
        return Math.max(
                context.hedgePolicy().getDelayNanos(), peer.isConnected() ? minDelayNanos : CONNECT_DELAY_NANOS);
    }

    private static Attempt getNewestAttempt(Call call) {
        return call.pendingAttempts.get(call.pendingAttempts.size() - 1);
    }
}
