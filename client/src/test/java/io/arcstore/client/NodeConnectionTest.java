package io.arcstore.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Position;
import io.arcstore.protocol.ManualScheduler;
import io.arcstore.protocol.Mutation;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.RequestClass;
import io.arcstore.protocol.RequestId;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.wire.Frames;
import io.arcstore.protocol.wire.Hello;
import io.arcstore.protocol.wire.HelloReply;
import io.arcstore.protocol.wire.RequestFrame;
import io.arcstore.protocol.wire.ResponseFrame;
import io.arcstore.routing.Router;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A connection whose socket is full, and whose last event was input. */
class NodeConnectionTest {
    private static final String ADDRESS = "n1:1";

    private final ManualScheduler scheduler = new ManualScheduler();
    private final AtomicInteger transferCount = new AtomicInteger();
    private Router router;
    private NodeConnection connection;
    private EmbeddedChannel channel;

    @BeforeEach
    void queueRequestBehindFullSocket() {
        router = new Router(
                scheduler,
                new SplittableRandom(1),
                (address, nodeId, callId, request) -> connection.queueRequest(new RequestFrame(callId, request)),
                List.of(ADDRESS));
        openConnection(new Hello.Client("secret"));
        channel.unsafe().outboundBuffer().setUserDefinedWritability(1, false);
        router.callNode(ADDRESS, new Request.GetNodeStatus(), TimeUnit.SECONDS.toNanos(3), response -> {});
    }

    @Test
    void closedConnectorClosesTheConnectionInsteadOfThrowing() {
        Connector connector =
                new Connector(ClientOptions.of(List.of(ADDRESS), "secret"), Addresses::resolveAllAddresses);
        connector.close();
        connector.openSocket(ADDRESS, new Bootstrap().group(channel.eventLoop()), connection);
        channel.runPendingTasks();
        assertThat(channel.isOpen()).isFalse();
    }

    @Test
    void connectionClosesAfterTheResponseTimeout() {
        advanceSeconds(9);
        assertThat(channel.isOpen()).isTrue();

        advanceSeconds(2);
        assertThat(channel.isOpen()).isFalse();
    }

    @Test
    void requestIsReleasedWhenItsCallEnds() {
        advanceSeconds(2);
        assertThat(connection.getQueuedRequestCount()).isOne();

        advanceSeconds(2);
        assertThat(connection.getQueuedRequestCount()).isZero();
    }

    @Test
    void idleConnectionSendsAHeartbeatAndClosesWithoutItsResponse() {
        advanceSeconds(4);
        channel.unsafe().outboundBuffer().setUserDefinedWritability(1, true);
        channel.releaseOutbound();

        advanceSeconds(20);
        assertThat(channel.outboundMessages()).hasSize(1);
        assertThat(channel.isOpen()).isTrue();

        advanceSeconds(11);
        assertThat(channel.isOpen()).isFalse();
    }

    @Test
    void uploadKeepsItsConnectionWhileItProgresses() {
        channel.finishAndReleaseAll();
        openConnection(new Hello.Client("secret", RequestClass.LARGE, 0, null), new StalledChannel());
        Position root = new Position(new byte[Long.BYTES]);
        Mutation put = new Mutation(Mutation.Kind.PUT, root, new byte[4 << 20], Mutation.ANY_VERSION);
        Request write = new Request.Write(1, 1, new RequestId(1, 1), 0, false, false, root, List.of(put));
        router.callNode(ADDRESS, write, TimeUnit.SECONDS.toNanos(60), response -> {});

        for (int second = 0; second < 20; second++) {
            channel.unsafe().outboundBuffer().removeBytes(100_000);
            advanceSeconds(1);
        }
        assertThat(channel.isOpen()).isTrue();

        advanceSeconds(11);
        assertThat(channel.isOpen()).isFalse();
    }

    /** The socket accepts the frame, and nothing answers. Only the end of the connection makes the router send the write again. */
    @Test
    void droppedConnectionClosesInTimeForTheRetryOfAWrite() {
        channel.finishAndReleaseAll();
        openConnection(new Hello.Client("secret", RequestClass.SMALL, 0, null));
        Position root = new Position(new byte[Long.BYTES]);
        Request write = new Request.Write(1, 1, new RequestId(1, 1), 0, false, false, root, List.of());
        router.callNode(ADDRESS, write, ClientOptions.DEFAULT_WRITE_TIMEOUT.toNanos(), response -> {});
        assertThat(channel.releaseOutbound()).isTrue();
        assertThat(connection.getQueuedRequestCount()).isZero();

        advanceSeconds(Math.toIntExact(ClientOptions.DEFAULT_WRITE_TIMEOUT.toSeconds()) - 1);

        assertThat(channel.isOpen())
                .as("whether the dropped connection is open 1 s before the write timeout")
                .isFalse();
    }

    @Test
    void droppedConnectionClosesInTimeForTheRetryOfALargeWrite() {
        sendWriteOnNewConnection(60_000);

        advanceSeconds(4);

        assertThat(channel.isOpen()).isFalse();
        assertThat(transferCount).hasValue(0);
    }

    /** The socket accepts the whole frame, and a slow link then needs seconds for it. */
    @Test
    void largeWriteInTransitKeepsItsConnectionAfterTheAnswerToTheProbe() {
        sendWriteOnNewConnection(60_000);
        answerHeartbeat();
        sendWrite(0);

        advanceSeconds(9);

        assertThat(channel.isOpen()).isTrue();
        assertThat(transferCount).hasValue(1);
    }

    @Test
    void slowWriteKeepsItsConnectionIfTheNodeAnswersTheProbe() {
        sendWriteOnNewConnection(0);

        channel.releaseOutbound();
        advanceSeconds(2);
        assertThat(channel.outboundMessages()).hasSize(1);
        answerHeartbeat();
        advanceSeconds(7);

        assertThat(channel.isOpen()).isTrue();
    }

    @Test
    void probeMayWaitBehindTheTransferOfAnotherConnection() {
        transferCount.incrementAndGet();
        sendWriteOnNewConnection(0);

        advanceSeconds(9);

        assertThat(channel.isOpen()).isTrue();
    }

    /** The probes of the other connections may wait behind that response. */
    @Test
    void partialResponseCountsAsATransferUntilItIsComplete() {
        sendWriteOnNewConnection(0);

        channel.pipeline().fireChannelReadComplete();
        assertThat(transferCount).hasValue(1);

        answerHeartbeat();
        assertThat(transferCount).hasValue(0);
    }

    @Test
    void largeResponseCountsAsATransferWhileOthersAreOutstanding() {
        sendWriteOnNewConnection(0);
        sendWrite(0);

        receiveResponse(Response.ErrorResponse.of(ErrorCode.UNAVAILABLE, "x".repeat(5000)));
        assertThat(transferCount).hasValue(1);

        answerHeartbeat();
        assertThat(transferCount).hasValue(0);
    }

    @Test
    void connectionThatIsDroppedDuringAResponseClosesInTimeForARetry() {
        sendWriteOnNewConnection(0);
        channel.pipeline().fireChannelReadComplete();
        sendWrite(0);

        advanceSeconds(4);

        assertThat(channel.isOpen()).isFalse();
        assertThat(transferCount).hasValue(0);
    }

    private void sendWriteOnNewConnection(int documentBytes) {
        channel.finishAndReleaseAll();
        openConnection(new Hello.Client("secret", RequestClass.SMALL, 0, null));
        sendWrite(documentBytes);
    }

    private void sendWrite(int documentBytes) {
        Position root = new Position(new byte[Long.BYTES]);
        Mutation put = new Mutation(Mutation.Kind.PUT, root, new byte[documentBytes], Mutation.ANY_VERSION);
        Request write = new Request.Write(1, 1, new RequestId(1, 1), 0, false, false, root, List.of(put));
        router.callNode(ADDRESS, write, ClientOptions.DEFAULT_WRITE_TIMEOUT.toNanos(), response -> {});
    }

    private void answerHeartbeat() {
        receiveResponse(new Response.Done());
    }

    private void receiveResponse(Response response) {
        channel.writeInbound(Unpooled.wrappedBuffer(Frames.RESPONSE.encode(new ResponseFrame(-1, response, null))));
    }

    /** Sends nothing by itself. */
    private static final class StalledChannel extends EmbeddedChannel {
        @Override
        protected void doWrite(ChannelOutboundBuffer buffer) {}
    }

    private void openConnection(Hello hello) {
        openConnection(hello, new EmbeddedChannel());
    }

    private void openConnection(Hello hello, EmbeddedChannel newChannel) {
        connection =
                new NodeConnection(ADDRESS, hello, router, Runnable::run, new DropDetector(transferCount), () -> {});
        channel = newChannel;
        channel.pipeline().addLast(connection).fireChannelActive();
        channel.writeInbound(Unpooled.wrappedBuffer(Frames.HELLO_REPLY.encode(new HelloReply.Accepted("n1", 6))));
    }

    private void advanceSeconds(int seconds) {
        for (int count = 0; count < seconds; count++) {
            scheduler.advanceMillis(1000);
            connection.checkTimeout();
        }
    }
}
