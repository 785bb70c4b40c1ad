package io.arcstore.cli.cluster;

import io.arcstore.client.Addresses;
import io.arcstore.client.ClientOptions;
import io.arcstore.client.options.ClusterFile;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Member;
import io.arcstore.server.NodeRunner;
import io.arcstore.server.net.NodeConfiguration;
import io.arcstore.server.security.NodeCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** The only node of a cluster, on a thread of this process. */
final class EmbeddedNode implements AutoCloseable {
    private final ClientOptions clientOptions;
    private final NodeRunner runner;
    private final CompletableFuture<Boolean> termination = new CompletableFuture<>();

    /** Starts the node without waiting. {@code failureListener} gets the reason if it ends by itself. */
    EmbeddedNode(ClusterFile.Node node, Path dataDirectory, String token, Consumer<Throwable> failureListener) {
        clientOptions = ClientOptions.of(List.of(node.address()), token);
        runner = new NodeRunner(new NodeConfiguration(
                new Member(node.id(), node.address(), node.zone(), ClusterDirectory.HOST, 1, false),
                Addresses.resolveAddress(node.address()),
                dataDirectory,
                List.of(),
                new NodeCredentials(List.of(token), null),
                Runtime.getRuntime().maxMemory()));
        Thread.ofPlatform().name("arcstore-node-runner").start(() -> runNode(failureListener));
    }

    ClientOptions getClientOptions() {
        return clientOptions;
    }

    /** Creates the cluster, or completes an interrupted creation, and returns its id once it serves. */
    String createCluster() {
        try (ClusterStartup startup = new ClusterStartup(clientOptions, this::requireRunning)) {
            awaitListening();
            String clusterId = startup.initializeCluster(clientOptions.seeds(), new CreationOptions().toSettings(1));
            startup.awaitArcs(clientOptions.seeds());
            return clusterId;
        }
    }

    /** Waits until the cluster that the data directory holds serves. */
    void awaitCluster() {
        try (ClusterStartup startup = new ClusterStartup(clientOptions, this::requireRunning)) {
            awaitListening();
            startup.awaitMembers(clientOptions.seeds());
            startup.awaitArcs(clientOptions.seeds());
        }
    }

    /** Returns once the stores are closed. */
    @Override
    public void close() {
        runner.requestStop();
        termination.exceptionally(_ -> false).join();
    }

    private void runNode(Consumer<Throwable> failureListener) {
        try {
            runner.runNode();
            termination.complete(true);
        } catch (IOException | RuntimeException | Error failure) {
            termination.completeExceptionally(failure);
            failureListener.accept(failure);
        }
    }

    /** Before that, an answer from the address could be that of another process on the same directory. */
    private void awaitListening() {
        while (runner.isStarting()) {
            requireRunning();
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
        }
    }

    private void requireRunning() {
        if (termination.getNow(false)) {
            throw new ArcstoreException(ErrorCode.UNAVAILABLE, "the node has stopped during its start");
        }
    }
}
