package io.arcstore.server.net;

import io.arcstore.client.EmbeddedClient;
import io.arcstore.client.LocalNode;
import io.arcstore.model.Limits;
import io.arcstore.node.NodeEndpoint;
import io.arcstore.node.port.ReplyChannel;
import io.arcstore.server.gateway.NodeDataApi;
import io.arcstore.server.http.Endpoint;
import io.arcstore.server.http.HttpService;
import io.arcstore.server.monitoring.NodeHttpApplication;
import io.arcstore.server.security.NodeCredentials;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** What the HTTP connections of a node share. */
final class NodeHttp implements AutoCloseable {
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(10);

    /** Three quarters of it hold the body of the largest batch. */
    private static final long MIN_BUFFERED_BYTES = 3L * Limits.MAX_BATCH_BYTES / 2;

    /** Half the share of a gateway, whose heap holds nothing else. */
    private static final int HEAP_BYTES_PER_BUFFERED_BYTE = 32;

    final NodeHttpApplication monitoring;
    final NodeDataApi dataApi;
    final HttpService service;
    final List<Endpoint<NodeDataApi.Caller>> endpoints;
    final NodeCredentials credentials;
    final ClientSession.Shared clients;
    final IoThreadPool ioThreads;

    NodeHttp(NodeConfiguration configuration, ClientSession.Shared clients, IoThreadPool ioThreads) {
        this.credentials = configuration.credentials();
        this.clients = clients;
        this.ioThreads = ioThreads;
        NodeLoop loop = clients.nodeLoop();
        monitoring = new NodeHttpApplication(
                clients.node(),
                clients.requestHandler(),
                loop,
                credentials,
                clients.monitor().getMetrics(),
                configuration.dataDirectory());
        LocalNode node = new InProcessNode(configuration, clients);
        dataApi = new NodeDataApi(
                node,
                () -> new EmbeddedClient(
                        credentials.toClientOptions(
                                List.of(configuration.member().address())),
                        loop.getEventLoop(),
                        EpollSocketChannel::new,
                        node),
                credentials.findTls() != null,
                report -> loop.execute(
                        () -> clients.requestHandler().handleRequest(report, ReplyChannel.UNBUFFERED, _ -> {})));
        // The service needs no limit on connections, because the node has one for its whole port.
        service = new HttpService(
                STALL_TIMEOUT,
                Math.max(MIN_BUFFERED_BYTES, configuration.heapBytes() / HEAP_BYTES_PER_BUFFERED_BYTE),
                Integer.MAX_VALUE,
                createWorkers());
        endpoints = dataApi.createEndpoints();
        for (Endpoint<NodeEndpoint> endpoint : monitoring.getEndpoints()) {
            endpoints.add(endpoint.withHandler(
                    (_, request) -> endpoint.handler().handleRequest(monitoring.getPublicBackend(), request)));
        }
    }

    /** Large bodies may take half of the cores. The pool has threads only while there are any. */
    private static Executor createWorkers() {
        int threadCount = Math.max(1, Runtime.getRuntime().availableProcessors() / 2);
        ThreadPoolExecutor workers = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                STALL_TIMEOUT.toSeconds(),
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                new DefaultThreadFactory("arcstore-http-worker", true));
        workers.allowCoreThreadTimeOut(true);
        return workers;
    }

    @Override
    public void close() {
        dataApi.close();
    }
}
