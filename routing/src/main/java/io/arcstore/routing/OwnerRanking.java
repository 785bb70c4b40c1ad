package io.arcstore.routing;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Compares the owners of an arc as readers and as confirming voters. A cost is the peer's {@link TailScore}, or a constant
 * above 1 for a state in which it is unlikely to answer in time. Only differences between owners matter, so a uniformly
 * slow cluster changes nothing. See journal/owner-scoring.md.
 */
final class OwnerRanking {
    private static final double REPORTED_SLOW_COST = 0.25;
    private static final double UNCONNECTED_COST = 3;
    private static final double STALLED_COST = 10;
    private static final double EXCLUDED_COST = 30;
    private static final double LONG_QUEUE_COST = 100;
    private static final double SILENT_COST = 1000;

    // A reader is clearly better if the other's cost exceeds this multiple of its own by a margin.
    private static final double CLEARLY_BETTER_RATIO = 2;
    private static final double LEAVING_MARGIN = 0.05;
    private static final double HEDGING_MARGIN = 0.008;

    // The returning margin varies by arc, so that the load of a recovered node rises in steps while its score decays.
    private static final double RETURNING_MARGIN_STEP = 0.002;
    private static final int RETURNING_STEP_COUNT = 11;

    private OwnerRanking() {}

    /** Returns the first eligible peer in the read order of {@code route}, whose cache has its roots, unless a later one is clearly better. */
    static @Nullable Peer selectReader(OwnerSelection selection, Call call, Route route, long nowNanos) {
        List<Peer> peers = selection.context.table().getReadOrder(route);
        double margin = route.isFirstReaderAvoided ? getReturningMargin(route) : LEAVING_MARGIN;
        Peer best = null;
        double bestCost = Double.POSITIVE_INFINITY;
        double firstCost = Double.POSITIVE_INFINITY;
        for (int index = 0; index < peers.size() && bestCost > margin; index++) {
            Peer peer = peers.get(index);
            if (!selection.isEligible(call, peer, nowNanos)) {
                continue;
            }
            double cost = Math.max(
                    getVoterCost(peer, route, index, nowNanos),
                    peer.queue.isTooLong(call.getTimeoutNanos(), nowNanos)
                            ? LONG_QUEUE_COST
                            : peer.readScore.getValue(nowNanos));
            firstCost = index == 0 ? cost : firstCost;
            if (bestCost > CLEARLY_BETTER_RATIO * cost + margin) {
                best = peer;
                bestCost = cost;
            }
        }
        if (firstCost < UNCONNECTED_COST) {
            route.isFirstReaderAvoided = best != peers.get(0);
            peers.get(0).isAvoided |= route.isFirstReaderAvoided;
        }
        return best;
    }

    /** Returns whether the reads of {@code peer} are slow more often than those of {@code otherPeer}, perhaps not yet enough to move them. */
    static boolean isBecomingSlow(Peer peer, Peer otherPeer, long nowNanos) {
        return peer.readScore.getValue(nowNanos)
                > CLEARLY_BETTER_RATIO * otherPeer.readScore.getValue(nowNanos) + HEDGING_MARGIN;
    }

    /** Returns whether a request that only {@code peer} can serve is likely to be late. */
    static boolean isOftenLate(Peer peer, long nowNanos) {
        return peer.isStalled() || peer.isSilent() || getWorstScore(peer, nowNanos) > LEAVING_MARGIN;
    }

    /** Returns whether {@code peer} says that it is slow, or its answers show that, whereas those of {@code otherPeer} do not. */
    static boolean isClearlySlower(Peer peer, Peer otherPeer, long nowNanos) {
        return getSlowness(peer, nowNanos) > CLEARLY_BETTER_RATIO * getSlowness(otherPeer, nowNanos) + HEDGING_MARGIN;
    }

    private static double getSlowness(Peer peer, long nowNanos) {
        return getWorstScore(peer, nowNanos) + (peer.isReportedSlow || peer.isStalled() ? REPORTED_SLOW_COST : 0);
    }

    private static double getWorstScore(Peer peer, long nowNanos) {
        return Math.max(peer.readScore.getValue(nowNanos), peer.probeScore.getValue(nowNanos));
    }

    private static double getReturningMargin(Route route) {
        return RETURNING_MARGIN_STEP * (1 + Math.floorMod(route.arc.id(), RETURNING_STEP_COUNT));
    }

    /** Returns the cost of a probe, which needs no disk, to the peer at {@code index} of the read order of {@code route}. */
    static double getVoterCost(Peer peer, Route route, int index, long nowNanos) {
        if (peer.isSilent()) {
            return SILENT_COST;
        } else if (index >= route.arc.owners().size() || route.isExcluded(peer, nowNanos)) {
            return EXCLUDED_COST;
        } else if (peer.isStalled()) {
            return STALLED_COST;
        } else if (!peer.isConnected()) {
            return UNCONNECTED_COST;
        }
        return peer.probeScore.getValue(nowNanos) + (peer.isReportedSlow ? REPORTED_SLOW_COST : 0);
    }
}
