package io.arcstore.server.gateway;

import static io.arcstore.server.gateway.GatewayFixture.formatHead;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.server.TestNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients that hold memory of the gateway lose their connections, and others do not notice them. */
@Timeout(90)
class HttpMemoryTest {
    private static final String PATH = "/v1/documents/users/1/profile";

    private final List<Socket> sockets = new ArrayList<>();
    private GatewayFixture fixture;

    @AfterEach
    void closeGateway() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        fixture.close();
    }

    @Test
    void fieldsOfHeadsAndTrailersAreLimited() throws Exception {
        fixture = new GatewayFixture();
        String largestHead = "GET /health HTTP/1.1\r\n" + "a:\r\n".repeat(128);

        assertThat(fixture.exchangeText((largestHead + "\r\n").repeat(2)))
                .startsWith("HTTP/1.1 200")
                .doesNotContain("413");
        for (String request : List.of(
                largestHead + "a:\r\n\r\n",
                formatHead("PUT " + PATH, "Transfer-Encoding: chunked") + "1\r\n1\r\n0\r\n" + "a:\r\n".repeat(129)
                        + "\r\n")) {
            assertThat(fixture.exchangeText(request))
                    .startsWith("HTTP/1.1 413")
                    .contains("more than 128 header fields");
        }
    }

    @Test
    void incompleteHeadsBeyondTheBudgetAreClosed() throws Exception {
        fixture = new GatewayFixture(Duration.ofMinutes(1), 50_000);
        for (int index = 0; index < 4; index++) {
            openSocket("GET /" + "a".repeat(16_000) + " HTTP/1.1\r\na: ");
        }

        serveRequestsUntilOneSocketIsLeft();
    }

    @Test
    void unreadSmallResponsesBeyondTheBudgetAreDropped() throws Exception {
        fixture = new GatewayFixture(Duration.ofMinutes(1), 20_000);
        for (int index = 0; index < 4; index++) {
            openSocket("GET /openapi.json HTTP/1.1\r\n\r\n".repeat(1000));
        }

        serveRequestsUntilOneSocketIsLeft();
    }

    @Test
    void connectionAboveTheLimitReplacesTheIdlest() throws Exception {
        fixture = new GatewayFixture(Duration.ofMinutes(1), 1 << 20, 2);
        Socket idle = openSocket("");
        openSocket("");

        assertThat(fixture.sendRequest("GET", PATH, "").statusCode()).isEqualTo(200);
        assertThat(idle.getInputStream().read()).isEqualTo(-1);
    }

    @Test
    void connectionWithAWriteInProgressIsNotEvicted() throws Exception {
        fixture = new GatewayFixture(Duration.ofMinutes(1), 1 << 20, 2);
        fixture.completion = new CompletableFuture<>();
        Socket writer = openSocket(formatHead("PUT " + PATH, "Content-Length: 1", "Connection: close") + "1");
        TestNode.waitUntil(() -> !fixture.calls.isEmpty());
        openSocket("");

        assertThat(fixture.exchangeText("GET /health HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 200");
        fixture.completion.complete(null);

        assertThat(new String(writer.getInputStream().readAllBytes(), UTF_8))
                .as("the response to the write")
                .startsWith("HTTP/1.1 200");
    }

    @Test
    void writeWhoseHeadExceedsTheBudgetOfActiveRequestsIsRefused() throws Exception {
        fixture = new GatewayFixture(Duration.ofMinutes(1), 165_000);
        fixture.completion = new CompletableFuture<>();
        String request =
                formatHead("PUT " + PATH, "Content-Length: 1", "Connection: close", "Cookie: " + "a".repeat(9000))
                        + "1";
        List<Socket> writers = new ArrayList<>();
        for (int index = 0; index < 8; index++) {
            writers.add(openSocket(request));
        }
        TestNode.waitUntil(() -> fixture.calls.size() == writers.size());

        assertThat(fixture.exchangeText(request)).startsWith("HTTP/1.1 429");
        fixture.completion.complete(null);

        assertThat(fixture.calls).hasSameSizeAs(writers);
        for (Socket writer : writers) {
            assertThat(writer.getInputStream()).asString(UTF_8).startsWith("HTTP/1.1 200");
        }
        assertThat(fixture.exchangeText(request)).startsWith("HTTP/1.1 200");
    }

    @Test
    void slowReaderKeepsItsResponseWhileAnotherReadWaits() throws Exception {
        fixture = new GatewayFixture(Duration.ofSeconds(40), 1 << 20);
        fixture.documentText = "1".repeat(16 << 20);
        Socket reader = openSocket(formatHead("GET " + PATH, "Connection: close"));
        int byteCount = reader.getInputStream().readNBytes(1).length;
        openSocket(formatHead("GET " + PATH));

        // 40 KB/s, for more than two checks of the progress.
        for (int index = 0; index < 200; index++) {
            byteCount += reader.getInputStream().readNBytes(2048).length;
            Thread.sleep(50);
        }

        assertThat(byteCount + reader.getInputStream().readAllBytes().length)
                .isGreaterThan(fixture.documentText.length());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void slowBodyIsRefusedOnlyOnceAnotherRequestLacksItsMemory(boolean isInChunkExtension) throws Exception {
        fixture = new GatewayFixture(Duration.ofSeconds(3), 1 << 20);
        Socket slow = openSocket(
                isInChunkExtension
                        ? formatHead("PUT " + PATH, "Transfer-Encoding: chunked")
                                + "%x\r\n%s\r\n1;a=".formatted(600_000, "1".repeat(600_000))
                        : formatHead("PUT " + PATH, "Content-Length: 700000") + "1".repeat(600_000));
        for (int index = 0; index < 70; index++) {
            slow.getOutputStream().write('1');
            Thread.sleep(100);
        }
        assertThat(slow.getInputStream().available()).isZero();
        String document = "1".repeat(300_000);
        assertThat(fixture.sendRequest("PUT", PATH, document).statusCode()).isEqualTo(429);

        for (int index = 0; index < 100 && slow.getInputStream().available() == 0; index++) {
            slow.getOutputStream().write('1');
            Thread.sleep(100);
        }

        assertThat(fixture.sendRequest("PUT", PATH, document).statusCode()).isEqualTo(200);
        assertThat(slow.getInputStream().readAllBytes()).asString(UTF_8).startsWith("HTTP/1.1 429");
    }

    private void serveRequestsUntilOneSocketIsLeft() throws Exception {
        do {
            assertThat(fixture.sendRequest("PUT", PATH, "1").statusCode()).isEqualTo(200);
            Thread.sleep(20);
        } while (sockets.stream().filter(HttpMemoryTest::acceptsOutput).count() > 1);
    }

    /** Detects a reset without reading a response. */
    private static boolean acceptsOutput(Socket socket) {
        try {
            socket.getOutputStream().write('a');
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private Socket openSocket(String text) throws IOException {
        Socket socket = new Socket();
        sockets.add(socket);
        socket.setReceiveBufferSize(8192);
        socket.setSoTimeout(60_000);
        socket.connect(new InetSocketAddress(
                InetAddress.getLoopbackAddress(),
                URI.create(fixture.gateway.getUrl()).getPort()));
        socket.getOutputStream().write(text.getBytes(UTF_8));
        return socket;
    }
}
