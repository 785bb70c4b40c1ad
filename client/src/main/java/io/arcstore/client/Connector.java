package io.arcstore.client;

import io.arcstore.protocol.wire.Frames;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Opens the sockets of one client. Separate threads resolve host names and read the CA file, because both block. */
@SuppressWarnings("FutureReturnValueIgnored")
final class Connector implements AutoCloseable {
    private static final int RESOLVER_THREAD_COUNT = 4;
    private static final int MIN_READ_BYTES = 32 << 10;
    /** Netty reads a socket up to 16 times per iteration, which must take in more than the iteration's calls return. */
    private static final int MAX_READ_BYTES = 256 << 10;

    private static final WriteBufferWaterMark UNSENT_BYTES = new WriteBufferWaterMark(128 << 10, 256 << 10);

    private final @Nullable ClientTls tls;
    private final Function<String, InetSocketAddress> addressResolver;
    private final Map<String, CompletableFuture<Target>> lookupsByAddress = new ConcurrentHashMap<>();
    private final ExecutorService resolver =
            Executors.newFixedThreadPool(RESOLVER_THREAD_COUNT, new DefaultThreadFactory("arcstore-resolver", true));

    /** {@code remote} keeps the host name that it was resolved from. */
    private record Target(
            InetSocketAddress remote, @Nullable SslContext context) {}

    /** Creates the TLS engine only for a connected socket, because a node that is down refuses 20 attempts per second. */
    private static final class TlsStarter extends ChannelInboundHandlerAdapter {
        private final SslContext tlsContext;
        private final InetSocketAddress remote;

        TlsStarter(SslContext tlsContext, InetSocketAddress remote) {
            this.tlsContext = tlsContext;
            this.remote = remote;
        }

        /** A {@link NodeConnection} writes nothing before it receives this event. */
        @Override
        public void channelActive(ChannelHandlerContext context) {
            SslHandler handler = tlsContext.newHandler(context.alloc(), remote.getHostString(), remote.getPort());
            context.pipeline().replace(this, null, handler);
            context.fireChannelActive();
        }
    }

    /** {@code addressResolver} may block. */
    Connector(ClientOptions options, Function<String, InetSocketAddress> addressResolver) {
        this.addressResolver = addressResolver;
        this.tls = options.caFile() == null ? null : new ClientTls(options.caFile());
    }

    /** Attaches {@code connection} to a new socket on the loop of {@code template}, or closes it. Neither happens before this method returns. */
    void openSocket(String address, Bootstrap template, NodeConnection connection) {
        Executor eventLoop = template.config().group();
        resolveTarget(address)
                .thenAcceptAsync(target -> connectSocket(target, template, connection), eventLoop)
                .exceptionallyAsync(
                        failure -> {
                            connection.closeAfterFailure(failure);
                            return null;
                        },
                        eventLoop);
    }

    @Override
    public void close() {
        resolver.shutdownNow();
    }

    /** Joins a pending lookup of {@code address}, so that the attempts on one slow host occupy only one resolver thread. */
    private CompletableFuture<Target> resolveTarget(String address) {
        // Unlike supplyAsync, a dependent stage does not throw the rejection by a closed resolver at the caller.
        CompletableFuture<Target> lookup = lookupsByAddress.compute(
                address,
                (key, previous) -> previous != null && !previous.isDone()
                        ? previous
                        : CompletableFuture.completedFuture(address)
                                .thenApplyAsync(
                                        remote -> new Target(
                                                addressResolver.apply(remote), tls == null ? null : tls.loadContext()),
                                        resolver));
        lookup.whenComplete((target, failure) -> lookupsByAddress.remove(address, lookup));
        return lookup;
    }

    private static void buildPipeline(SocketChannel channel, Target target, NodeConnection connection) {
        if (target.context() != null) {
            channel.pipeline().addLast(new TlsStarter(target.context(), target.remote()));
        }
        int lengthBytes = Frames.LENGTH_BYTES;
        channel.pipeline()
                .addLast(new LengthFieldBasedFrameDecoder(
                        lengthBytes + Frames.MAX_RESPONSE_BYTES, 0, lengthBytes, 0, lengthBytes))
                .addLast(connection);
    }

    private void connectSocket(Target target, Bootstrap template, NodeConnection connection) {
        if (tls == null && !target.remote().getAddress().isLoopbackAddress()) {
            connection.close("TLS is required off loopback, but no CA file is set (--ca-file)");
            return;
        }
        template.clone()
                .disableResolver()
                .option(ChannelOption.SO_KEEPALIVE, true)
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new AdaptiveRecvByteBufAllocator(MIN_READ_BYTES, MIN_READ_BYTES, MAX_READ_BYTES))
                .option(ChannelOption.WRITE_BUFFER_WATER_MARK, UNSENT_BYTES)
                .handler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        buildPipeline(channel, target, connection);
                    }
                })
                .connect(target.remote())
                .addListener(result -> {
                    if (!result.isSuccess()) {
                        connection.closeAfterFailure(result.cause());
                    }
                });
    }
}
