package io.arcstore.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.arcstore.client.Addresses;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.function.Predicate;

/** Forwards TCP connections to one backend. */
final class TestProxy implements AutoCloseable {
    private final ServerSocket proxy = new ServerSocket();
    private final Predicate<String> dropFilter;

    /** {@code dropFilter} tests the bytes of each read, in ISO 8859-1. A match closes the connection. */
    TestProxy(String address, String backendAddress, Predicate<String> dropFilter) throws IOException {
        this.dropFilter = dropFilter;
        proxy.bind(Addresses.resolveAddress(address));
        Thread.ofVirtual().start(() -> acceptConnections(backendAddress));
    }

    @Override
    public void close() throws IOException {
        proxy.close();
    }

    private void acceptConnections(String backendAddress) {
        while (!proxy.isClosed()) {
            try {
                Socket client = proxy.accept();
                Thread.ofVirtual().start(() -> forwardConnection(client, backendAddress));
            } catch (IOException _) {
                // The test has closed the proxy.
            }
        }
    }

    private void forwardConnection(Socket client, String backendAddress) {
        try (client;
                Socket backend = new Socket()) {
            backend.connect(Addresses.resolveAddress(backendAddress));
            Thread.ofVirtual().start(() -> forwardBytes(backend, client));
            forwardBytes(client, backend);
        } catch (IOException _) {
            // The backend does not listen yet, so the client reconnects.
        }
    }

    private void forwardBytes(Socket source, Socket destination) {
        byte[] buffer = new byte[1 << 16];
        try (source;
                destination) {
            destination.setTcpNoDelay(true);
            for (int count = source.getInputStream().read(buffer);
                    count > 0 && !dropFilter.test(new String(buffer, 0, count, ISO_8859_1));
                    count = source.getInputStream().read(buffer)) {
                destination.getOutputStream().write(buffer, 0, count);
            }
        } catch (IOException _) {
            // The other direction has closed both sockets.
        }
    }
}
