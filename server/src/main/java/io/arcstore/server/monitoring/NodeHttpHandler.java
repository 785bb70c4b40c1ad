package io.arcstore.server.monitoring;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Topology;
import io.arcstore.node.NodeEndpoint;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.server.security.BearerHeader;
import io.arcstore.server.security.ClientAuthorizer;
import io.arcstore.server.security.NodeCredentials;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.ssl.SslHandler;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Answers one request for {@code /health}, {@code /ready} or {@code /metrics} on the port of a node, on its event loop. */
public final class NodeHttpHandler extends SimpleChannelInboundHandler<HttpObject> {
    private final NodeEndpoint node;
    private final NodeCredentials credentials;
    private final ProcessMetrics metrics;
    private final Path dataDirectory;
    private boolean hasRequest;

    public NodeHttpHandler(NodeEndpoint node, NodeCredentials credentials, ProcessMetrics metrics, Path dataDirectory) {
        super(HttpObject.class);
        this.node = node;
        this.credentials = credentials;
        this.metrics = metrics;
        this.dataDirectory = dataDirectory;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
        if (hasRequest || !(message instanceof HttpRequest request)) {
            return;
        }
        hasRequest = true;
        boolean isGet = request.decoderResult().isSuccess()
                && (request.method().equals(HttpMethod.GET) || request.method().equals(HttpMethod.HEAD));
        switch (isGet ? new QueryStringDecoder(request.uri()).rawPath() : "") {
            case "/health" -> sendText(context, HttpResponseStatus.OK, "ok");
            case "/ready" ->
                collectStatus(status -> {
                    boolean isReady = NodeMetrics.isReady(status, node.getTopology());
                    sendText(
                            context,
                            isReady ? HttpResponseStatus.OK : HttpResponseStatus.SERVICE_UNAVAILABLE,
                            isReady ? "ok" : "not ready");
                });
            case "/metrics" -> sendMetrics(context, request);
            default ->
                sendText(
                        context,
                        HttpResponseStatus.NOT_FOUND,
                        "a node serves only GET /health, /ready and /metrics; the gateway serves the HTTP API");
        }
    }

    private void sendMetrics(ChannelHandlerContext context, HttpRequest request) {
        if (credentials.tls() != null && context.pipeline().get(SslHandler.class) == null) {
            sendText(context, HttpResponseStatus.FORBIDDEN, "this node serves /metrics only over HTTPS");
            return;
        }
        try {
            String token = BearerHeader.parseToken(request.headers().get(HttpHeaderNames.AUTHORIZATION));
            new ClientAuthorizer(token, credentials.rootToken(), node::getTopology)
                    .checkRequest(new Request.GetNodeStatus());
        } catch (ArcstoreException refusal) {
            metrics.countError(refusal.getCode().name());
            sendText(
                    context,
                    refusal.getCode() == ErrorCode.FORBIDDEN
                            ? HttpResponseStatus.FORBIDDEN
                            : HttpResponseStatus.UNAUTHORIZED,
                    String.valueOf(refusal.getMessage()));
            return;
        }
        Topology topology = node.getTopology();
        collectStatus(status -> Thread.startVirtualThread(() -> sendBody(
                context,
                HttpResponseStatus.OK,
                metrics.renderText(NodeMetrics.collectMetrics(status, topology, dataDirectory)))));
    }

    private void collectStatus(Consumer<Response.NodeStatus> consumer) {
        node.onRequest(
                new Request.GetNodeStatus(),
                response -> consumer.accept(response.requireType(Response.NodeStatus.class)));
    }

    private static void sendText(ChannelHandlerContext context, HttpResponseStatus status, String line) {
        sendBody(context, status, (line + "\n").getBytes(StandardCharsets.UTF_8));
    }

    private static void sendBody(ChannelHandlerContext context, HttpResponseStatus status, byte[] body) {
        FullHttpResponse response =
                new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(body));
        response.headers()
                .set("Content-Type", ProcessMetrics.CONTENT_TYPE)
                .set("Content-Length", body.length)
                .set("Connection", "close");
        if (status.equals(HttpResponseStatus.UNAUTHORIZED)) {
            response.headers().set("WWW-Authenticate", "Bearer");
        }
        var _ = context.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
    }
}
