package io.arcstore.routing;

import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Selects the believed leader. While that is unknown, down, refusing or silent, one call at a time polls the other
 * owners, whose answers update the hint that all waiting calls to the arc follow. So the load of a failover on the
 * surviving nodes does not grow with the number of waiting writes. Copies of larger writes would fill a slow link, so an owner gets
 * one only after it has named no leader in the answer to a probe.
 *
 * <p>A node that is clearly slower than another owner has probably handed over its leaderships. So the first attempt goes to that owner, which
 * is the new leader or names it. If a follower reaches a leader that this router does not, it takes the place of that leader and relays the writes.
 */
final class LeaderSelection extends OwnerSelection {
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(8);
    private static final long PING_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(12);
    private static final long POLL_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(30);
    private static final long QUERY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
    /** A leader that still answers this client may have been deposed without knowing it. */
    private static final long RESPONSIVE_LEADER_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A poll is a copy of the write, and a large one may be waiting for its turn at the leader. */
    private static final int MIN_DELAYS_UNTIL_RESPONSIVE_POLL = 8;

    private boolean isFirstAttempt = true;

    /** The leader that the first attempt has bypassed. */
    private @Nullable Peer bypassedLeader;

    /** The owner that has just answered a leader query of this call without naming a leader. */
    private @Nullable Peer peerWithoutLeader;

    LeaderSelection(RouterContext context, long startNanos) {
        super(context, startNanos);
    }

    @Override
    @Nullable
    Peer selectPeer(Call call, Route route, long nowNanos) {
        Peer relay = findRelay(call, route, nowNanos);
        Peer leader = relay != null ? relay : context.table().findMemberPeer(route.leader);
        Peer peer;
        if (leader != null && isEligible(call, leader, nowNanos)) {
            if (!retries.allowsAttempt(route, leader, nowNanos)) {
                return null;
            }
            peer = isFirstAttempt ? selectFirstPeer(call, route, leader, nowNanos) : leader;
        } else {
            peer = selectOtherPeer(call, route, leader, nowNanos);
        }
        if (peer != null) {
            retries.recordAttempt(route, peer == leader ? leader : null, nowNanos);
        }
        return peer;
    }

    /** A large write stays with its relay until that attempt counts as lost, even if the leader answers or another follower names it. */
    private @Nullable Peer findRelay(Call call, Route route, long nowNanos) {
        for (Attempt attempt : call.pendingAttempts) {
            if (attempt.request instanceof Request.Write write
                    && write.unreachableLeaderId() != null
                    && write.unreachableLeaderId().equals(route.leader)
                    && call.getRequestBytes() >= MIN_EXPENSIVE_REQUEST_BYTES
                    && !isEligible(call, attempt.peer, nowNanos)) {
                return attempt.peer;
            }
        }
        return call.findRelay(route, nowNanos);
    }

    private @Nullable Peer selectOtherPeer(Call call, Route route, @Nullable Peer leader, long nowNanos) {
        Peer queriedPeer = peerWithoutLeader;
        peerWithoutLeader = null;
        if (queriedPeer != null && isEligible(call, queriedPeer, nowNanos)) {
            return queriedPeer;
        }
        long intervalNanos = POLL_INTERVAL_NANOS;
        Attempt pending = leader == null ? null : call.findPendingAttempt(leader);
        if (pending != null) {
            long silenceNanos = nowNanos - Math.max(pending.sentNanos, pending.peer.getLastAnswerNanos());
            if (silenceNanos >= PING_SILENCE_NANOS) {
                context.monitor().ping(pending.peer, nowNanos);
            }
            long minDelayNanos = Math.max(call.getMinHedgeDelayNanos(route), getQueueDelayNanos(pending.peer));
            if (silenceNanos < Math.max(POLL_SILENCE_NANOS, minDelayNanos)) {
                long pollAgeNanos =
                        Math.max(RESPONSIVE_LEADER_POLL_NANOS, MIN_DELAYS_UNTIL_RESPONSIVE_POLL * minDelayNanos);
                if (nowNanos - pending.sentNanos < pollAgeNanos) {
                    return null;
                }
                intervalNanos = RESPONSIVE_LEADER_POLL_NANOS;
            }
        }
        Peer polledPeer =
                nowNanos - route.lastPollNanos < intervalNanos || !retries.allowsAttempt(route, null, nowNanos)
                        ? null
                        : selectPolledPeer(call, route, nowNanos);
        if (polledPeer != null && pending != null && call.getRequestBytes() >= MIN_EXPENSIVE_REQUEST_BYTES) {
            retries.recordAttempt(route, null, nowNanos);
            queryLeader(call, route, polledPeer, nowNanos);
            return null;
        }
        return polledPeer;
    }

    @Override
    long getWakeNanos(Call call, long nowNanos) {
        if (call.pendingAttempts.isEmpty()) {
            return getRetryNanos(call, nowNanos);
        }
        long backoffNanos = getBackoffNanos(call, nowNanos);
        Attempt newest = call.getNewestAttempt();
        long pollDelayNanos = newest.sentNanos + RESPONSIVE_LEADER_POLL_NANOS - nowNanos;
        // The backoff delays the first poll beside a responsive leader by at most POLL_INTERVAL_NANOS.
        long delayNanos =
                pollDelayNanos > 0 ? Math.min(backoffNanos, pollDelayNanos + POLL_INTERVAL_NANOS) : backoffNanos;
        return nowNanos + Math.max(delayNanos, getQueueDelayNanos(newest.peer));
    }

    @Override
    void onResult(Attempt attempt, Response response, Route route, long nowNanos) {
        if (attempt.peer == bypassedLeader) {
            context.detourBudget().recordFruitlessDetour();
        }
        if (attempt.request instanceof Request.Write write && write.unreachableLeaderId() != null) {
            return;
        }
        // A follower also answers the read of a partition.
        String hint = response instanceof Response.PartitionResult result ? result.leaderHint() : null;
        route.setLeader(hint == null ? attempt.peer.nodeId : hint);
    }

    private void queryLeader(Call call, Route route, Peer peer, long nowNanos) {
        // On a slow link all arcs are queried at once, for as long as their writes are in transit.
        route.lastPollNanos = nowNanos + getBackoffNanos(call, nowNanos) - POLL_INTERVAL_NANOS;
        Dispatcher dispatcher = context.dispatcher();
        Request query = new Request.Probe(route.arc.id(), null, /* isLeaderQuery= */ true);
        dispatcher.start(new DirectCall(dispatcher, peer, query, QUERY_TIMEOUT_NANOS, response -> {
            if (response instanceof Response.ProbeResult result) {
                if (result.leaderHint() == null) {
                    peerWithoutLeader = peer;
                } else {
                    route.setLeader(result.leaderHint());
                }
                dispatcher.advance(call, dispatcher.getNanos());
            }
        }));
    }

    private Peer selectFirstPeer(Call call, Route route, Peer leader, long nowNanos) {
        isFirstAttempt = false;
        context.detourBudget().recordCall();
        if (leader.queue.isTooLong(call.getTimeoutNanos(), nowNanos)) {
            // The call is then refused. Only a first attempt can be, so a redirect by another owner would bypass that
            // limit.
            return leader;
        }
        if ((call.getRequestBytes() >= MIN_EXPENSIVE_REQUEST_BYTES
                        || !context.detourBudget().allowsDetour())
                && !leader.isReportedSlow) {
            // On a slow link, the pings that wait behind its writes make any leader look slow.
            return leader;
        }
        for (Peer peer : context.table().getCandidates(route)) {
            if (peer.isConnected()
                    && OwnerRanking.isClearlySlower(leader, peer, nowNanos)
                    && route.arc.owners().contains(peer.nodeId)
                    && peer.queue.isShort()
                    && isEligible(call, peer, nowNanos)) {
                bypassedLeader = leader;
                return peer;
            }
        }
        return leader;
    }

    private @Nullable Peer selectPolledPeer(Call call, Route route, long nowNanos) {
        List<Peer> candidates = context.table().getCandidates(route);
        for (int count = 0; count < candidates.size(); count++) {
            Peer peer = candidates.get(Math.floorMod(route.pollCount++, candidates.size()));
            if (isEligible(call, peer, nowNanos)) {
                route.lastPollNanos = nowNanos;
                return peer;
            }
        }
        return null;
    }
}
