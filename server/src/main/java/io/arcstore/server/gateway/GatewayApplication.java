package io.arcstore.server.gateway;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.AccessToken;
import io.arcstore.model.ArcstoreException;
import io.arcstore.server.audit.AuditLog;
import io.arcstore.server.http.Endpoint;
import io.arcstore.server.http.HttpApplication;
import io.arcstore.server.http.HttpAudit;
import io.arcstore.server.http.Reply;
import io.arcstore.server.monitoring.ProcessMetrics;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The HTTP API. The backend of a request is a client that is limited to its bearer token. */
final class GatewayApplication implements HttpApplication<ArcstoreClient> {
    /** These wait for changes or for all nodes, so their durations say nothing of the latency of data. */
    private static final Set<String> UNTIMED_PATHS =
            Set.of(Endpoint.FEED_READ_PATH, "/metrics", "/v1/status", "/v1/locate/" + Endpoint.COORDINATE);

    private final ProcessMetrics metrics;
    private final List<Endpoint<ArcstoreClient>> endpoints;
    private final AuditLog auditLog;
    private volatile BearerAuthenticator authenticator;

    GatewayApplication(
            ProcessMetrics metrics,
            AuditLog auditLog,
            BearerAuthenticator authenticator,
            List<Endpoint<ArcstoreClient>> extraEndpoints) {
        this.metrics = metrics;
        this.auditLog = auditLog;
        this.endpoints = Stream.concat(createEndpoints(metrics).stream(), extraEndpoints.stream())
                .map(GatewayApplication::hideOwnToken)
                .toList();
        this.authenticator = authenticator;
    }

    static List<Endpoint<ArcstoreClient>> createEndpoints(ProcessMetrics metrics) {
        return Stream.of(
                        createDataEndpoints(),
                        ClusterEndpoints.createProcessEndpoints(metrics),
                        StaticEndpoints.createEndpoints())
                .flatMap(List::stream)
                .toList();
    }

    /** Returns the endpoints under {@code /v1}, which nodes serve too. */
    static List<Endpoint<ArcstoreClient>> createDataEndpoints() {
        return Stream.of(
                        ReadEndpoints.createEndpoints(),
                        DocumentEndpoints.createEndpoints(),
                        FeedEndpoints.createEndpoints(),
                        IndexEndpoints.createEndpoints(),
                        ClusterEndpoints.createEndpoints())
                .flatMap(List::stream)
                .toList();
    }

    /** A node's refusal describes the token of its connection, which is that of the gateway. */
    private static Endpoint<ArcstoreClient> hideOwnToken(Endpoint<ArcstoreClient> endpoint) {
        return endpoint.withHandler((client, request) -> {
            CompletableFuture<Reply> reply = endpoint.handler().handleRequest(client, request);
            return client instanceof AuthorizedClient limited
                    ? reply.exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                            removeOtherToken(Reply.unwrapFailure(failure), limited.token())))
                    : reply;
        });
    }

    private static Throwable removeOtherToken(Throwable failure, AccessToken bearer) {
        String message = String.valueOf(failure.getMessage());
        return failure instanceof ArcstoreException refusal
                        && AuditLog.isAuthorizationRefusal(refusal.getCode())
                        && message.contains("token '")
                        && !message.contains("token '" + bearer.name() + "'")
                ? new ArcstoreException(
                        refusal.getCode(),
                        "the gateway's own token does not permit this request, or has expired",
                        refusal.getOperationIndex())
                : failure;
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
    public CompletableFuture<ArcstoreClient> authenticate(
            String path, @Nullable String authorization, boolean isEncrypted) {
        return authenticator.authenticate(authorization);
    }

    @Override
    public boolean allowsKeepAlive() {
        return true;
    }

    @Override
    public void onHandled(Endpoint<ArcstoreClient> endpoint, long startNanos) {
        if (!UNTIMED_PATHS.contains(endpoint.path())) {
            metrics.recordDuration(endpoint.isWrite(), startNanos);
        }
    }

    @Override
    public void onAuditedResponse(HttpAudit audit, @Nullable String authorization, @Nullable ArcstoreClient backend) {
        authenticator.findTokenName(authorization, backend, name -> audit.addRecords(auditLog, name));
    }

    @Override
    public void onErrorResponse(HttpResponseStatus status) {
        metrics.countError(status.codeAsText().toString());
    }
}
