package io.arcstore.server.gateway;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.EmbeddedClient;
import io.arcstore.client.LocalNode;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Role;
import io.arcstore.model.Topology;
import io.arcstore.model.json.JsonWriter;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.SignedHistory;
import io.arcstore.routing.CallScope;
import io.arcstore.server.gateway.json.ReadRequest;
import io.arcstore.server.gateway.json.RouteFields;
import io.arcstore.server.http.ApiRequest;
import io.arcstore.server.http.Endpoint;
import io.arcstore.server.http.Reply;
import io.arcstore.server.security.ClientAuthorizer;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The data endpoints of the gateway, as a node serves them. Their client and its threads exist only from the first request on. It is
 * thread-safe.
 */
public final class NodeDataApi implements AutoCloseable {
    private static final String FORWARD_HEADER = "Arcstore-Forward";
    private static final long ESTIMATED_ROUTE_BYTES = 64;
    private static final long MIN_REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final LocalNode node;
    private final Supplier<EmbeddedClient> clientFactory;
    private final String urlPrefix;
    private final Consumer<Request.ReportHistory> reporter;
    private final AtomicLong nextReportNanos = new AtomicLong(System.nanoTime());
    private volatile @Nullable CompletableFuture<EmbeddedClient> client;

    /** An authenticated connection. */
    public interface Caller {
        ClientAuthorizer getAuthorizer();

        EventLoop getEventLoop();
    }

    /** {@code reporter} passes an authorized report to the node. */
    public NodeDataApi(
            LocalNode node,
            Supplier<EmbeddedClient> clientFactory,
            boolean usesTls,
            Consumer<Request.ReportHistory> reporter) {
        this.node = node;
        this.clientFactory = clientFactory;
        this.urlPrefix = usesTls ? "https://" : "http://";
        this.reporter = reporter;
    }

    /** The handlers need a result of {@link #start} that has completed. */
    public List<Endpoint<Caller>> createEndpoints() {
        List<Endpoint<Caller>> endpoints = new ArrayList<>();
        for (Endpoint<ArcstoreClient> endpoint : GatewayApplication.createDataEndpoints()) {
            endpoints.add(endpoint.withHandler((caller, request) -> handleRequest(endpoint, caller, request)));
        }
        endpoints.add(Endpoint.of(HttpMethod.GET, "/v1/routes", (caller, _) -> getRoutes(caller)));
        endpoints.add(StaticEndpoints.createDescriptionEndpoint());
        return endpoints;
    }

    /** Creates the client at the first call, on a thread of its own. */
    public CompletableFuture<?> start() {
        CompletableFuture<EmbeddedClient> started = client;
        return started != null && !started.isCompletedExceptionally() ? started : startClient();
    }

    private synchronized CompletableFuture<?> startClient() {
        CompletableFuture<EmbeddedClient> started = client;
        if (started == null || started.isCompletedExceptionally()) {
            started = CompletableFuture.supplyAsync(
                    () -> {
                        // The initialization of the JSON library would otherwise stop an event loop.
                        var _ = ReadRequest.parse(JsonWriter.toBytes(writer -> writer.addString("coordinate", "a")));
                        return clientFactory.get();
                    },
                    Thread::startVirtualThread);
            client = started;
        }
        return started;
    }

    @Override
    public synchronized void close() {
        CompletableFuture<EmbeddedClient> started = client;
        if (started != null) {
            var _ = started.thenAccept(EmbeddedClient::close);
        }
    }

    private CompletableFuture<Reply> handleRequest(
            Endpoint<ArcstoreClient> endpoint, Caller caller, ApiRequest request) {
        HistoryHeader header = new HistoryHeader(request.findHeader(HistoryHeader.NAME));
        CallScope scope =
                header.createScope(node.getHistory(), !isForwarded(request), seen -> reportHistory(caller, seen));
        ArcstoreClient view = Objects.requireNonNull(client).resultNow().createView(caller.getEventLoop(), scope);
        ClientAuthorizer authorizer = caller.getAuthorizer();
        return endpoint.handler()
                .handleRequest(
                        new AuthorizedClient(
                                view,
                                authorizer.resolveToken(),
                                () -> CompletableFuture.supplyAsync(authorizer::resolveToken, caller.getEventLoop())),
                        request)
                .handle((result, failure) -> {
                    Reply reply = !scope.getOwnerAddresses().isEmpty()
                            ? createMisdirectionReply(scope.getOwnerAddresses())
                            : failure == null ? result : Reply.ofFailure(failure);
                    return HistoryHeader.addEntries(
                            reply,
                            header.formatChanges(scope, node.getTopology()),
                            reply.status().equals(HttpResponseStatus.OK)
                                    && !endpoint.method().equals(HttpMethod.GET));
                });
    }

    private static boolean isForwarded(ApiRequest request) {
        return switch (request.findHeader(FORWARD_HEADER)) {
            case null -> false;
            case "false" -> false;
            case "true" -> true;
            default ->
                throw new ArcstoreException(
                        ErrorCode.INVALID_REQUEST, "the header " + FORWARD_HEADER + " must be true or false");
        };
    }

    private Reply createMisdirectionReply(List<String> ownerAddresses) {
        return Reply.ofJson(writer -> writer.addString("error", ErrorCode.NOT_OWNER.name())
                        .addString(
                                "message",
                                "node " + node.getId()
                                        + " is no owner of this root; send the request to one of the owners,"
                                        + " or add the header '" + FORWARD_HEADER + ": true'")
                        .addStrings(
                                "owners",
                                ownerAddresses.stream().map(urlPrefix::concat).toList()))
                .withStatus(HttpResponseStatus.MISDIRECTED_REQUEST);
    }

    private void reportHistory(Caller caller, SignedHistory seen) {
        Request.ReportHistory report = new Request.ReportHistory(seen.clusterId(), seen.history(), seen.signature());
        long nowNanos = System.nanoTime();
        long dueNanos = nextReportNanos.get();
        if (nowNanos - dueNanos >= 0
                && caller.getAuthorizer().isSignedReport(report)
                && nextReportNanos.compareAndSet(dueNanos, nowNanos + MIN_REPORT_INTERVAL_NANOS)) {
            reporter.accept(report);
        }
    }

    /** A token with prefixes gets the routes of the topology as it may see it. */
    private CompletableFuture<Reply> getRoutes(Caller caller) {
        caller.getAuthorizer().resolveToken().requireRole(Role.READ);
        return CompletableFuture.supplyAsync(
                () -> {
                    Topology topology = Topology.create(caller.getAuthorizer()
                            .filterResponse(new Response.TopologyResult(
                                    node.getTopology().getDeltaSince(0)))
                            .requireType(Response.TopologyResult.class)
                            .delta());
                    return Reply.ofJson(
                            ESTIMATED_ROUTE_BYTES * topology.getPlacements().size(),
                            writer -> RouteFields.addRoutes(writer, topology, urlPrefix));
                },
                Thread::startVirtualThread);
    }
}
