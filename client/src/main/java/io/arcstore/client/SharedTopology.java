package io.arcstore.client;

import io.arcstore.model.Topology;
import io.arcstore.protocol.SignedHistory;
import io.arcstore.routing.Router;
import io.arcstore.routing.SeenPositions;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What the loops of one client know together. They must agree on the cluster and on its history, and a loop that has been idle may
 * know no node that still exists. It is thread-safe.
 */
final class SharedTopology {
    private final Consumer<Topology> listener;
    private final SeenPositions seenPositions;
    private volatile @Nullable Topology topology;
    private volatile @Nullable SignedHistory signedHistory;

    /** {@code listener} gets each newer topology. */
    SharedTopology(Consumer<Topology> listener, SeenPositions seenPositions) {
        this.listener = listener;
        this.seenPositions = seenPositions;
    }

    SeenPositions getSeenPositions() {
        return seenPositions;
    }

    @Nullable
    Topology find() {
        return topology;
    }

    /** Gives {@code router} what it lacks, and takes from it what is newer. It is called on the loop of {@code router}. */
    void exchangeWith(Router router) {
        Topology own = router.findTopology();
        if (own != null && isNewer(own)) {
            publishTopology(own, router.findSignedHistory());
        }
        Topology shared = topology;
        if (shared != null) {
            router.adoptTopology(shared);
        }
        SignedHistory history = signedHistory;
        if (history != null) {
            router.adoptSignedHistory(history);
        }
    }

    private synchronized void publishTopology(Topology candidate, @Nullable SignedHistory history) {
        if (isNewer(candidate)) {
            signedHistory = history;
            topology = candidate;
            listener.accept(candidate);
        }
    }

    /** The first cluster stays. */
    private boolean isNewer(Topology candidate) {
        Topology current = topology;
        return current == null || candidate.isNewerThan(current);
    }
}
