package io.arcstore.server.gateway;

import static io.arcstore.server.gateway.GatewayFixture.formatHead;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.AccessToken;
import io.arcstore.model.Coordinate;
import io.arcstore.model.Role;
import io.arcstore.model.TokenText;
import io.arcstore.server.http.Endpoint;
import io.arcstore.server.monitoring.ProcessMetrics;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(90)
class HttpConnectionTest {
    private static final String PUT = "PUT /v1/documents/a/b";

    @AutoClose
    private final GatewayFixture fixture = new GatewayFixture();

    HttpConnectionTest() throws IOException {}

    @Test
    void everyApiRouteRefusesAMissingOrWrongToken() throws Exception {
        List<Endpoint<ArcstoreClient>> endpoints = GatewayApplication.createEndpoints(new ProcessMetrics(null)).stream()
                .filter(endpoint -> endpoint.path().startsWith("/v1/"))
                .toList();
        assertThat(endpoints).isNotEmpty();
        for (Endpoint<ArcstoreClient> endpoint : endpoints) {
            String head = formatHead(endpoint.method() + " " + endpoint.path().replace(Endpoint.COORDINATE, "a/b"));
            assertThat(fixture.exchangeText(head.replace("Authorization", "X-Other")))
                    .startsWith("HTTP/1.1 401");
            assertThat(fixture.exchangeText(head.replace(GatewayFixture.TOKEN, "other")))
                    .startsWith("HTTP/1.1 401");
        }
        assertThat(fixture.calls).isEmpty();
    }

    @Test
    void optionsRequestOfALoadBalancerGetsTheReadiness() throws Exception {
        String healthCheck = "OPTIONS /ready HTTP/1.0\r\n\r\n";
        assertThat(fixture.exchangeText(healthCheck)).startsWith("HTTP/1.1 200");
        fixture.completion = CompletableFuture.failedFuture(new IOException("no node answers"));
        assertThat(fixture.exchangeText(healthCheck)).startsWith("HTTP/1.1 503");
        assertThat(fixture.exchangeText("OPTIONS / HTTP/1.0\r\n\r\n")).startsWith("HTTP/1.1 200");
        assertThat(fixture.exchangeText(formatHead("OPTIONS /v1/documents/a/b")))
                .startsWith("HTTP/1.1 405");
    }

    @ParameterizedTest
    @ValueSource(strings = {"http://localhost", "HTTPS://localhost:7400", "http://[::1]:7400"})
    void targetInAbsoluteFormIsServed(String origin) throws Exception {
        assertThat(fixture.exchangeText(formatHead("GET " + origin + "/v1/documents/a/b%20c")))
                .endsWith(GatewayFixture.DOCUMENT);
        assertThat(fixture.calls.getLast().getFirst()).isEqualTo("a/b c");
        assertThat(fixture.exchangeText(formatHead("GET " + origin))).contains("text/html");
        assertThat(fixture.exchangeText(formatHead("GET " + origin + "?next=/v1/status")))
                .contains("query parameter 'next'");
    }

    @Test
    void pipelinedRequestsAreAnsweredInOrder() throws Exception {
        fixture.completion = new CompletableFuture<>();
        String requests = formatHead(PUT, "Content-Length: 1") + "1" + formatHead("PUT /missing", "Content-Length: 2")
                + "{}" + formatHead("GET /v1/documents/a/b");
        try (Socket socket = fixture.openSocket(requests.repeat(300))) {
            socket.shutdownOutput();
            awaitFirstCall();
            fixture.completion.complete(null);
            String responses = new String(socket.getInputStream().readAllBytes(), UTF_8);
            assertThat(Pattern.compile("ETag: \"4.\"|UNKNOWN_ROUTE")
                            .matcher(responses)
                            .results()
                            .map(match -> match.group())
                            .collect(Collectors.joining()))
                    .isEqualTo("ETag: \"42\"UNKNOWN_ROUTEETag: \"41\"".repeat(300));
        }
    }

    @Test
    void responseThatFillsTheSocketIsCompleteAfterAHalfClose() throws Exception {
        fixture.documentText = '"' + "x".repeat(4_000_000) + '"';
        fixture.completion = new CompletableFuture<>();
        try (Socket socket =
                fixture.openSocket(formatHead("GET /v1/documents/a/b").repeat(4))) {
            socket.setReceiveBufferSize(64 << 10);
            socket.shutdownOutput();
            awaitFirstCall();
            // The only event loop has handled the end of the input when it has served a later connection.
            assertThat(fixture.exchangeText("OPTIONS / HTTP/1.0\r\n\r\n")).startsWith("HTTP/1.1 200");
            fixture.completion.complete(null);
            assertThat(socket.getInputStream().read()).isEqualTo('H');
            // Each iteration of that loop writes a slice of the responses, until the socket is full.
            for (int count = 0; count < 50; count++) {
                fixture.exchangeText("OPTIONS / HTTP/1.0\r\n\r\n");
            }
            assertThat(socket.getInputStream().readAllBytes().length).isGreaterThan(4 * fixture.documentText.length());
        }
    }

    @Test
    void truncatedBodyIsNotStoredEvenIfItsPrefixIsValidJson() throws Exception {
        assertThat(fixture.exchangeText(formatHead(PUT, "Content-Length: 5") + "123"))
                .startsWith("HTTP/1.1 400")
                .contains("truncated after 3 bytes");
        assertThat(fixture.exchangeText(formatHead(PUT, "Transfer-Encoding: chunked") + "3\r\n123\r\n"))
                .startsWith("HTTP/1.1 400")
                .contains("truncated after 3 bytes");
        assertThat(fixture.exchangeText(formatHead(PUT, "Transfer-Encoding: chunked") + "3\r\n123\r\nzz\r\n"))
                .startsWith("HTTP/1.1 400")
                .contains("malformed");
        assertThat(fixture.calls).isEmpty();
    }

    @Test
    void stalledBodyIsRefusedAfterTheTimeout() throws Exception {
        try (GatewayFixture shortTimeout = new GatewayFixture(Duration.ofMillis(200), 1 << 20);
                Socket socket = shortTimeout.openSocket(formatHead(PUT, "Content-Length: 5") + "123")) {
            assertThat(socket.getInputStream().readAllBytes()).asString(UTF_8).contains("no data arrived for 200 ms");
            assertThat(shortTimeout.calls).isEmpty();
        }
    }

    @Test
    void largeResponsesArriveWholeAndInOrder() throws Exception {
        fixture.documentText = IntStream.range(0, 200_000).boxed().toList().toString();
        String target = " /v1/documents/users/1/profile";
        String[] responses = fixture.exchangeText(
                        formatHead("GET" + target) + formatHead("HEAD" + target) + formatHead("GET" + target))
                .split("(?=HTTP/1.1 200)");
        assertThat(Stream.of(responses).map(response -> response.split("\r\n\r\n", 2)[1]))
                .containsExactly(fixture.documentText, "", fixture.documentText);
    }

    @Test
    void clientThatStopsReadingDelaysNoSmallResponseAndYieldsToALargeOne() throws Exception {
        String path = "/v1/documents/users/1/profile";
        String largeText = '"' + "x".repeat(32 << 20) + '"';
        try (GatewayFixture smallBudget = new GatewayFixture(Duration.ofSeconds(10), 1 << 20)) {
            smallBudget.documentText = largeText;
            try (Socket stalled = smallBudget.openSocket(formatHead("GET " + path))) {
                assertThat(stalled.getInputStream().readNBytes(12))
                        .asString(UTF_8)
                        .isEqualTo("HTTP/1.1 200");

                smallBudget.documentText = "1";
                assertThat(smallBudget.sendRequest("GET", path, "").body()).isEqualTo("1");
                smallBudget.documentText = largeText;
                assertThat(smallBudget.sendRequest("GET", path, "").body().length())
                        .isEqualTo(largeText.length());

                assertThat(stalled.getInputStream().readAllBytes().length).isLessThan(largeText.length());
            }
        }
    }

    @Test
    void chunkedBodyIsJoinedAndLimited() throws Exception {
        String head = formatHead(PUT, "Transfer-Encoding: chunked");
        String chunk = "100000\r\n" + "1".repeat(1 << 20) + "\r\n";
        assertThat(fixture.exchangeText(head + chunk.repeat(5) + "0\r\n\r\n")).startsWith("HTTP/1.1 413");
        assertThat(fixture.calls).isEmpty();
        assertThat(fixture.exchangeText(head + "2\r\n[1\r\n1\r\n]\r\n0\r\n\r\n"))
                .startsWith("HTTP/1.1 200");
        assertThat(fixture.getLastBatch().getFirst().json()).asString(UTF_8).isEqualTo("[1]");
    }

    @ParameterizedTest
    @ValueSource(ints = {65_535, 65_536, 65_537, 131_072, 1_000_000})
    void largeBodyArrivesWhole(int byteCount) throws Exception {
        String body =
                '"' + IntStream.range(0, 200_000).boxed().toList().toString().substring(0, byteCount - 2) + '"';
        for (String request : List.of(
                formatHead(PUT, "Content-Length: " + byteCount) + body,
                formatHead(PUT, "Transfer-Encoding: chunked") + Integer.toHexString(byteCount) + "\r\n" + body
                        + "\r\n0\r\n\r\n")) {
            assertThat(fixture.exchangeText(request)).startsWith("HTTP/1.1 200");
            assertThat(fixture.getLastBatch().getFirst().json()).isEqualTo(body.getBytes(UTF_8));
        }
    }

    @Test
    void continueIsSentOnlyForAnAcceptableRequest() throws Exception {
        assertThat(fixture.exchangeText(formatHead(PUT, "Expect: 100-continue", "Content-Length: 1") + "1"))
                .startsWith("HTTP/1.1 100")
                .contains("HTTP/1.1 200");
        assertThat(fixture.exchangeText(formatHead(PUT, "Expect: 100-continue", "Content-Length: 9999999999")))
                .startsWith("HTTP/1.1 413");
    }

    @Test
    void malformedHeadsGetAJsonError() throws Exception {
        assertThat(fixture.exchangeText("hello\r\n\r\n"))
                .startsWith("HTTP/1.1 400")
                .contains("INVALID_REQUEST");
        assertThat(fixture.exchangeText(formatHead(PUT, "Content-Length: x"))).startsWith("HTTP/1.1 400");
        assertThat(fixture.exchangeText(formatHead(PUT + "c".repeat(20_000)))).startsWith("HTTP/1.1 413");
    }

    @Test
    void bufferLimitRefusesRequestsAndIsReleasedAfterwards() throws Exception {
        try (GatewayFixture small = new GatewayFixture(Duration.ofMinutes(1), 1000)) {
            for (int round = 0; round < 20; round++) {
                assertThat(small.sendRequest("PUT", "/v1/documents/a/b", "1".repeat(1001))
                                .statusCode())
                        .isEqualTo(429);
                assertThat(small.exchangeText(formatHead(PUT, "Content-Length: 999") + "1".repeat(900)))
                        .startsWith("HTTP/1.1 400");
                assertThat(small.sendRequest("PUT", "/v1/documents/a/b", "1".repeat(1000))
                                .statusCode())
                        .isEqualTo(200);
            }
        }
    }

    @Test
    void tokenThatIsRevokedDuringAnUploadIsRefused() throws Exception {
        String token = TokenText.formatToken(1, "a".repeat(64));
        try (Socket socket = startUpload(token)) {
            fixture.permissions = null;
            fixture.epoch = 2;
            // A token of a later epoch makes the gateway fetch the topology at once.
            fixture.sendRequest(
                    "GET", "/v1/status", "", "Authorization", "Bearer " + TokenText.formatToken(2, "b".repeat(64)));

            assertThat(finishUpload(socket)).startsWith("HTTP/1.1 401");
        }
    }

    @Test
    void refusalOfTheOwnTokenOfTheGatewayDescribesItToNoOtherToken() throws Exception {
        String token = TokenText.formatToken(1, "a".repeat(64));
        String authorization = "Bearer " + token;
        fixture.permissions = new AccessToken(
                "tenant", TokenText.computeDigest(token), Role.READ, List.of(Coordinate.parse("a")), false);
        AccessToken own = new AccessToken(
                "partner", TokenText.computeDigest("own"), Role.READ, List.of(Coordinate.parse("secret")), false);
        fixture.readFailure = own.createPrefixRefusal();

        assertThat(fixture.sendRequest("GET", "/v1/documents/a/b", "", "Authorization", authorization)
                        .body())
                .contains("FORBIDDEN", "own token")
                .doesNotContain("partner", "secret");
        assertThat(fixture.sendRequest("GET", "/v1/documents/b/b", "", "Authorization", authorization)
                        .body())
                .contains("token 'tenant' is limited");
        assertThat(fixture.sendRequest("GET", "/v1/documents/a/b", "").body()).contains("token 'partner' is limited");
    }

    @Test
    void metricsCheckTheOwnTokenOfTheGateway() throws Exception {
        assertThat(fixture.sendRequest("GET", "/metrics", "").statusCode()).isEqualTo(200);
        fixture.permissions = new AccessToken(
                "own", TokenText.computeDigest("own"), Role.READ, List.of(Coordinate.parse("users")), false);
        assertThat(fixture.sendRequest("GET", "/metrics", "").statusCode()).isEqualTo(403);
        fixture.permissions = null;
        assertThat(fixture.sendRequest("GET", "/metrics", "").statusCode()).isEqualTo(401);
    }

    @Test
    void shutdownWaitsForAnUpload() throws Exception {
        try (Socket socket = startUpload(GatewayFixture.TOKEN)) {
            Thread shutdown = Thread.ofPlatform().start(fixture.gateway::close);
            while (shutdown.isAlive() && shutdown.getState() != Thread.State.TIMED_WAITING) {
                Thread.sleep(1);
            }

            assertThat(finishUpload(socket)).startsWith("HTTP/1.1 200").contains("Connection: close");
            shutdown.join();
        }
    }

    @Test
    void requestWithTwoLengthsEndsItsConnection() throws Exception {
        assertThat(fixture.exchangeText(formatHead(PUT, "Content-Length: 1", "Transfer-Encoding: chunked")
                        + "1\r\n1\r\n0\r\n\r\n" + formatHead("DELETE /v1/documents/a/b")))
                .startsWith("HTTP/1.1 400");
        assertThat(fixture.calls).isEmpty();
    }

    @Test
    void portInUseIsNamedInTheError() {
        InetSocketAddress address = new InetSocketAddress(
                InetAddress.getLoopbackAddress(),
                URI.create(fixture.gateway.getUrl()).getPort());
        assertThatThrownBy(() ->
                        new Gateway(GatewayOptions.of(address, 1, null), Gateway.createEventLoops(1), null, "token"))
                .hasMessageContainingAll("cannot listen on", ":" + address.getPort());
    }

    /** Returns once the gateway has accepted the head of a put. */
    private Socket startUpload(String token) throws IOException {
        Socket socket = fixture.openSocket(
                formatHead(PUT, "Expect: 100-continue", "Content-Length: 1").replace(GatewayFixture.TOKEN, token));
        String expected = "HTTP/1.1 100 Continue\r\n\r\n";
        assertThat(socket.getInputStream().readNBytes(expected.length()))
                .asString(UTF_8)
                .isEqualTo(expected);
        return socket;
    }

    private static String finishUpload(Socket socket) throws IOException {
        socket.getOutputStream().write('1');
        socket.shutdownOutput();
        return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }

    private void awaitFirstCall() throws InterruptedException {
        while (fixture.calls.isEmpty()) {
            Thread.sleep(1);
        }
    }
}
