package io.arcstore.server.net;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Feature;
import io.arcstore.model.TokenText;
import io.arcstore.model.Topology;
import io.arcstore.server.gateway.NodeDataApi;
import io.arcstore.server.http.Endpoint;
import io.arcstore.server.http.HttpApplication;
import io.arcstore.server.http.HttpAudit;
import io.arcstore.server.security.BearerHeader;
import io.arcstore.server.security.ClientAuthorizer;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP connection of a node. Until a request for data has a valid token, it gets one response within the timeout of a hello. From then
 * on it is a client's connection: it stays open, counts as busy, and moves to the I/O threads, though only between two requests.
 */
final class HttpSession implements Session, HttpApplication<NodeDataApi.Caller>, NodeDataApi.Caller {
    private static final String DATA_PATH_PREFIX = "/v1/";

    private final NodeHttp http;
    private final Channel channel;
    private final Connection connection;
    private final ConnectionLimit.Slot slot;
    private final ClientConcurrency.Client activity;
    private final CompletableFuture<NodeDataApi.Caller> caller = CompletableFuture.completedFuture(this);

    private String token = "";
    private @Nullable ClientAuthorizer authorizer;
    private @Nullable ConnectionSet moveTarget;
    private boolean hasActiveRequest;

    HttpSession(NodeHttp http, Channel channel, Connection connection, ConnectionLimit.Slot slot) {
        this.http = http;
        this.channel = channel;
        this.connection = connection;
        this.slot = slot;
        this.activity = http.clients.nodeLoop().getEventLoop().getConcurrency().createClient();
    }

    @Override
    public List<Endpoint<NodeDataApi.Caller>> getEndpoints() {
        return http.endpoints;
    }

    @Override
    public String describeRoutes() {
        return http.monitoring.describeRoutes();
    }

    @Override
    public NodeDataApi.Caller getPublicBackend() {
        return this;
    }

    @Override
    public CompletableFuture<NodeDataApi.Caller> authenticate(
            String path, @Nullable String authorization, boolean isEncrypted) {
        if (!path.startsWith(DATA_PATH_PREFIX)) {
            return http.monitoring
                    .authenticate(path, authorization, isEncrypted)
                    .thenCompose(_ -> caller);
        }
        if (http.credentials.findTls() != null && !isEncrypted) {
            throw new ArcstoreException(ErrorCode.FORBIDDEN, "this node serves " + path + " only over HTTPS");
        }
        checkToken(BearerHeader.parseToken(authorization));
        checkCluster();
        slot.requireDataAdmission();
        if (!connection.isEstablished()) {
            establishConnection();
        }
        CompletableFuture<?> start = http.dataApi.start();
        return start.state() == Future.State.SUCCESS ? caller : start.thenCompose(_ -> caller);
    }

    private void checkToken(String presented) {
        if (authorizer == null || !TokenText.isEqual(presented, token)) {
            authorizer = new ClientAuthorizer(
                    presented, http.credentials, http.clients.node().get()::getTopology);
            token = presented;
        }
        authorizer.resolveToken();
    }

    private void checkCluster() {
        Topology topology = http.clients.node().get().getTopology();
        if (topology == null) {
            throw new ArcstoreException(ErrorCode.UNAVAILABLE, "the node belongs to no cluster yet");
        }
        if (!topology.isEnabled(Feature.NODE_HTTP)) {
            throw new ArcstoreException(
                    ErrorCode.UNAVAILABLE,
                    "nodes serve the HTTP API once the upgrade of the cluster is finalized; use a gateway until then");
        }
    }

    private void establishConnection() {
        // With Netty's 16 reads of up to 64 KiB, every upload would add 1 MiB to each iteration that a page waits for.
        channel.config()
                .<MaxMessagesRecvByteBufAllocator>getRecvByteBufAllocator()
                .maxMessagesPerRead(1);
        http.ioThreads.establishClient(channel, connection, this, http.clients.outputBudget());
    }

    @Override
    public boolean allowsKeepAlive() {
        return connection.isEstablished();
    }

    @Override
    public void onRequestStarted() {
        hasActiveRequest = true;
        if (connection.isEstablished()) {
            activity.recordFrame();
            connection.countFrame();
        }
    }

    @Override
    public void onRequestEnded() {
        hasActiveRequest = false;
        ConnectionSet target = moveTarget;
        if (target != null) {
            moveTarget = null;
            // A task of this iteration precedes the next request of a busy client.
            NodeLoop loop = connection.getOwner().getLoop();
            loop.execute(() -> connection.moveIfOwnedBy(loop, target));
        }
    }

    @Override
    public void onAuditedResponse(
            HttpAudit audit, @Nullable String authorization, NodeDataApi.@Nullable Caller backend) {
        audit.addRecords(
                http.clients.auditLog(),
                http.credentials.findTokenName(
                        BearerHeader.findToken(authorization),
                        http.clients.node().get().getTopology()));
    }

    @Override
    public void onErrorResponse(HttpResponseStatus status) {
        if (connection.isEstablished() || status.equals(HttpResponseStatus.UNAUTHORIZED)) {
            http.clients.monitor().getMetrics().countHttpError(status.code());
        }
    }

    @Override
    public ClientAuthorizer getAuthorizer() {
        return Objects.requireNonNull(authorizer);
    }

    @Override
    public EventLoop getEventLoop() {
        return channel.eventLoop();
    }

    @Override
    public boolean prepareMove(ConnectionSet target) {
        if (hasActiveRequest) {
            moveTarget = target;
            return false;
        }
        return http.service.suspendChannel(channel);
    }

    @Override
    public void onMoved() {
        http.service.resumeChannel(channel);
    }

    @Override
    public void onTick() {
        if (hasActiveRequest) {
            slot.keepPinned();
        }
        slot.onTick();
    }

    @Override
    public int getMaxFrameBytes() {
        return 0;
    }

    @Override
    public void onFrame(ByteBuf body) {
        throw new IllegalStateException("an HTTP connection has no frames");
    }
}
