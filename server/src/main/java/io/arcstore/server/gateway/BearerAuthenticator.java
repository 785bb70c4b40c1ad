package io.arcstore.server.gateway;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.AccessToken;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.TokenText;
import io.arcstore.model.Topology;
import io.arcstore.server.http.Reply;
import io.arcstore.server.security.BearerHeader;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Maps the {@code Authorization} header of a request to the client that may serve it. The nodes check the gateway's own token.
 * A node supplies the permissions of any other token. They are cached until the cluster state changes, which the gateway
 * sees in a topology that it refreshes while such requests arrive.
 */
final class BearerAuthenticator {
    private static final long REFRESH_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    /** Bounds how long a revoked token is still accepted. */
    private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final ArcstoreClient client;
    private final String ownToken;
    private volatile @Nullable FetchedTopology latest;
    private @Nullable CompletableFuture<FetchedTopology> pendingFetch;

    /** {@code tokensByDigest} has only tokens that were valid in the cluster state of {@code topology}, or a later one. */
    private record FetchedTopology(Topology topology, long requestNanos, Map<String, AccessToken> tokensByDigest) {}

    BearerAuthenticator(ArcstoreClient client, String ownToken) {
        this.client = client;
        this.ownToken = ownToken;
    }

    /** Returns the client with the gateway's own token. */
    ArcstoreClient getOwnClient() {
        return client;
    }

    /** Throws UNAUTHENTICATED, or fails with it. The gateway buffers no request body before the result is known. */
    CompletableFuture<ArcstoreClient> authenticate(@Nullable String authorization) {
        String text = BearerHeader.parseToken(authorization);
        if (TokenText.isEqual(text, ownToken)) {
            return CompletableFuture.completedFuture(client);
        }
        // During a rotation two root tokens are valid. A gateway with a lesser token offers no way to guess either.
        boolean isRootToken = TokenText.isGeneratedRootToken(text) && TokenText.isGeneratedRootToken(ownToken);
        if (!isRootToken && !TokenText.isIssuedToken(text)) {
            throw new ArcstoreException(
                    ErrorCode.UNAUTHENTICATED,
                    "the token is not one from 'arcstore token create'; a gateway accepts a root token only if it runs with that token");
        }
        return (isRootToken ? client.resolveTokenAsync(text, 1) : resolveIssuedToken(text))
                .exceptionally(BearerAuthenticator::throwWithoutAddresses)
                .thenApply(token -> new AuthorizedClient(
                        client, token.requireUnexpired(System::currentTimeMillis), () -> authenticate(authorization)));
    }

    /** Passes the name of the caller's token to {@code consumer}, or null if it is unknown. Only the gateway's own token needs a node for that. */
    void findTokenName(
            @Nullable String authorization, @Nullable ArcstoreClient backend, Consumer<@Nullable String> consumer) {
        String text = BearerHeader.findToken(authorization);
        FetchedTopology fetched = latest;
        if (backend instanceof AuthorizedClient limited) {
            consumer.accept(limited.token().name());
        } else if (text == null || !TokenText.isIssuedToken(text)) {
            consumer.accept(backend == null ? null : AccessToken.ROOT.name());
        } else if (backend != null) {
            var _ = resolveIssuedToken(text)
                    .whenComplete((token, _) -> consumer.accept(token == null ? null : token.name()));
        } else {
            AccessToken expired =
                    fetched == null ? null : fetched.tokensByDigest().get(TokenText.computeDigest(text));
            consumer.accept(expired == null ? null : expired.name());
        }
    }

    private CompletableFuture<AccessToken> resolveIssuedToken(String text) {
        long tokenEpoch = TokenText.parseEpoch(text);
        String digest = TokenText.computeDigest(text);
        return getTopology(tokenEpoch)
                // The first fetch may have begun before the token was created.
                .thenCompose(fetched -> fetched.topology().getEpoch() < tokenEpoch
                        ? fetchTopology()
                        : CompletableFuture.completedFuture(fetched))
                .thenCompose(fetched -> {
                    TokenText.requireEpoch(tokenEpoch, fetched.topology());
                    AccessToken cached = fetched.tokensByDigest().get(digest);
                    return cached != null
                            ? CompletableFuture.completedFuture(cached)
                            : client.resolveTokenAsync(text, fetched.topology().getEpoch())
                                    .thenApply(token -> fetched.tokensByDigest().computeIfAbsent(digest, _ -> token));
                });
    }

    /** The messages of the client name nodes, and the caller is not authenticated. */
    private static AccessToken throwWithoutAddresses(Throwable failure) {
        if (!(Reply.unwrapFailure(failure) instanceof ArcstoreException refusal)) {
            throw new CompletionException(failure);
        }
        throw refusal.getCode() == ErrorCode.UNAUTHENTICATED
                ? TokenText.createRefusal()
                : new ArcstoreException(
                        refusal.getCode(),
                        "no node could verify the token; the cluster is unreachable or overloaded, or the token belongs to another one");
    }

    private CompletableFuture<FetchedTopology> getTopology(long minEpoch) {
        FetchedTopology cached = latest;
        long ageNanos = cached == null ? 0 : System.nanoTime() - cached.requestNanos();
        if (cached == null || ageNanos > MAX_AGE_NANOS || cached.topology().getEpoch() < minEpoch) {
            return fetchTopology();
        }
        if (ageNanos > REFRESH_AGE_NANOS) {
            var _ = fetchTopology();
        }
        return CompletableFuture.completedFuture(cached);
    }

    private synchronized CompletableFuture<FetchedTopology> fetchTopology() {
        if (pendingFetch == null || pendingFetch.isDone()) {
            long requestNanos = System.nanoTime();
            FetchedTopology previous = latest;
            pendingFetch = client.fetchTopologyAsync().thenApply(fetched -> {
                Map<String, AccessToken> tokens = previous != null && hasSameTokens(previous.topology(), fetched)
                        ? previous.tokensByDigest()
                        : new ConcurrentHashMap<>();
                FetchedTopology result = new FetchedTopology(fetched, requestNanos, tokens);
                latest = result;
                return result;
            });
        }
        return pendingFetch;
    }

    /** After a recovery on old disks, an epoch occurs for a second time. */
    private static boolean hasSameTokens(Topology topology, Topology other) {
        return topology.getCluster().updatedEpoch() == other.getCluster().updatedEpoch()
                && topology.getHistory().getRecoveryId() == other.getHistory().getRecoveryId();
    }
}
