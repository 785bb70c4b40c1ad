package io.arcstore.server.gateway;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.TokenText;
import io.arcstore.model.Topology;
import io.arcstore.server.security.BearerHeader;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Maps the {@code Authorization} header of a request to the client that may serve it. The nodes check the gateway's own token.
 * Any other token is checked here, against a topology that is refreshed while such requests arrive.
 */
final class BearerAuthenticator {
    private static final long REFRESH_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    /** Bounds how long a revoked token is still accepted. */
    private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final ArcstoreClient client;
    private final String ownToken;
    private volatile @Nullable FetchedTopology latest;
    private @Nullable CompletableFuture<Topology> pendingFetch;

    private record FetchedTopology(Topology topology, long requestNanos) {}

    BearerAuthenticator(ArcstoreClient client, String ownToken) {
        this.client = client;
        this.ownToken = ownToken;
    }

    /** Throws UNAUTHENTICATED, or fails with it. The gateway buffers no request body before the result is known. */
    CompletableFuture<ArcstoreClient> authenticate(@Nullable String authorization) {
        String text = BearerHeader.parseToken(authorization);
        if (TokenText.isEqual(text, ownToken)) {
            return CompletableFuture.completedFuture(client);
        }
        long tokenEpoch = TokenText.parseEpoch(text);
        return getTopology(tokenEpoch)
                // The first fetch may have begun before the token was created.
                .thenCompose(topology -> topology.getEpoch() < tokenEpoch
                        ? fetchTopology()
                        : CompletableFuture.completedFuture(topology))
                .thenApply(topology -> new AuthorizedClient(client, TokenText.resolveToken(text, topology)));
    }

    private CompletableFuture<Topology> getTopology(long minEpoch) {
        FetchedTopology cached = latest;
        long ageNanos = cached == null ? 0 : System.nanoTime() - cached.requestNanos();
        if (cached == null || ageNanos > MAX_AGE_NANOS || cached.topology().getEpoch() < minEpoch) {
            return fetchTopology();
        }
        if (ageNanos > REFRESH_AGE_NANOS) {
            var _ = fetchTopology();
        }
        return CompletableFuture.completedFuture(cached.topology());
    }

    private synchronized CompletableFuture<Topology> fetchTopology() {
        if (pendingFetch == null || pendingFetch.isDone()) {
            long requestNanos = System.nanoTime();
            FetchedTopology previous = latest;
            pendingFetch = client.fetchTopologyAsync().thenApply(fetched -> {
                Topology newest = previous != null && previous.topology().getEpoch() > fetched.getEpoch()
                        ? previous.topology()
                        : fetched;
                latest = new FetchedTopology(newest, requestNanos);
                return newest;
            });
        }
        return pendingFetch;
    }
}
