package io.arcstore.client;

import io.arcstore.model.Topology;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.RequestClass;
import io.arcstore.protocol.wire.Hello;
import io.arcstore.protocol.wire.RequestFrame;
import io.arcstore.routing.RequestSender;
import io.arcstore.routing.Router;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelFactory;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.SocketChannel;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One I/O thread, with its own router and one connection to each node that it has called. Loops share only their topology. */
@SuppressWarnings("FutureReturnValueIgnored")
final class ClientLoop implements SystemClockScheduler, RequestSender {
    /** Room in a connection's queue for pings, and for the requests of calls that have ended. */
    private static final int SPARE_QUEUED_REQUESTS = 1024;

    /** Without calls, a client would otherwise lose the cluster once all nodes that it knows are replaced. */
    private static final long TOPOLOGY_REFRESH_SECONDS = 5;

    private final EventLoop eventLoop;
    private final Bootstrap socketTemplate;
    private final List<Future<?>> timers;
    private final Connector connector;
    private final ClientOptions options;
    private final RequestClass requestClass;
    private final Router router;
    private final SubmissionQueue submissions;
    private final long maxQueuedRequests;
    private final Map<String, NodeConnection> connections = new HashMap<>();

    ClientLoop(
            EventLoop eventLoop,
            ChannelFactory<SocketChannel> socketFactory,
            Connector connector,
            SharedTopology sharedTopology,
            ClientOptions options,
            RequestClass requestClass) {
        this.options = options;
        this.requestClass = requestClass;
        this.eventLoop = eventLoop;
        this.socketTemplate = new Bootstrap().group(eventLoop).channelFactory(socketFactory);
        this.connector = connector;
        this.submissions = new SubmissionQueue(this);
        this.maxQueuedRequests = (long) options.maxInFlightRequests() + SPARE_QUEUED_REQUESTS;
        this.router = new Router(
                this, new SplittableRandom(new SecureRandom().nextLong()), this, options.seeds(), requestClass);
        eventLoop.execute(Futures::markIoThread);
        this.timers = List.of(
                repeatTask(1, () -> List.copyOf(connections.values()).forEach(NodeConnection::checkTimeout)),
                repeatTask(TOPOLOGY_REFRESH_SECONDS, () -> pollTopology(sharedTopology)));
    }

    private void pollTopology(SharedTopology sharedTopology) {
        sharedTopology.exchangeWith(router);
        router.pollTopology(TimeUnit.SECONDS.toNanos(TOPOLOGY_REFRESH_SECONDS));
    }

    private Hello createHello() {
        Topology topology = router.findTopology();
        return new Hello.Client(
                options.token(),
                requestClass,
                options.readTimeout().toMillis(),
                topology == null ? null : topology.getClusterId());
    }

    private Future<?> repeatTask(long intervalSeconds, Runnable task) {
        return eventLoop.scheduleWithFixedDelay(task, intervalSeconds, intervalSeconds, TimeUnit.SECONDS);
    }

    boolean isCurrentThread() {
        return eventLoop.inEventLoop();
    }

    /** Returns the router, which only tasks of this loop may use. */
    Router getRouter() {
        return router;
    }

    SubmissionQueue getSubmissions() {
        return submissions;
    }

    /** Ends the calls and the connections. Any thread may call it, also after a shared loop has terminated. */
    void requestClose() {
        try {
            defer(this::close);
        } catch (RejectedExecutionException terminated) {
            submissions.close();
        }
    }

    private void close() {
        timers.forEach(timer -> timer.cancel(false));
        submissions.close();
        router.close();
        List.copyOf(connections.values()).forEach(connection -> connection.close("the client was closed"));
    }

    @Override
    public void send(String address, @Nullable String nodeId, long callId, Request request) {
        NodeConnection connection = connections.get(address);
        if (connection == null) {
            connection =
                    new NodeConnection(address, createHello(), router, eventLoop, () -> connections.remove(address));
            connections.put(address, connection);
            connector.openSocket(address, socketTemplate, connection);
        }
        if (connection.getQueuedRequestCount() < maxQueuedRequests) {
            connection.queueRequest(new RequestFrame(callId, request));
        } else {
            defer(() -> router.onNotSent(callId));
        }
    }

    @Override
    public void releaseConnection(String address) {
        NodeConnection connection = connections.get(address);
        if (connection != null) {
            connection.closeSocket();
        }
    }

    /** Any thread may call this method. */
    @Override
    public void defer(Runnable task) {
        eventLoop.execute(task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        eventLoop.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
    }
}
