package io.arcstore.server;

import io.arcstore.client.Addresses;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClientOptions;
import io.arcstore.model.Member;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.server.net.NodeConfiguration;
import io.arcstore.server.security.NodeCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.slf4j.LoggerFactory;

/** A node with real sockets and files in this process, and a client of it. */
public final class TestNode {
    public static final String TOKEN = "the-root-token-of-the-test";
    public static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final String address;
    private final NodeRunner runner;
    private final FutureTask<Boolean> termination;
    private final ArcstoreClient client;

    /** Starts the node, and waits until it answers. */
    public TestNode(Member member, Path dataDirectory, List<String> seeds) {
        this(member, dataDirectory, seeds, TOKEN);
    }

    public TestNode(Member member, Path dataDirectory, List<String> seeds, String rootToken) {
        this(member.address(), createRunner(member, dataDirectory, seeds, rootToken), rootToken);
    }

    /** {@code address} is the one on which {@code runner} listens. */
    TestNode(String address, NodeRunner runner, String rootToken) {
        this.address = address;
        this.runner = runner;
        termination = new FutureTask<>(() -> {
            try {
                runner.runNode();
                return true;
            } catch (Throwable failure) {
                LoggerFactory.getLogger(TestNode.class).error("The node at {} has failed", address, failure);
                throw failure;
            }
        });
        new Thread(termination).start();
        client = ArcstoreClient.open(ClientOptions.of(List.of(address), rootToken)
                .withReadTimeout(TIMEOUT)
                .withWriteTimeout(TIMEOUT));
        waitUntil(this::hasStarted);
    }

    /** Throws if the node has ended without an answer. */
    private boolean hasStarted() {
        if (sendRequest(new Request.GetNodeStatus()) instanceof Response.NodeStatus) {
            return true;
        }
        if (termination.isDone()) {
            client.close();
            Throwable cause = termination.state() == Future.State.FAILED ? termination.exceptionNow() : null;
            throw new IllegalStateException("the node at " + address + " ended during its start: " + cause, cause);
        }
        return false;
    }

    static NodeRunner createRunner(Member member, Path dataDirectory, List<String> seeds, String rootToken) {
        return new NodeRunner(createConfiguration(member, dataDirectory, seeds, rootToken));
    }

    static NodeConfiguration createConfiguration(
            Member member, Path dataDirectory, List<String> seeds, String rootToken) {
        return new NodeConfiguration(
                member,
                Addresses.resolveAddress(member.address()),
                dataDirectory,
                seeds,
                new NodeCredentials(List.of(rootToken), null),
                256 << 20);
    }

    public static String findFreeAddress() throws IOException {
        try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return "127.0.0.1:" + free.getLocalPort();
        }
    }

    /** The timeout of the test interrupts the thread. */
    public static void waitUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean() && !Thread.currentThread().isInterrupted()) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
        }
    }

    public ArcstoreClient getClient() {
        return client;
    }

    public Response sendRequest(Request request) {
        return client.callNode(address, request, TIMEOUT);
    }

    /** Waits until the node ends by itself. */
    void awaitExit() throws InterruptedException, ExecutionException {
        client.close();
        termination.get();
    }

    public void stopNode() throws InterruptedException, ExecutionException {
        client.close();
        runner.requestStop();
        termination.get();
    }
}
