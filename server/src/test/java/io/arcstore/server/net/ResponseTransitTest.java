package io.arcstore.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Arc;
import io.arcstore.model.Extent;
import io.arcstore.model.Fence;
import io.arcstore.model.Interval;
import io.arcstore.model.Placement;
import io.arcstore.model.Position;
import io.arcstore.model.Release;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.TopologyDelta;
import io.arcstore.node.NodeEndpoint;
import io.arcstore.node.port.MemoryBudget;
import io.arcstore.node.port.RequestHandler;
import io.arcstore.protocol.CounterValue;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.ScanResult;
import io.arcstore.protocol.wire.Frames;
import io.arcstore.protocol.wire.Hello;
import io.arcstore.protocol.wire.RequestFrame;
import io.arcstore.server.audit.AuditLog;
import io.arcstore.server.monitoring.ProcessMetrics;
import io.arcstore.server.monitoring.RequestMonitor;
import io.arcstore.server.security.ClientAuthorizer;
import io.arcstore.server.security.NodeCredentials;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.lang.reflect.Proxy;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The loop of the node answers the requests of connections whose output does not leave. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ResponseTransitTest {
    private static final String TOKEN = "the-root-token-of-the-test";
    private static final MemoryBudget MEMORY = MemoryBudget.ofHeap(256 << 20);
    private static final int REQUEST_COUNT = 1000;
    private static final int ELEMENT_COUNT = 2000;

    private final ByteBudget outputBudget = new ByteBudget(MEMORY);

    static Stream<Response> createLargeResponses() {
        StoredDocument document = new StoredDocument(Position.MIN, 1, new byte[128 << 10]);
        return Stream.of(
                new Response.NodeStatus(
                        "n1",
                        null,
                        0,
                        0,
                        Collections.nCopies(ELEMENT_COUNT, new CounterValue("reads", 1)),
                        List.of(),
                        null,
                        0,
                        null,
                        null),
                new Response.PartitionResult(1, List.of(), List.of(new ScanResult(List.of(document), false)), null));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("createLargeResponses")
    void responsesCountAgainstTheOutputBudgetUntilTheThreadTakesThem(Response response) throws Exception {
        CompletableFuture<Boolean> isExhausted = new CompletableFuture<>();
        CompletableFuture<Boolean> isReleased = new CompletableFuture<>();
        try (NodeLoop nodeLoop = new NodeLoop(isReleased::completeExceptionally)) {
            nodeLoop.execute(() -> {}); // Starts its thread.
            NodeLoop ioLoop = nodeLoop.createIoLoop();
            ioLoop.execute(() -> {
                Connection connection = new Connection(new ConnectionSet(ioLoop), outputBudget, new SilentSession());
                Session session = createSession(connection, nodeLoop, (_, _, responder) -> responder.accept(response));
                connection.close();
                for (int callId = 0; callId < REQUEST_COUNT; callId++) {
                    sendRequest(session, callId, new Request.GetNodeStatus());
                }
                nodeLoop.postInput(() -> isExhausted.complete(outputBudget.isExhaustedByTransitBytes()));
                isExhausted.join();
                ioLoop.postInput(() -> isReleased.complete(!outputBudget.blocksLargeResults()));
            });

            assertThat(isReleased.get()).as("the budget is released").isTrue();
            assertThat(isExhausted.get()).as("the budget was exhausted").isTrue();
        }
    }

    /** The smaller topology fits a direct buffer, and the larger one is encoded on the heap. */
    @ParameterizedTest
    @ValueSource(ints = {300, 1200})
    void topologiesForManyConnectionsStayWithinTheOutputBudget(int arcCount) throws Exception {
        Extent extent = new Extent(Interval.ofDocument(new Position(new byte[450])), null);
        Placement placement =
                new Placement(1, Arc.createInitial(1, extent, List.of("n1")), "n1", Fence.NONE, null, null);
        Response topology = new Response.TopologyResult(
                new TopologyDelta("cluster", 0, 1, null, Collections.nCopies(arcCount, placement)));
        CompletableFuture<Long> unsentBytes = new CompletableFuture<>();
        try (NodeLoop loop = new NodeLoop(unsentBytes::completeExceptionally)) {
            loop.execute(() -> {
                ConnectionSet connectionSet = new ConnectionSet(loop);
                List<Connection> connections = Stream.generate(
                                () -> new Connection(connectionSet, outputBudget, new SilentSession()))
                        .limit(200)
                        .toList();
                for (Connection connection : connections) {
                    Session session = createSession(connection, loop, (_, _, responder) -> responder.accept(topology));
                    sendRequest(session, 1, new Request.GetTopology(0));
                }
                long byteCount = connections.stream()
                        .mapToLong(Connection::getUnsentBytes)
                        .sum();
                connections.forEach(Connection::close);
                unsentBytes.complete(byteCount);
            });

            assertThat(unsentBytes.get()).isBetween(MEMORY.getFrameBytes() / 2, MEMORY.getFrameBytes() * 5 / 4);
        }
    }

    private static void sendRequest(Session session, long callId, Request request) {
        ByteBuf frame = Unpooled.buffer();
        Frames.writeFrame(Frames.REQUEST, new RequestFrame(callId, request), frame);
        session.onFrame(frame.skipBytes(Frames.LENGTH_BYTES));
    }

    private Session createSession(Connection connection, NodeLoop nodeLoop, RequestHandler handler) {
        // A node without a topology.
        NodeEndpoint node = (NodeEndpoint) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {NodeEndpoint.class}, (_, _, _) -> null);
        ProcessMetrics metrics = new ProcessMetrics(null);
        return new ClientSession(
                connection,
                new ConnectionLimit(8, metrics).admitChannel(new EmbeddedChannel(), connection),
                new ClientSession.Shared(
                        nodeLoop,
                        () -> node,
                        new RequestBudget(MEMORY.getRequestBytes()),
                        new RequestScheduler(nodeLoop),
                        outputBudget,
                        new BulkWriteClock(),
                        new RequestMonitor(metrics, nodeLoop, () -> node),
                        new AuditLog(null),
                        handler),
                new Hello.Client(TOKEN),
                new ClientAuthorizer(TOKEN, new NodeCredentials(List.of(TOKEN), null), () -> null),
                new ConnectionVersion(Release.CURRENT.formatVersion(), node));
    }

    private static final class SilentSession implements Session {
        @Override
        public int getMaxFrameBytes() {
            return 0;
        }

        @Override
        public void onFrame(ByteBuf body) {}
    }
}
