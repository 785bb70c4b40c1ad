package io.arcstore.server.gateway;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.server.http.Endpoint;
import io.arcstore.server.http.HttpApplication;
import io.arcstore.server.monitoring.ProcessMetrics;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The HTTP API. The backend of a request is a client that is limited to its bearer token. */
final class GatewayApplication implements HttpApplication<ArcstoreClient> {
    private final ProcessMetrics metrics;
    private final List<Endpoint<ArcstoreClient>> endpoints;
    private volatile BearerAuthenticator authenticator;

    GatewayApplication(ProcessMetrics metrics, BearerAuthenticator authenticator) {
        this.metrics = metrics;
        this.endpoints = createEndpoints(metrics);
        this.authenticator = authenticator;
    }

    static List<Endpoint<ArcstoreClient>> createEndpoints(ProcessMetrics metrics) {
        return Stream.of(
                        DocumentEndpoints.createEndpoints(),
                        ClusterEndpoints.createEndpoints(metrics),
                        StaticEndpoints.createEndpoints())
                .flatMap(List::stream)
                .toList();
    }

    void setAuthenticator(BearerAuthenticator newAuthenticator) {
        authenticator = newAuthenticator;
    }

    @Override
    public List<Endpoint<ArcstoreClient>> getEndpoints() {
        return endpoints;
    }

    @Override
    public String describeRoutes() {
        return "see /openapi.json";
    }

    @Override
    public ArcstoreClient getPublicBackend() {
        return authenticator.getOwnClient();
    }

    @Override
    public CompletableFuture<ArcstoreClient> authenticate(@Nullable String authorization, boolean isEncrypted) {
        return authenticator.authenticate(authorization);
    }

    @Override
    public boolean allowsKeepAlive() {
        return true;
    }

    @Override
    public void onHandled(Endpoint<ArcstoreClient> endpoint, long startNanos) {
        metrics.recordDuration(endpoint.isWrite(), startNanos);
    }

    @Override
    public void onErrorResponse(HttpResponseStatus status) {
        metrics.countError(status.codeAsText().toString());
    }
}
