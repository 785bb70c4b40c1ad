package io.arcstore.routing;

import io.arcstore.model.Arc;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a read is a {@link ConfirmingVoterCall}, and with which confirming voter. That saves a round trip, but the probes of a client
 * are not batched like those of a node. So it is used only where round trips are long and requests too few to form batches.
 */
final class ConfirmingVoterPolicy {
    private static final long ENABLING_LATENCY_NANOS = TimeUnit.MICROSECONDS.toNanos(2000);

    /** Below half of {@link #ENABLING_LATENCY_NANOS}, because enabling the policy halves the mean latency. */
    private static final long DISABLING_LATENCY_NANOS = TimeUnit.MICROSECONDS.toNanos(900);

    private static final int MAX_PENDING_ATTEMPTS = 4;

    /** With other replica counts, the leader and one confirming voter are not the smallest quorum. */
    private static final int OWNER_COUNT = 3;

    private final RouterContext context;
    private boolean isEnabled;

    ConfirmingVoterPolicy(RouterContext context) {
        this.context = context;
    }

    /** Returns the healthy follower with the lowest recent latency, or null if the server should confirm the read. */
    @Nullable
    Peer selectConfirmingVoter(Supplier<Arc> arcFinder) {
        isEnabled = context.hedgePolicy().getMeanLatencyNanos()
                >= (isEnabled ? DISABLING_LATENCY_NANOS : ENABLING_LATENCY_NANOS);
        if (!isEnabled) {
            return null;
        }
        Route route = context.table().getRoute(arcFinder.get());
        Peer server = context.table().findMemberPeer(route.reader);
        if (server == null
                || !isHealthy(server)
                || route.arc.owners().size() != OWNER_COUNT
                || route.crossArcLatencyNanos >= context.hedgePolicy().getMeanLatencyNanos()) {
            return null;
        }
        Peer best = null;
        for (String ownerId : route.arc.owners()) {
            Peer peer = ownerId.equals(route.reader) ? null : context.table().findMemberPeer(ownerId);
            if (peer != null && !isHealthy(peer)) {
                // No read goes to a follower, so only a ping can show that it has recovered.
                context.monitor().pingIfUnhealthy(peer, context.dispatcher().getNanos());
            } else if (peer != null && (best == null || peer.meanRoundTripNanos < best.meanRoundTripNanos)) {
                best = peer;
            }
        }
        return best;
    }

    private static boolean isHealthy(Peer peer) {
        return peer.isConnected() && !peer.isSlow() && peer.queue.getPendingCount() < MAX_PENDING_ATTEMPTS;
    }
}
