package io.arcstore.cli.data;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** A TCP proxy that holds the bytes of one connection from a marker on, like a network that delays a killed client's last packets. */
final class StallingProxy implements AutoCloseable {
    private final ServerSocket listener;
    private final int backendPort;
    private final CompletableFuture<Boolean> stall = new CompletableFuture<>();
    private final CompletableFuture<Boolean> release = new CompletableFuture<>();
    private final CompletableFuture<Boolean> lateResponse = new CompletableFuture<>();
    private final AtomicInteger remainingOccurrences = new AtomicInteger();
    private volatile @Nullable String marker;

    StallingProxy(int port, int backendPort) throws IOException {
        this.listener = new ServerSocket(port, 0, InetAddress.getLoopbackAddress());
        this.backendPort = backendPort;
        Thread.startVirtualThread(this::acceptConnections);
    }

    void setMarker(String text, int occurrenceNumber) {
        remainingOccurrences.set(occurrenceNumber);
        marker = text;
    }

    void awaitStall() {
        stall.join();
    }

    /** Delivers the held bytes, and returns once the backend has answered them. */
    void releaseBytes() {
        release.complete(true);
        lateResponse.join();
    }

    @Override
    public void close() throws IOException {
        release.complete(true);
        listener.close();
    }

    private void acceptConnections() {
        try {
            while (true) {
                Socket client = listener.accept();
                Thread.startVirtualThread(() -> forwardRequests(client));
            }
        } catch (IOException _) {
            // The test has closed the proxy.
        }
    }

    private void forwardRequests(Socket client) {
        try (client;
                Socket backend = new Socket(InetAddress.getLoopbackAddress(), backendPort)) {
            CompletableFuture<Boolean> ownRelease = new CompletableFuture<>();
            Thread.startVirtualThread(() -> forwardResponses(backend, client, ownRelease));
            byte[] buffer = new byte[1 << 16];
            for (int count; (count = client.getInputStream().read(buffer)) > 0; ) {
                if (marker != null
                        && new String(buffer, 0, count, ISO_8859_1).contains(marker)
                        && remainingOccurrences.decrementAndGet() == 0
                        && stall.complete(true)) {
                    ownRelease.complete(release.join());
                    backend.getOutputStream().write(buffer, 0, count);
                    lateResponse.join();
                    return;
                }
                backend.getOutputStream().write(buffer, 0, count);
            }
        } catch (IOException _) {
            // One side has closed its socket, or the backend does not listen yet.
        }
    }

    private void forwardResponses(Socket backend, Socket client, CompletableFuture<Boolean> ownRelease) {
        byte[] buffer = new byte[1 << 16];
        try {
            for (int count; (count = backend.getInputStream().read(buffer)) > 0; ) {
                if (ownRelease.isDone()) {
                    lateResponse.complete(true);
                } else {
                    client.getOutputStream().write(buffer, 0, count);
                }
            }
        } catch (IOException _) {
            // The other direction has closed both sockets.
        }
    }
}
