package io.arcstore.client;

import io.netty.channel.ChannelFactory;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The event loops of a client: its own, or those of a server that calls it. */
public final class IoThreads {
    final EventLoopGroup group;
    final ChannelFactory<SocketChannel> socketFactory;
    final boolean isShared;

    IoThreads(EventLoopGroup group, ChannelFactory<SocketChannel> socketFactory, boolean isShared) {
        this.group = group;
        this.socketFactory = socketFactory;
        this.isShared = isShared;
    }

    /**
     * Like {@link ArcstoreClient#open}, but only large calls use threads of the client, and the others {@code group}. A call
     * from one of its loops completes on that loop, which saves two wake-ups. The caller shuts {@code group} down.
     *
     * @param predecessor a client of the same cluster. Neither of the two then reads older values than the other has seen.
     */
    public static ArcstoreClient openClient(
            ClientOptions options,
            EventLoopGroup group,
            ChannelFactory<SocketChannel> socketFactory,
            @Nullable ArcstoreClient predecessor) {
        return new NettyClient(
                options, () -> new IoThreads(group, socketFactory, true), predecessor, /* isBulkWriter= */ false);
    }

    static IoThreads create(int threadCount) {
        return new IoThreads(
                new MultiThreadIoEventLoopGroup(
                        threadCount, new DefaultThreadFactory("arcstore-client", true), NioIoHandler.newFactory()),
                NioSocketChannel::new,
                false);
    }

    /** Ends the threads after their queued tasks, unless they are shared. */
    void requestShutdown() {
        if (!isShared) {
            var unused = group.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        }
    }

    void awaitShutdown() {
        if (!isShared) {
            group.terminationFuture().awaitUninterruptibly();
        }
    }
}
