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

    /** Yields the backend for the sender of {@code authorization} at the endpoint {@code path}. It throws a refusal, or fails with one. */
    CompletableFuture<B> authenticate(String path, @Nullable String authorization, boolean isEncrypted);

    boolean allowsKeepAlive();

    /** Called on the event loop when the head of a request has arrived. */
    default void onRequestStarted() {}

    /** Called on the event loop when the response has been sent, or the connection has closed. */
    default void onRequestEnded() {}

    /** Called on any thread when the handler of an endpoint that needs a token has finished. */
    default void onHandled(Endpoint<B> endpoint, long startNanos) {}

    /** Called on the event loop. {@code backend} is null if the request was not authenticated. */
    default void onAuditedResponse(HttpAudit audit, @Nullable String authorization, @Nullable B backend) {}

    default void onErrorResponse(HttpResponseStatus status) {}
}
