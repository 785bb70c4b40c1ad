package io.arcstore.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ClusterSettings;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Member;
import io.arcstore.model.Release;
import io.arcstore.model.planner.InitialPlacement;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.wire.Hello;
import io.arcstore.protocol.wire.HelloReply;
import io.arcstore.protocol.wire.RequestFrame;
import io.arcstore.routing.Operation;
import io.arcstore.routing.Subring;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NettyClientTest {
    private static final int MAX_IN_FLIGHT = 100;
    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    private static final Request REQUEST = new Request.GetNodeStatus();
    private static final Request LARGE_REQUEST = new Request.DeclareNodesLost(List.of("n".repeat(1 << 20)));
    private static final Response DONE = new Response.Done();

    private ServerSocket listener;
    private String address;
    private ArcstoreClient client;

    @BeforeEach
    void openClient() throws IOException {
        listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        address = "localhost:" + listener.getLocalPort();
        client = ArcstoreClient.open(
                ClientOptions.of(List.of(address), "secret").withMaxInFlightRequests(MAX_IN_FLIGHT));
    }

    @AfterEach
    void closeClient() throws IOException {
        client.close();
        listener.close();
    }

    @Test
    void failedCallIsTimedByItsErrorCode() {
        MeterRegistry registry = new SimpleMeterRegistry();
        new ArcstoreClientMetrics(client).bindTo(registry);

        CompletableFuture<?> page = client.readAsync("users/1", List.of());
        client.close();
        page.handle((result, failure) -> failure).join();

        assertThat(registry.get("arcstore.client.calls")
                        .tags("operation", "page", "outcome", "UNAVAILABLE")
                        .timer()
                        .count())
                .isOne();
        assertThat(registry.get("arcstore.client.calls")
                        .tags("operation", "page", "outcome", "OK")
                        .timer()
                        .count())
                .isZero();
        assertThat(registry.get("arcstore.client.active.calls").gauge().value()).isZero();
    }

    @Test
    void pipelinedCallsGetTheirOwnResponsesInAnyOrder() throws IOException {
        var calls = IntStream.range(0, MAX_IN_FLIGHT)
                .mapToObj(index -> startCall(new Request.GetTopology(index)))
                .toList();
        try (ScriptedSocket node = acceptConnection()) {
            List<RequestFrame> reversed = new ArrayList<>();
            while (reversed.size() < MAX_IN_FLIGHT) {
                reversed.add(0, node.readRequest());
            }
            for (RequestFrame frame : reversed) {
                node.writeResponse(
                        frame, new Response.WriteResult(0, 0, ((Request.GetTopology) frame.request()).baseEpoch()));
            }
            for (int index = 0; index < MAX_IN_FLIGHT; index++) {
                assertThat(calls.get(index).join()).isEqualTo(new Response.WriteResult(0, 0, index));
            }
        }
    }

    @Test
    void requestsBeyondTheSocketBufferAreSentWhenTheNodeReads() throws IOException {
        var calls = startMaxCalls(LARGE_REQUEST);
        try (ScriptedSocket node = acceptConnection()) {
            for (var call : calls) {
                node.writeResponse(node.readRequest(), DONE);
                assertThat(call.join()).isEqualTo(DONE);
            }
        }
    }

    @Test
    void lostConnectionLeavesOnlySentRequestsInDoubtAndIsReplaced() throws IOException {
        var calls = startMaxCalls(LARGE_REQUEST);
        try (ScriptedSocket node = acceptConnection()) {
            node.readRequest();
        }
        assertThat(awaitRefusal(calls.get(0)).code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        assertThat(awaitRefusal(calls.get(MAX_IN_FLIGHT - 1)).code()).isEqualTo(ErrorCode.UNAVAILABLE);

        var call = startCall(REQUEST);
        try (ScriptedSocket node = acceptConnection()) {
            node.writeResponse(node.readRequest(), DONE);
            assertThat(call.join()).isEqualTo(DONE);
        }
    }

    @Test
    @SuppressWarnings("NullAway")
    void nullArgumentsAreRefusedBeforeTheCallStarts() {
        byte[] json = {'1'};
        assertNullRefused("coordinate", () -> client.putAsync(null, json).join());
        assertNullRefused("json", () -> client.putAsync("users/1", null).join());
        assertNullRefused(
                "kind",
                () -> client.writeAsync(new Operation(null, "users/1", json, 1, null))
                        .join());
        assertNullRefused(
                "path",
                () -> client.readAsync("users/1", List.of(Subring.of(null))).join());
        assertNullRefused("token", () -> client.resolveTokenAsync(null, 0).join());
        assertNullRefused(
                "node", () -> client.callNodeAsync(null, REQUEST, TIMEOUT).join());
        assertNullRefused(
                "request", () -> client.callNodeAsync(address, null, TIMEOUT).join());
        assertNullRefused(
                "request", () -> client.callControllerAsync(null, TIMEOUT).join());
        assertNullRefused("interval", () -> client.captureInterval(null, false));
        assertNullRefused("interval", () -> client.advanceVersions(null, 1));
    }

    private static void assertNullRefused(String parameterName, Supplier<?> call) {
        assertThatThrownBy(call::get).isInstanceOf(NullPointerException.class).hasMessage(parameterName);
    }

    @Test
    void refusedHandshakeIsReportedWithItsCode() throws IOException {
        var call = client.fetchTopologyAsync();
        try (ScriptedSocket node = new ScriptedSocket(listener.accept())) {
            var hello = node.answerHello(new HelloReply.Refused(ErrorCode.UNAUTHENTICATED, "unknown token"));
            assertThat(((Hello.Client) hello).token()).isEqualTo("secret");
            assertThatThrownBy(call::join)
                    .cause()
                    .hasMessageContaining("unknown token")
                    .hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHENTICATED);
        }
    }

    @Test
    void silentNodeEndsTheHandshakeWithoutReceivingARequest() {
        Response.ErrorResponse errorResponse = awaitRefusal(startCall(REQUEST));
        assertThat(errorResponse.code()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(errorResponse.message()).contains(address, "no handshake");
    }

    @Test
    void oversizedFrameClosesTheConnection() throws IOException {
        var call = startCall(REQUEST);
        try (ScriptedSocket node = acceptConnection()) {
            node.readRequest();
            node.socket().getOutputStream().write(new byte[] {0x7F, 0, 0, 0});
            assertThat(awaitRefusal(call).message()).contains("frame length");
        }
    }

    @Test
    void callAboveTheInFlightLimitIsRefused() {
        startMaxCalls(REQUEST);
        assertFailure(() -> client.get("users/1"), ErrorCode.OVERLOADED);
    }

    @Test
    void closeEndsIncompleteAndLaterCalls() throws IOException {
        var call = startCall(REQUEST);
        try (ScriptedSocket node = acceptConnection()) {
            node.readRequest();
            client.close();
            assertThat(call).isDone();
        }
        assertThat(awaitRefusal(call).code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        assertFailure(() -> client.get("users/1"), ErrorCode.UNAVAILABLE);
    }

    @Test
    void blockingCallOnAnIoThreadFailsInsteadOfDeadlocking() throws IOException {
        var call = startCall(REQUEST).thenApply(response -> client.get("users/1"));
        try (ScriptedSocket node = acceptConnection()) {
            node.writeResponse(node.readRequest(), DONE);
            assertThatThrownBy(call::join).hasCauseInstanceOf(IllegalStateException.class);
        }
    }

    @Test
    void waitForAFutureOnAnIoThreadFailsInsteadOfDeadlocking() throws IOException {
        var call = startCall(REQUEST);
        List<Supplier<CompletableFuture<?>>> innerCalls = List.of(
                () -> client.getAsync("users/1"),
                () -> client.locateAsync("users/1"),
                () -> client.readAsync("users/1", Collections.nCopies(100, Subring.of("orders"))));
        var callbacks = innerCalls.stream()
                .map(inner -> call.thenApply(response -> inner.get().join()))
                .toList();
        try (ScriptedSocket node = acceptConnection()) {
            node.writeResponse(node.readRequest(), DONE);
            callbacks.forEach(
                    callback -> assertThatThrownBy(callback::join).hasCauseInstanceOf(IllegalStateException.class));
        }
    }

    @Test
    void writeThatOutwaitsItsTimeoutInABacklogIsNotStarted() throws IOException {
        Duration timeout = Duration.ofMillis(50);
        client.close();
        client = ArcstoreClient.open(ClientOptions.of(List.of(address), "secret")
                .withIoThreadCount(1)
                .withReadTimeout(TIMEOUT)
                .withWriteTimeout(timeout));
        var writes = startCall(REQUEST).thenApply(response -> {
            var queued = IntStream.range(0, 5000)
                    .mapToObj(index -> client.putAsync("users/" + index, new byte[] {'1'}))
                    .toList();
            for (long endNanos = System.nanoTime() + 2 * timeout.toNanos(); System.nanoTime() - endNanos < 0; ) {
                LockSupport.parkNanos(timeout.toNanos());
            }
            return queued;
        });
        try (ScriptedSocket node = acceptConnection()) {
            node.writeResponse(node.readRequest(), DONE);

            assertThatThrownBy(writes.join().get(0)::join)
                    .cause()
                    .hasMessageContaining("I/O thread of the client")
                    .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
        }
    }

    @Test
    void callsEndAtTheirTimeoutsWhileACallbackBlocksTheIoThread() throws IOException {
        Duration timeout = Duration.ofSeconds(2);
        client.close();
        client = ArcstoreClient.open(ClientOptions.of(List.of(address), "secret")
                .withReadTimeout(timeout)
                .withWriteTimeout(timeout));
        var blockage = new CompletableFuture<Boolean>();
        var release = new CompletableFuture<Boolean>();
        var unused = startCall(REQUEST).thenRun(() -> {
            blockage.complete(true);
            release.join();
        });
        try (ScriptedSocket node = acceptConnection()) {
            RequestFrame request = node.readRequest();
            var startedWrite = client.deleteAsync("users/1");
            node.readRequest();
            node.writeResponse(request, DONE);
            blockage.join();

            var queuedWrite = client.deleteAsync("users/2");
            assertFailure(() -> client.get("users/1"), ErrorCode.UNAVAILABLE);
            assertFailure(() -> Futures.await(() -> startedWrite), ErrorCode.OUTCOME_UNKNOWN);
            assertFailure(() -> Futures.await(() -> queuedWrite), ErrorCode.UNAVAILABLE);
        } finally {
            release.complete(true);
        }
    }

    @Test
    void callSucceedsAfterItsIoThreadHasStalledOutsideACallback() {
        Duration timeout = Duration.ofSeconds(3);
        var group = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        var release = new CompletableFuture<Boolean>();
        group.execute(release::join);
        new Thread(this::serveTopology).start();
        try (ArcstoreClient stalledClient = IoThreads.openClient(
                ClientOptions.of(List.of(address), "secret").withReadTimeout(timeout),
                group,
                NioSocketChannel::new,
                null)) {
            var call = stalledClient.fetchTopologyAsync();
            assertThatThrownBy(() -> call.get(timeout.toSeconds() + 2, TimeUnit.SECONDS))
                    .isInstanceOf(TimeoutException.class);

            release.complete(true);
            assertThat(call.join().getClusterId()).isEqualTo("cluster");
        } finally {
            release.complete(true);
            var unused = group.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        }
    }

    @Test
    void interruptEndsABlockingCallWithoutATimeoutAndStaysPending() {
        Duration unlimited = Duration.ofMillis(Long.MAX_VALUE);
        try (ArcstoreClient unlimitedClient = ArcstoreClient.open(ClientOptions.of(List.of(address), "secret")
                .withReadTimeout(unlimited)
                .withWriteTimeout(ChronoUnit.FOREVER.getDuration())
                .withStatusTimeout(unlimited))) {
            assertInterruptedCall(() -> unlimitedClient.get("users/1"), ErrorCode.UNAVAILABLE);
            assertInterruptedCall(() -> unlimitedClient.delete("users/1"), ErrorCode.OUTCOME_UNKNOWN);
            assertInterruptedCall(
                    () -> unlimitedClient.callController(new ControllerRequest.ConfirmTopology(0), unlimited),
                    ErrorCode.OUTCOME_UNKNOWN);

            Thread.currentThread().interrupt();
            assertFailure(() -> unlimitedClient.delete("users/1"), ErrorCode.UNAVAILABLE);
            assertThat(Thread.interrupted()).isTrue();
        }
    }

    private static void assertInterruptedCall(ThrowingCallable call, ErrorCode expectedCode) {
        Thread caller = Thread.currentThread();
        new Thread(() -> {
                    while (caller.isAlive()
                            && !(LockSupport.getBlocker(caller) instanceof ForkJoinPool.ManagedBlocker)) {
                        LockSupport.parkNanos(1_000_000);
                    }
                    caller.interrupt();
                })
                .start();
        assertFailure(call, expectedCode);
        assertThat(Thread.interrupted()).isTrue();
    }

    @Test
    void optionOutOfRangeIsRefusedByName() {
        ClientOptions options = ClientOptions.of(List.of(address), "secret");
        assertThatThrownBy(() -> options.withIoThreadCount(Integer.MAX_VALUE)).hasMessageStartingWith("ioThreadCount");
        assertThatThrownBy(() -> options.withReadTimeout(Duration.ofSeconds(Long.MIN_VALUE)))
                .hasMessageStartingWith("readTimeout");
    }

    @Test
    void connectionOfATopologyPollClosesAfterItsResponse() throws IOException {
        Response topology = createTopologyResponse();
        try (ScriptedSocket node = acceptConnection()) {
            node.writeResponse(node.readRequest(), topology);

            assertThat(node.socket().getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void malformedAddressIsRefused() {
        for (String malformed :
                List.of("localhost", "localhost:0", "localhost:65536", "http://localhost:1", "::1:80")) {
            assertFailure(() -> Addresses.parseAddress(malformed), ErrorCode.INVALID_REQUEST);
        }
        assertThat(Addresses.parseAddress("[::1]:7401").getPort()).isEqualTo(7401);
    }

    /** Answers the requests of one connection, and starts a thread for the next, such as that of a periodic poll. */
    private void serveTopology() {
        try (ScriptedSocket node = new ScriptedSocket(listener.accept())) {
            new Thread(this::serveTopology).start();
            node.answerHello(new HelloReply.Accepted("n1", Release.CURRENT.formatVersion()));
            while (true) {
                node.writeResponse(node.readRequest(), createTopologyResponse());
            }
        } catch (IOException closed) {
            // The client or the test has closed the socket.
        }
    }

    private Response createTopologyResponse() {
        return new Response.TopologyResult(InitialPlacement.create(
                "cluster",
                ClusterSettings.DEFAULT.withReplicationFactor(1),
                List.of(new Member("n1", address, "z1", "m1", 1, false))));
    }

    private CompletableFuture<Response> startCall(Request request) {
        return client.callNodeAsync(address, request, TIMEOUT);
    }

    private List<CompletableFuture<Response>> startMaxCalls(Request request) {
        return IntStream.range(0, MAX_IN_FLIGHT)
                .mapToObj(index -> startCall(request))
                .toList();
    }

    private ScriptedSocket acceptConnection() throws IOException {
        ScriptedSocket node = new ScriptedSocket(listener.accept());
        node.answerHello(new HelloReply.Accepted("n1", Release.CURRENT.formatVersion()));
        return node;
    }

    private static Response.ErrorResponse awaitRefusal(CompletableFuture<Response> call) {
        return (Response.ErrorResponse) call.join();
    }

    private static void assertFailure(ThrowingCallable call, ErrorCode expectedCode) {
        assertThatThrownBy(call)
                .isInstanceOf(ArcstoreException.class)
                .hasFieldOrPropertyWithValue("code", expectedCode);
    }
}
