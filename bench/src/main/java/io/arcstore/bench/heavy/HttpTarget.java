package io.arcstore.bench.heavy;

import static io.arcstore.bench.driver.HttpPageReader.formatRead;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.routing.Subring;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * The gateway, through a pool of blocking sockets. The JDK's client would pass all responses through one thread, and so
 * measure itself.
 */
final class HttpTarget implements Target, Closeable {
    private static final int TIMEOUT_MILLIS = 30_000;
    private static final String LENGTH_HEADER = "content-length:";

    private final URI gateway;
    private final String token;
    private final Deque<Connection> idleConnections = new ConcurrentLinkedDeque<>();

    private record Connection(Socket socket, InputStream input) {}

    HttpTarget(URI gateway, String token) {
        this.gateway = gateway;
        this.token = token;
    }

    @Override
    public long readSubrings(String coordinate, List<Subring> subrings) throws IOException {
        return sendRequest("POST", "/v1/read", formatRead(coordinate, subrings));
    }

    @Override
    public void putDocument(String coordinate, byte[] json) throws IOException {
        sendRequest("PUT", "/v1/documents/" + coordinate, json);
    }

    @Override
    public void patchDocument(String coordinate, byte[] patch) throws IOException {
        sendRequest("PATCH", "/v1/documents/" + coordinate, patch);
    }

    /** Sends a read on a new connection, and leaves its response unread. */
    Socket startRead(String coordinate, List<Subring> subrings) throws IOException {
        Socket socket = openConnection().socket();
        writeRequest(socket, "POST", "/v1/read", formatRead(coordinate, subrings));
        return socket;
    }

    @Override
    public void close() throws IOException {
        while (!idleConnections.isEmpty()) {
            idleConnections.pop().socket().close();
        }
    }

    private long sendRequest(String method, String path, byte[] body) throws IOException {
        Connection idle = idleConnections.poll();
        Connection connection = idle != null ? idle : openConnection();
        String statusLine;
        long bodyLength = 0;
        try {
            writeRequest(connection.socket(), method, path, body);
            statusLine = readLine(connection.input());
            for (String line = statusLine; !line.isEmpty(); line = readLine(connection.input())) {
                if (line.regionMatches(true, 0, LENGTH_HEADER, 0, LENGTH_HEADER.length())) {
                    bodyLength = Long.parseLong(
                            line.substring(LENGTH_HEADER.length()).strip());
                }
            }
            connection.input().skipNBytes(bodyLength);
        } catch (IOException failure) {
            connection.socket().close();
            throw failure;
        }
        idleConnections.push(connection);
        if (!statusLine.startsWith("HTTP/1.1 200")) {
            throw new IOException(statusLine);
        }
        return bodyLength;
    }

    private Connection openConnection() throws IOException {
        Socket socket = new Socket(gateway.getHost(), gateway.getPort());
        socket.setTcpNoDelay(true);
        socket.setSoTimeout(TIMEOUT_MILLIS);
        return new Connection(socket, new BufferedInputStream(socket.getInputStream(), 64 << 10));
    }

    private void writeRequest(Socket socket, String method, String path, byte[] body) throws IOException {
        String head = method + " " + path + " HTTP/1.1\r\nHost: " + gateway.getHost() + "\r\nAuthorization: Bearer "
                + token + "\r\nContent-Length: " + body.length + "\r\n\r\n";
        socket.getOutputStream().write(head.getBytes(UTF_8));
        socket.getOutputStream().write(body);
    }

    private static String readLine(InputStream input) throws IOException {
        StringBuilder line = new StringBuilder();
        for (int character = input.read(); character != '\n'; character = input.read()) {
            if (character < 0) {
                throw new EOFException("the gateway closed the connection");
            }
            line.append((char) character);
        }
        return line.toString().strip();
    }
}
