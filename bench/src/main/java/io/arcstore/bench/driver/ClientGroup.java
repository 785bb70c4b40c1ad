package io.arcstore.bench.driver;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClientOptions;
import io.arcstore.client.IoThreads;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Independent clients, each with its own connections, on a given number of threads. With a thread for each of 100 clients, the load
 * generator would spend a third of its CPU time on context switches; see journal/page-cost.md.
 */
public final class ClientGroup implements AutoCloseable {
    private final List<ArcstoreClient> clients = new ArrayList<>();
    private final EventLoopGroup sharedLoops;

    /** The threads of {@link #sharedLoops} start on their first use. */
    private ClientGroup(int threadCount) {
        sharedLoops = new MultiThreadIoEventLoopGroup(
                threadCount, new DefaultThreadFactory("arcstore-client", true), NioIoHandler.newFactory());
    }

    public static ClientGroup connect(ClientOptions options, int clientCount, int threadCount) {
        ClientGroup group = new ClientGroup(threadCount);
        ClientOptions clientOptions = options.withIoThreadCount(Math.ceilDiv(threadCount, clientCount));
        try {
            for (int index = 0; index < clientCount; index++) {
                group.clients.add(
                        clientCount > threadCount
                                ? IoThreads.openClient(
                                        clientOptions, group.sharedLoops.next(), NioSocketChannel::new, null)
                                : ArcstoreClient.open(clientOptions));
                group.clients.getLast().fetchTopology();
            }
            return group;
        } catch (RuntimeException failure) {
            group.close();
            throw failure;
        }
    }

    public List<ArcstoreClient> getClients() {
        return clients;
    }

    @Override
    public void close() {
        clients.forEach(ArcstoreClient::close);
        sharedLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
