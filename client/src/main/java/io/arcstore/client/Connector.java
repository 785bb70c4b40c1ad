package io.arcstore.client;

import io.arcstore.protocol.wire.Frames;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Opens the sockets of one client. Separate threads resolve host names and read the CA file, because both block. */
@SuppressWarnings("FutureReturnValueIgnored")
final class Connector implements AutoCloseable {
    private static final int RESOLVER_THREAD_COUNT = 4;
    private static final int HANDSHAKE_THREAD_IDLE_SECONDS = 5;
    private static final int NEXT_ADDRESS_TIMEOUT_MILLIS = 1000;
    private static final int MIN_READ_BYTES = 32 << 10;
    /** Netty reads a socket up to 16 times per iteration, which must take in more than the iteration's calls return. */
    private static final int MAX_READ_BYTES = 256 << 10;

    private static final WriteBufferWaterMark UNSENT_BYTES = new WriteBufferWaterMark(128 << 10, 256 << 10);

    private final AtomicInteger transferCount = new AtomicInteger();
    private final @Nullable ClientTls tls;
    private final Function<String, List<InetSocketAddress>> addressResolver;
    private final Map<String, CompletableFuture<Target>> lookupsByAddress = new ConcurrentHashMap<>();
    /** For each name with several addresses, how often it has moved on to the next one. */
    private final Map<String, Integer> rotationsByAddress = new ConcurrentHashMap<>();

    private final ExecutorService resolver =
            Executors.newFixedThreadPool(RESOLVER_THREAD_COUNT, new DefaultThreadFactory("arcstore-resolver", true));

    private final ExecutorService handshakeExecutor = createHandshakeExecutor();

    /** Each of {@code remotes} keeps the host name that it was resolved from. */
    private record Target(
            String address,
            List<InetSocketAddress> remotes,
            @Nullable SslContext context) {}

    /** {@code addressResolver} may block. */
    Connector(ClientOptions options, Function<String, List<InetSocketAddress>> addressResolver) {
        this.addressResolver = addressResolver;
        this.tls = options.caFile() == null ? null : new ClientTls(options.caFile());
    }

    /** Attaches {@code connection} to a new socket on the loop of {@code template}, or closes it. Neither happens before this method returns. */
    void openSocket(String address, Bootstrap template, NodeConnection connection) {
        Executor eventLoop = template.config().group();
        resolveTarget(address)
                .thenAcceptAsync(
                        target -> connectSocket(target, target.remotes().size(), template, connection), eventLoop)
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
        handshakeExecutor.shutdownNow();
    }

    /** It has threads only while connections are being opened. */
    private static ExecutorService createHandshakeExecutor() {
        int threadCount = Math.max(1, Runtime.getRuntime().availableProcessors() / 2);
        ThreadPoolExecutor executor = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                HANDSHAKE_THREAD_IDLE_SECONDS,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                new DefaultThreadFactory("arcstore-handshake", true));
        executor.allowCoreThreadTimeOut(true);
        return executor;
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
                                                remote,
                                                addressResolver.apply(remote),
                                                tls == null ? null : tls.loadContext()),
                                        resolver));
        lookup.whenComplete((target, failure) -> lookupsByAddress.remove(address, lookup));
        return lookup;
    }

    private void buildPipeline(
            SocketChannel channel, Target target, InetSocketAddress remote, NodeConnection connection) {
        if (target.context() != null) {
            channel.pipeline().addLast(new TlsStarter(target.context(), remote, handshakeExecutor));
        }
        int lengthBytes = Frames.LENGTH_BYTES;
        channel.pipeline()
                .addLast(new LengthFieldBasedFrameDecoder(
                        lengthBytes + Frames.MAX_RESPONSE_BYTES, 0, lengthBytes, 0, lengthBytes))
                .addLast(connection);
    }

    /** Tries up to {@code attemptCount} addresses of {@code target}, from the one that has worked last. */
    private void connectSocket(Target target, int attemptCount, Bootstrap template, NodeConnection connection) {
        int rotation = rotationsByAddress.getOrDefault(target.address(), 0);
        InetSocketAddress remote =
                target.remotes().get(Math.floorMod(rotation, target.remotes().size()));
        // Several connections can fail at one address, which must skip only that one.
        Runnable rotate = () -> rotationsByAddress.merge(target.address(), rotation + 1, Math::max);
        if (target.remotes().size() > 1) {
            connection.setUnusableListener(rotate);
        }
        if (tls == null && !remote.getAddress().isLoopbackAddress()) {
            connection.close("TLS is required off loopback, but no CA file is set (--ca-file)");
            return;
        }
        Bootstrap bootstrap = template.clone();
        if (attemptCount > 1) {
            bootstrap.option(ChannelOption.CONNECT_TIMEOUT_MILLIS, NEXT_ADDRESS_TIMEOUT_MILLIS);
        }
        bootstrap
                .disableResolver()
                .option(ChannelOption.SO_KEEPALIVE, true)
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new AdaptiveRecvByteBufAllocator(MIN_READ_BYTES, MIN_READ_BYTES, MAX_READ_BYTES))
                .option(ChannelOption.WRITE_BUFFER_WATER_MARK, UNSENT_BYTES)
                .handler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        buildPipeline(channel, target, remote, connection);
                    }
                })
                .connect(remote)
                .addListener(result -> {
                    if (result.isSuccess()) {
                        return;
                    }
                    if (attemptCount > 1 && !connection.isClosed()) {
                        rotate.run();
                        connectSocket(target, attemptCount - 1, template, connection);
                    } else {
                        connection.closeAfterFailure(result.cause());
                    }
                });
    }

    /** Creates the detector of one connection. All connections of a client may share one link. */
    DropDetector createDropDetector() {
        return new DropDetector(transferCount);
    }
}
