package io.arcstore.server.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What a process serves through an {@link HttpService}.
 *
 * @param <B> the backend that its handlers call
 */
public interface HttpApplication<B> {
    List<Endpoint<B>> getEndpoints();

    /** Returns the advice at the end of the error for an unknown path. */
    String describeRoutes();

    /** Returns the backend of the endpoints that need no token. */
    B getPublicBackend();

    /** Yields the backend for the sender of {@code authorization}. It throws a refusal, or fails with one. */
    CompletableFuture<B> authenticate(@Nullable String authorization, boolean isEncrypted);

    boolean allowsKeepAlive();

    /** Called on any thread when the handler of an endpoint that needs a token has finished. */
    default void onHandled(Endpoint<B> endpoint, long startNanos) {}

    default void onErrorResponse(HttpResponseStatus status) {}
}
