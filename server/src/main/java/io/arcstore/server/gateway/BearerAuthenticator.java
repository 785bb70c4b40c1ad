package io.arcstore.server.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import java.security.MessageDigest;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Maps the {@code Authorization} header of a request to the client that may serve it. */
final class BearerAuthenticator {
    private static final String SCHEME = "Bearer ";

    private final ArcstoreClient client;
    private final byte[] token;

    BearerAuthenticator(ArcstoreClient client, String token) {
        this.client = client;
        this.token = token.getBytes(UTF_8);
    }

    /** Throws UNAUTHENTICATED, or fails with it. The gateway buffers no request body before the result is known. */
    CompletableFuture<ArcstoreClient> authenticate(@Nullable String authorization) {
        if (authorization == null || !authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
            throw new ArcstoreException(
                    ErrorCode.UNAUTHENTICATED, "the request lacks the header 'Authorization: Bearer TOKEN'");
        }
        if (!MessageDigest.isEqual(
                authorization.substring(SCHEME.length()).strip().getBytes(UTF_8), token)) {
            throw new ArcstoreException(ErrorCode.UNAUTHENTICATED, "the bearer token is not valid for this cluster");
        }
        return CompletableFuture.completedFuture(client);
    }
}
