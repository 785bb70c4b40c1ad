package io.arcstore.server.monitoring;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Role;
import io.arcstore.model.Topology;
import io.arcstore.node.NodeEndpoint;
import io.arcstore.node.port.ReplyChannel;
import io.arcstore.node.port.RequestHandler;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.server.http.Endpoint;
import io.arcstore.server.http.HttpApplication;
import io.arcstore.server.http.Reply;
import io.arcstore.server.security.BearerHeader;
import io.arcstore.server.security.ClientAuthorizer;
import io.arcstore.server.security.NodeCredentials;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves {@code /health}, {@code /ready} and {@code /metrics} on the port of a node. */
public final class NodeHttpApplication implements HttpApplication<NodeEndpoint> {
    private final Supplier<NodeEndpoint> nodeSupplier;
    private final RequestHandler requestHandler;
    private final Executor loop;
    private final NodeCredentials credentials;
    private final ProcessMetrics metrics;
    private final Path dataDirectory;

    private record NodeState(
            Response.NodeStatus status, @Nullable Topology topology) {}

    public NodeHttpApplication(
            Supplier<NodeEndpoint> nodeSupplier,
            RequestHandler requestHandler,
            Executor loop,
            NodeCredentials credentials,
            ProcessMetrics metrics,
            Path dataDirectory) {
        this.nodeSupplier = nodeSupplier;
        this.requestHandler = requestHandler;
        this.loop = loop;
        this.credentials = credentials;
        this.metrics = metrics;
        this.dataDirectory = dataDirectory;
    }

    @Override
    public List<Endpoint<NodeEndpoint>> getEndpoints() {
        return List.of(
                Endpoint.ofPublic("/health", (_, _) -> CompletableFuture.completedFuture(createTextReply("ok"))),
                Endpoint.ofPublic("/ready", (node, _) -> checkReadiness(node)),
                Endpoint.of(HttpMethod.GET, "/metrics", (node, _) -> renderMetrics(node)));
    }

    @Override
    public String describeRoutes() {
        return "see /openapi.json; only a gateway serves the dashboard";
    }

    @Override
    public NodeEndpoint getPublicBackend() {
        return nodeSupplier.get();
    }

    @Override
    public CompletableFuture<NodeEndpoint> authenticate(
            String path, @Nullable String authorization, boolean isEncrypted) {
        if (credentials.findTls() != null && !isEncrypted) {
            throw new ArcstoreException(ErrorCode.FORBIDDEN, "this node serves /metrics only over HTTPS");
        }
        NodeEndpoint node = nodeSupplier.get();
        try {
            new ClientAuthorizer(BearerHeader.parseToken(authorization), credentials, node::getTopology)
                    .resolveToken()
                    .requireClusterWide(Role.METRICS);
        } catch (ArcstoreException refusal) {
            metrics.countError(refusal.getCode().name());
            throw refusal;
        }
        return CompletableFuture.completedFuture(node);
    }

    /** The node closes every connection that has sent no native hello after a few seconds. */
    @Override
    public boolean allowsKeepAlive() {
        return false;
    }

    private CompletableFuture<Reply> checkReadiness(NodeEndpoint node) {
        return collectState(node)
                .thenApply(state -> NodeMetrics.isReady(state.status(), state.topology())
                        ? createTextReply("ok")
                        : createTextReply("not ready").withStatus(HttpResponseStatus.SERVICE_UNAVAILABLE));
    }

    private CompletableFuture<Reply> renderMetrics(NodeEndpoint node) {
        return collectState(node)
                .thenApplyAsync(
                        state -> Reply.ofBytes(
                                ProcessMetrics.CONTENT_TYPE,
                                metrics.renderText(NodeMetrics.collectMetrics(
                                        state.status(), state.topology(), dataDirectory, metrics.getTraffic()))),
                        Thread::startVirtualThread);
    }

    private CompletableFuture<NodeState> collectState(NodeEndpoint node) {
        CompletableFuture<NodeState> state = new CompletableFuture<>();
        loop.execute(() -> requestHandler.handleRequest(
                new Request.GetNodeStatus(),
                ReplyChannel.UNBUFFERED,
                response -> state.complete(
                        new NodeState(response.requireType(Response.NodeStatus.class), node.getTopology()))));
        return state;
    }

    private static Reply createTextReply(String line) {
        return Reply.ofBytes(ProcessMetrics.CONTENT_TYPE, (line + "\n").getBytes(StandardCharsets.UTF_8));
    }
}
