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
import java.util.stream.Stream;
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
    private final boolean isBulkWriter;
    private final @Nullable LocalNode localNode;
    private final Router router;
    private final SubmissionQueue submissions;
    private final QueueWaitPolicy queueWaitPolicy;
    private final CallbackTracker callbackTracker = new CallbackTracker();
    private final CallReporter reporter;
    private final long maxQueuedRequests;
    private final Map<String, NodeConnection> connections = new HashMap<>();
    private boolean hasSentRequest;
    private String token;

    ClientLoop(
            EventLoop eventLoop,
            ChannelFactory<SocketChannel> socketFactory,
            Connector connector,
            SharedTopology sharedTopology,
            ClientOptions options,
            RequestClass requestClass,
            boolean isBulkWriter,
            @Nullable LocalNode localNode) {
        this.localNode = localNode;
        this.token = localNode == null ? options.token() : localNode.getToken();
        this.isBulkWriter = isBulkWriter;
        this.options = options;
        this.requestClass = requestClass;
        this.eventLoop = eventLoop;
        this.socketTemplate = new Bootstrap().group(eventLoop).channelFactory(socketFactory);
        this.connector = connector;
        this.submissions = new SubmissionQueue(this);
        this.queueWaitPolicy = new QueueWaitPolicy(options.readTimeout().toNanos());
        this.maxQueuedRequests = (long) options.maxInFlightRequests() + SPARE_QUEUED_REQUESTS;
        this.router = new Router(
                this,
                new SplittableRandom(new SecureRandom().nextLong()),
                this,
                options.seeds(),
                requestClass,
                sharedTopology.getSeenPositions());
        this.reporter = new CallReporter(router, this, this::selectReportAddress);
        router.setExpectedClusterId(options.clusterId());
        if (localNode != null) {
            router.setLocalNodeId(localNode.getId());
        }
        eventLoop.execute(Futures::markIoThread);
        this.timers = List.of(
                repeatTask(1, () -> List.copyOf(connections.values()).forEach(NodeConnection::checkTimeout)),
                repeatTask(1, reporter::checkReportDelay),
                localNode == null
                        ? repeatTask(TOPOLOGY_REFRESH_SECONDS, () -> pollTopology(sharedTopology))
                        : repeatTask(1, () -> updateToken(localNode.getToken())));
    }

    /** A node refuses the requests of a connection once the token of its hello is retired. */
    private void updateToken(String newToken) {
        if (!newToken.equals(token)) {
            token = newToken;
            List.copyOf(connections.values()).forEach(connection -> connection.close("the token was replaced"));
        }
    }

    /** Gives the router the topology of the local node, if there is one. */
    void adoptLocalTopology() {
        if (localNode != null) {
            router.adoptTopology(localNode.getTopology());
        }
    }

    boolean runsOn(EventLoop other) {
        return eventLoop.equals(other);
    }

    private void pollTopology(SharedTopology sharedTopology) {
        sharedTopology.exchangeWith(router);
        // A poll costs a node a TLS handshake. An unused loop for large calls learns enough from the other loops.
        if (requestClass != RequestClass.LARGE || hasSentRequest) {
            router.pollTopology(TimeUnit.SECONDS.toNanos(TOPOLOGY_REFRESH_SECONDS));
        }
    }

    private @Nullable String selectReportAddress(String preferredAddress) {
        return Stream.concat(Stream.of(preferredAddress), connections.keySet().stream())
                .filter(address -> connections.containsKey(address)
                        && connections.get(address).isAccepted())
                .findFirst()
                // The client of a node may have needed no connection yet.
                .orElse(localNode == null ? null : preferredAddress);
    }

    private Hello createHello() {
        Topology topology = router.findTopology();
        return new Hello.Client(
                token,
                requestClass,
                options.readTimeout().toMillis(),
                topology == null ? options.clusterId() : topology.getClusterId(),
                isBulkWriter);
    }

    private Future<?> repeatTask(long intervalSeconds, Runnable task) {
        return eventLoop.scheduleWithFixedDelay(task, intervalSeconds, intervalSeconds, TimeUnit.SECONDS);
    }

    CallbackTracker getCallbackTracker() {
        return callbackTracker;
    }

    /** Only tasks of this loop may call it. */
    void recordCall(CallKind kind, long durationNanos, @Nullable Throwable failure) {
        if (requestClass == RequestClass.SMALL && (kind == CallKind.PAGE || kind == CallKind.WRITE)) {
            reporter.recordCall(kind == CallKind.WRITE, durationNanos, failure);
        }
    }

    boolean isCurrentThread() {
        return eventLoop.inEventLoop();
    }

    /** Returns the router, which only tasks of this loop may use. */
    Router getRouter() {
        return router;
    }

    QueueWaitPolicy getQueueWaitPolicy() {
        return queueWaitPolicy;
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
        hasSentRequest = true;
        reporter.onRequest(address, request);
        LocalNode node = localNode;
        if (node != null
                && requestClass == RequestClass.SMALL
                && node.getId().equals(nodeId)
                && (request instanceof Request.TentativeRead
                        || request instanceof Request.Read
                        || request instanceof Request.Probe)) {
            node.offerRequest(
                    request,
                    eventLoop,
                    response -> defer(() -> router.onResponse(callId, response, node.getHistory())),
                    () -> sendOnConnection(address, callId, request));
        } else {
            sendOnConnection(address, callId, request);
        }
    }

    private void sendOnConnection(String address, long callId, Request request) {
        NodeConnection connection = connections.get(address);
        if (connection == null) {
            connection = new NodeConnection(
                    address,
                    createHello(),
                    router,
                    eventLoop,
                    connector.createDropDetector(),
                    () -> connections.remove(address));
            if (localNode != null) {
                connection.declineDictionaries();
            }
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
