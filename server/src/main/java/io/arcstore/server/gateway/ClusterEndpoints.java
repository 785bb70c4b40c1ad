package io.arcstore.server.gateway;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.AccessToken;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Role;
import io.arcstore.server.gateway.json.ArcFields;
import io.arcstore.server.gateway.json.ResultFields;
import io.arcstore.server.http.ApiRequest;
import io.arcstore.server.http.Endpoint;
import io.arcstore.server.http.Reply;
import io.arcstore.server.monitoring.ProcessMetrics;
import io.arcstore.server.security.BearerHeader;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The endpoints that describe the cluster and the gateway. */
final class ClusterEndpoints {
    private static final long ESTIMATED_NODE_BYTES = 2048;

    private ClusterEndpoints() {}

    static List<Endpoint<ArcstoreClient>> createEndpoints(ProcessMetrics metrics) {
        return List.of(
                Endpoint.of(HttpMethod.GET, "/v1/locate/" + Endpoint.COORDINATE, ClusterEndpoints::locateCoordinate),
                Endpoint.of(HttpMethod.GET, "/v1/status", ClusterEndpoints::getStatus)
                        .withQueryNames("arcs"),
                Endpoint.of(HttpMethod.GET, "/metrics", (client, request) -> getMetrics(client, request, metrics)),
                Endpoint.ofPublic("/health", (_, _) -> CompletableFuture.completedFuture(createProbeReply())),
                Endpoint.ofPublic("/ready", (client, _) -> checkReadiness(client)));
    }

    private static CompletableFuture<Reply> locateCoordinate(ArcstoreClient client, ApiRequest request) {
        return client.locateAsync(request.getCoordinate())
                .thenApply(location -> Reply.ofJson(writer -> ResultFields.addLocation(writer, location)));
    }

    private static CompletableFuture<Reply> getStatus(ArcstoreClient client, ApiRequest request) {
        boolean includesArcs = request.getQueryFlag("arcs");
        return client.getStatusAsync()
                .thenApply(status ->
                        Reply.ofJson(ESTIMATED_NODE_BYTES * status.nodes().size(), writer -> {
                            ResultFields.addStatus(writer, status);
                            if (includesArcs) {
                                ArcFields.addArcs(writer, status);
                            }
                        }));
    }

    /** No node sees this request, so the gateway's own token must be resolved too. */
    private static CompletableFuture<Reply> getMetrics(
            ArcstoreClient client, ApiRequest request, ProcessMetrics metrics) {
        CompletableFuture<AccessToken> permissions = client instanceof AuthorizedClient limited
                ? CompletableFuture.completedFuture(limited.token())
                : client.resolveTokenAsync(BearerHeader.parseToken(request.findHeader("Authorization")), 1);
        return permissions.thenApplyAsync(
                token -> {
                    token.requireClusterWide(Role.METRICS);
                    return Reply.ofBytes(ProcessMetrics.CONTENT_TYPE, metrics.renderText(List.of()));
                },
                Thread::startVirtualThread);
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
