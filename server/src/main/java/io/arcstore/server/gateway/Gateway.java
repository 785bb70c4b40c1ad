package io.arcstore.server.gateway;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClientOptions;
import io.arcstore.client.IoThreads;
import io.arcstore.server.audit.AuditLog;
import io.arcstore.server.http.Endpoint;
import io.arcstore.server.http.HttpService;
import io.arcstore.server.http.TlsRecordGate;
import io.arcstore.server.monitoring.ProcessMetrics;
import io.arcstore.server.security.ServerTls;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** A running HTTP gateway. */
public final class Gateway implements AutoCloseable {
    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(5);

    /** Of up to 64 KiB each. With Netty's 16, every upload would add 1 MiB to each iteration that a page waits for. */
    private static final int MAX_READS_PER_ITERATION = 1;

    private final EventLoopGroup eventLoops;
    private final ExecutorService workers;
    private final @Nullable ServerTls tls;
    private final GatewayApplication application;
    private final AuditLog auditLog;
    private final HttpService service;
    private final Channel listener;

    /** Binds without contacting the cluster, and takes over {@code eventLoops}. The caller closes {@code client} after this gateway. */
    public Gateway(GatewayOptions options, EventLoopGroup eventLoops, ArcstoreClient client, String token)
            throws IOException {
        this(options, eventLoops, client, token, List.of());
    }

    /** Also serves {@code extraEndpoints}, which the OpenAPI description lacks. */
    public Gateway(
            GatewayOptions options,
            EventLoopGroup eventLoops,
            ArcstoreClient client,
            String token,
            List<Endpoint<ArcstoreClient>> extraEndpoints)
            throws IOException {
        this.eventLoops = eventLoops;
        workers = Executors.newFixedThreadPool(
                options.threadCount(), new DefaultThreadFactory("arcstore-gateway-worker", true));
        tls = options.tls();
        ProcessMetrics metrics = new ProcessMetrics(tls);
        auditLog = new AuditLog(options.auditDirectory());
        application = new GatewayApplication(metrics, auditLog, new BearerAuthenticator(client, token), extraEndpoints);
        service = new HttpService(
                options.stallTimeout(), options.maxBufferedBytes(), options.maxConnectionCount(), workers);
        metrics.registerConnections(service.getConnectionBudget());
        ChannelFuture binding = new ServerBootstrap()
                .group(eventLoops)
                .channel(EpollServerSocketChannel.class)
                .childOption(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new AdaptiveRecvByteBufAllocator().maxMessagesPerRead(MAX_READS_PER_ITERATION))
                .childHandler(new ConnectionInitializer())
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

    public static EventLoopGroup createEventLoops(int threadCount) {
        return new MultiThreadIoEventLoopGroup(
                threadCount, new DefaultThreadFactory("arcstore-gateway", true), EpollIoHandler.newFactory());
    }

    /** Opens a client on the {@code eventLoops} of a gateway, so that a request stays on one thread. */
    public static ArcstoreClient openClient(ClientOptions options, EventLoopGroup eventLoops) {
        return openClient(options, eventLoops, null);
    }

    /** See {@link IoThreads#openClient} for {@code predecessor}. */
    public static ArcstoreClient openClient(
            ClientOptions options, EventLoopGroup eventLoops, @Nullable ArcstoreClient predecessor) {
        int bulkThreadCount = Math.ceilDiv(((MultiThreadIoEventLoopGroup) eventLoops).executorCount(), 2);
        return IoThreads.openClient(
                options.withIoThreadCount(bulkThreadCount), eventLoops, EpollSocketChannel::new, predecessor);
    }

    /** Returns the base URL, with the port that was bound. */
    public String getUrl() {
        return (tls == null ? "http://" : "https://")
                + NetUtil.toSocketAddressString((InetSocketAddress) listener.localAddress());
    }

    /** Serves later requests with {@code client}, which has {@code token}. The caller closes the previous client. */
    public void replaceClient(ArcstoreClient client, String token) {
        application.setAuthenticator(new BearerAuthenticator(client, token));
    }

    public void awaitTermination() {
        eventLoops.terminationFuture().awaitUninterruptibly();
    }

    /** Stops listening, lets the requests in progress finish for up to 5 s, and closes the connections. */
    @Override
    public void close() {
        listener.close().awaitUninterruptibly();
        long deadlineNanos = System.nanoTime() + SHUTDOWN_TIMEOUT.toNanos();
        while (service.getActiveRequestCount() > 0 && System.nanoTime() - deadlineNanos < 0) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
        }
        eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        workers.shutdown();
        auditLog.close();
    }

    private final class ConnectionInitializer extends ChannelInitializer<Channel> {
        @Override
        protected void initChannel(Channel channel) {
            if (tls != null) {
                channel.pipeline()
                        .addLast(
                                new TlsRecordGate(),
                                tls.getIdentity().acceptor().newHandler(channel.alloc()));
            }
            service.createHandlers(channel, application).forEach(channel.pipeline()::addLast);
        }
    }
}
