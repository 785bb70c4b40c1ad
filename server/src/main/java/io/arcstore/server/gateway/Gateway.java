package io.arcstore.server.gateway;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.server.monitoring.ProcessMetrics;
import io.arcstore.server.security.ServerTls;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** A running HTTP gateway. */
public final class Gateway implements AutoCloseable {
    private static final int MAX_HEAD_BYTES = 16 << 10;
    private static final int MAX_CHUNK_BYTES = 64 << 10;

    /** Above the number of requests that fit in one socket read of 64 KiB, after which a busy connection stops reading. */
    private static final int MAX_PIPELINE_DEPTH = 8192;

    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(5);

    private final EventLoopGroup eventLoops;
    private final ExecutorService workers;
    private final GatewayContext context;
    private final Channel listener;

    /** Binds without contacting the cluster. The caller closes {@code client} after this gateway. */
    public Gateway(GatewayOptions options, ArcstoreClient client, String token) throws IOException {
        eventLoops = new MultiThreadIoEventLoopGroup(
                options.threadCount(), new DefaultThreadFactory("arcstore-gateway", true), EpollIoHandler.newFactory());
        workers = Executors.newFixedThreadPool(
                options.threadCount(), new DefaultThreadFactory("arcstore-gateway-worker", true));
        ProcessMetrics metrics = new ProcessMetrics(options.tls());
        context = new GatewayContext(
                options,
                createEndpoints(metrics),
                new BearerAuthenticator(client, token),
                client,
                workers,
                metrics,
                new AtomicLong(),
                new LargeReplyBudget(options.maxBufferedBytes(), options.stallTimeout()),
                new AtomicInteger());
        ChannelFuture binding = new ServerBootstrap()
                .group(eventLoops)
                .channel(EpollServerSocketChannel.class)
                .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .childHandler(new ConnectionInitializer(context))
                .bind(options.address())
                .awaitUninterruptibly();
        listener = binding.channel();
        if (!binding.isSuccess()) {
            close();
            throw new IOException(
                    "cannot listen on " + NetUtil.toSocketAddressString(options.address()) + ": "
                            + binding.cause().getMessage(),
                    binding.cause());
        }
    }

    static List<Endpoint> createEndpoints(ProcessMetrics metrics) {
        return Stream.of(
                        DocumentEndpoints.createEndpoints(),
                        ClusterEndpoints.createEndpoints(metrics),
                        StaticEndpoints.createEndpoints())
                .flatMap(List::stream)
                .toList();
    }

    /** Returns the base URL, with the port that was bound. */
    public String getUrl() {
        return (context.options().tls() == null ? "http://" : "https://")
                + NetUtil.toSocketAddressString((InetSocketAddress) listener.localAddress());
    }

    public void awaitTermination() {
        eventLoops.terminationFuture().awaitUninterruptibly();
    }

    /** Stops listening, lets the requests in progress finish for up to 5 s, and closes the connections. */
    @Override
    public void close() {
        listener.close().awaitUninterruptibly();
        long deadlineNanos = System.nanoTime() + SHUTDOWN_TIMEOUT.toNanos();
        while (context.activeRequestCount().get() > 0 && System.nanoTime() - deadlineNanos < 0) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
        }
        eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        workers.shutdown();
    }

    private static final class ConnectionInitializer extends ChannelInitializer<Channel> {
        private final GatewayContext context;

        ConnectionInitializer(GatewayContext context) {
            this.context = context;
        }

        @Override
        protected void initChannel(Channel channel) {
            ServerTls tls = context.options().tls();
            if (tls != null) {
                channel.pipeline().addLast(tls.acceptor().newHandler(channel.alloc()));
            }
            channel.pipeline()
                    .addLast(
                            new IdleStateHandler(
                                    true, 0, 0, context.options().stallTimeout().toMillis(), TimeUnit.MILLISECONDS),
                            new HttpServerCodec(
                                    new HttpDecoderConfig()
                                            .setMaxInitialLineLength(MAX_HEAD_BYTES)
                                            .setMaxHeaderSize(MAX_HEAD_BYTES)
                                            .setMaxChunkSize(MAX_CHUNK_BYTES),
                                    MAX_PIPELINE_DEPTH),
                            new HttpConnection(context, channel));
        }
    }
}
