package io.arcstore.server.gateway;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.AccessToken;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Role;
import io.arcstore.model.json.JsonWriter;
import io.arcstore.server.gateway.json.ArcFields;
import io.arcstore.server.gateway.json.ResultFields;
import io.arcstore.server.gateway.json.RouteFields;
import io.arcstore.server.gateway.json.StatusFields;
import io.arcstore.server.http.ApiRequest;
import io.arcstore.server.http.Endpoint;
import io.arcstore.server.http.Reply;
import io.arcstore.server.monitoring.ClusterMetrics;
import io.arcstore.server.monitoring.ProcessMetrics;
import io.arcstore.server.security.BearerHeader;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The endpoints that describe the cluster and the gateway. */
final class ClusterEndpoints {
    /** Above the timeout for a silent node, and below that of a scrape. The health is unknown after it. */
    private static final long SCRAPE_STATUS_TIMEOUT_SECONDS = 4;

    private ClusterEndpoints() {}

    static List<Endpoint<ArcstoreClient>> createEndpoints() {
        StatusQueryBudget budget = StatusQueryBudget.createDefault();
        return List.of(
                Endpoint.of(HttpMethod.GET, "/v1/locate/" + Endpoint.COORDINATE, ClusterEndpoints::locateCoordinate),
                Endpoint.of(
                                HttpMethod.GET,
                                "/v1/status",
                                (ArcstoreClient client, ApiRequest request) -> getStatus(client, request, budget))
                        .withQueryNames("arcs", "history"));
    }

    static List<Endpoint<ArcstoreClient>> createProcessEndpoints(ProcessMetrics metrics) {
        // Scrapes do not wait behind the requests for the status.
        StatusQueryBudget budget = StatusQueryBudget.createDefault();
        return List.of(
                Endpoint.of(HttpMethod.GET, "/v1/routes", (client, _) -> getNoRoutes(client)),
                Endpoint.of(
                        HttpMethod.GET, "/metrics", (client, request) -> getMetrics(client, request, metrics, budget)),
                Endpoint.ofPublic("/health", (_, _) -> CompletableFuture.completedFuture(createProbeReply())),
                Endpoint.ofPublic("/ready", (client, _) -> checkReadiness(client)));
    }

    private static CompletableFuture<Reply> locateCoordinate(ArcstoreClient client, ApiRequest request) {
        return client.locateAsync(request.getCoordinate())
                .thenApply(location -> Reply.ofJson(writer -> ResultFields.addLocation(writer, location)));
    }

    private static CompletableFuture<Reply> getStatus(
            ArcstoreClient client, ApiRequest request, StatusQueryBudget budget) {
        boolean includesArcs = request.getQueryFlag("arcs");
        boolean includesHistory = request.getQueryFlag("history");
        return budget.queryStatus(
                client,
                health -> Reply.ofBytes(Reply.JSON_TYPE, JsonWriter.toBytes(writer -> {
                    StatusFields.addStatus(writer, health);
                    if (includesHistory) {
                        StatusFields.addHistory(writer, health);
                    }
                    if (includesArcs) {
                        ArcFields.addArcs(writer, health.status());
                    }
                })));
    }

    private static CompletableFuture<Reply> getNoRoutes(ArcstoreClient client) {
        if (client instanceof AuthorizedClient limited) {
            limited.token().requireClusterWide(Role.READ);
        }
        return CompletableFuture.completedFuture(Reply.ofJson(RouteFields::addNoRoutes));
    }

    /** No node sees this request, so the gateway's own token must be resolved too. */
    private static CompletableFuture<Reply> getMetrics(
            ArcstoreClient client, ApiRequest request, ProcessMetrics metrics, StatusQueryBudget budget) {
        CompletableFuture<AccessToken> permissions = client instanceof AuthorizedClient limited
                ? CompletableFuture.completedFuture(limited.token())
                : client.resolveTokenAsync(BearerHeader.parseToken(request.findHeader("Authorization")), 1);
        ArcstoreClient ownClient = client instanceof AuthorizedClient limited ? limited.delegate() : client;
        return permissions
                .thenAccept(token -> token.requireClusterWide(Role.METRICS))
                .thenCompose(_ -> budget.queryStatus(ownClient, ClusterMetrics::collectMetrics)
                        .orTimeout(SCRAPE_STATUS_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                        .handleAsync(
                                (collected, _) -> Reply.ofBytes(
                                        ProcessMetrics.CONTENT_TYPE,
                                        metrics.renderText(
                                                collected != null ? collected : ClusterMetrics.collectMetrics(null))),
                                Thread::startVirtualThread));
    }

    /** Omits the cause, which names addresses, because the caller is not authenticated. */
    private static CompletableFuture<Reply> checkReadiness(ArcstoreClient client) {
        return client.fetchTopologyAsync()
                .handle((_, failure) -> failure == null
                        ? createProbeReply()
                        : Reply.ofError(ErrorCode.UNAVAILABLE, "the gateway cannot fetch the topology from any node"));
    }

    private static Reply createProbeReply() {
        return Reply.ofJson(writer -> writer.addString("status", "ok"));
    }
}
