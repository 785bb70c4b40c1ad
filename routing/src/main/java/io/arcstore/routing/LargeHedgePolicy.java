package io.arcstore.routing;

import java.util.concurrent.TimeUnit;

/**
 * Restricts the hedges of reads with large results. No request cancels a response in transit, so on a slow link each hedge would
 * add a whole transfer time. See journal/copies-on-a-slow-client-link.md.
 */
final class LargeHedgePolicy {
    private static final long MIN_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int TIMEOUT_PER_MAX_DELAY = 5;

    private LargeHedgePolicy() {}

    /** Returns whether every pending attempt of {@code call} has stalled. It sends the pings that a later check needs. */
    static boolean admitHedge(ClusterMonitor monitor, Call call, Peer otherPeer, long nowNanos) {
        return call.pendingAttempts.stream().allMatch(attempt -> checkStall(monitor, attempt, otherPeer, nowNanos));
    }

    /** Silence counts only once {@code otherPeer} has answered a later ping, so the round trip time does not matter. */
    private static boolean checkStall(ClusterMonitor monitor, Attempt attempt, Peer otherPeer, long nowNanos) {
        Peer peer = attempt.peer;
        long progressNanos = Math.max(attempt.sentNanos, peer.lastPartialResponseNanos);
        long maxDelayNanos = Math.min(MAX_DELAY_NANOS, attempt.call.getTimeoutNanos() / TIMEOUT_PER_MAX_DELAY);
        if (nowNanos - progressNanos >= maxDelayNanos) {
            return true;
        } else if (peer.lastPartialResponseNanos > Math.max(attempt.sentNanos, peer.getLastAnswerNanos())) {
            return false;
        }
        monitor.ping(peer, nowNanos);
        long silenceEndNanos = Math.max(progressNanos, peer.getLastAnswerNanos()) + MIN_SILENCE_NANOS;
        if (nowNanos >= silenceEndNanos) {
            monitor.ping(otherPeer, nowNanos);
        }
        return otherPeer.hasAnsweredRequestSentAfter(silenceEndNanos);
    }
}
