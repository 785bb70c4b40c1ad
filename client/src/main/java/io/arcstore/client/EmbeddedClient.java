package io.arcstore.client;

import io.arcstore.routing.CallScope;
import io.netty.channel.ChannelFactory;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.SocketChannel;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The client with which a node serves HTTP requests. Each event loop of the node gets a router at its first request, which reads the
 * node's own replicas without a socket. All other requests use connections, also to the node itself, so the limits of those apply.
 * It is thread-safe.
 */
public final class EmbeddedClient implements AutoCloseable {
    private final NettyClient client;
    private final Map<EventLoop, ClientLoop> loops = new ConcurrentHashMap<>();

    /** The caller shuts down {@code nodeLoop} and all other loops that it passes. */
    public EmbeddedClient(
            ClientOptions options, EventLoop nodeLoop, ChannelFactory<SocketChannel> socketFactory, LocalNode node) {
        client = new NettyClient(
                options, () -> new IoThreads(nodeLoop, socketFactory, true), null, /* isBulkWriter= */ false, node);
    }

    /** Returns a client whose calls belong to {@code scope}, and whose small ones run on {@code loop}. It must not be closed. */
    public ArcstoreClient createView(EventLoop loop, CallScope scope) {
        ClientLoop existing = loops.get(loop);
        return new NettyClient(
                client, existing != null ? existing : loops.computeIfAbsent(loop, client::obtainLoop), scope);
    }

    @Override
    public void close() {
        loops.values().forEach(ClientLoop::requestClose);
        client.close();
    }
}
