package io.arcstore.server.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClusterStatus;
import io.arcstore.client.Location;
import io.arcstore.client.NodeReport;
import io.arcstore.model.AccessToken;
import io.arcstore.model.ChangeRecord;
import io.arcstore.model.ClusterSettings;
import io.arcstore.model.Coordinate;
import io.arcstore.model.Index;
import io.arcstore.model.IndexDefinition;
import io.arcstore.model.Member;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.TokenText;
import io.arcstore.model.Topology;
import io.arcstore.model.planner.InitialPlacement;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.FeedPage;
import io.arcstore.protocol.IndexStatus;
import io.arcstore.protocol.write.WriteResult;
import io.arcstore.routing.Document;
import io.arcstore.routing.Operation;
import io.arcstore.routing.Page;
import io.arcstore.routing.QueryPage;
import io.arcstore.routing.ScanPage;
import io.arcstore.routing.SubringResult;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A gateway on an ephemeral loopback port, whose client records its calls and returns fixed results. */
final class GatewayFixture implements AutoCloseable {
    static final String TOKEN = "test-token";
    static final String DOCUMENT = " {\"b\": 1.50,\n\"b\":\"\\u00e9é\"} ";

    private static final ControllerResponse.IndexList INDEXES = new ControllerResponse.IndexList(
            1,
            List.of(new IndexStatus(
                    new Index(
                            new IndexDefinition("search", "users/*", IndexDefinition.Scope.ROOT, false, List.of("/a")),
                            1,
                            0,
                            null),
                    1,
                    3)));

    final List<List<Object>> calls = Collections.synchronizedList(new ArrayList<>());

    /** Every call of the client completes when, and fails as, this future does. */
    volatile CompletableFuture<?> completion = CompletableFuture.completedFuture(null);

    /** If it is not null, reads of documents fail with it. */
    volatile RuntimeException readFailure;

    volatile String documentText = DOCUMENT;
    volatile boolean hasDocument = true;

    /** The permissions of every token, or null after their revocation. */
    volatile AccessToken permissions = AccessToken.ROOT;

    volatile long epoch = 1;

    final Gateway gateway;
    private final HttpClient http =
            HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();

    GatewayFixture() throws IOException {
        this(Duration.ofMinutes(1), 64 << 20);
    }

    GatewayFixture(Duration stallTimeout, long maxBufferedBytes) throws IOException {
        this(stallTimeout, maxBufferedBytes, 1000);
    }

    GatewayFixture(Duration stallTimeout, long maxBufferedBytes, int maxConnectionCount) throws IOException {
        InvocationHandler handler = (proxy, method, arguments) -> {
            if (method.isDefault()) {
                return InvocationHandler.invokeDefault(proxy, method, arguments);
            }
            calls.add(arguments == null ? List.of() : Arrays.asList(arguments));
            return completion.thenApply(_ -> createResult(method.getName(), arguments));
        };
        ArcstoreClient client = (ArcstoreClient)
                Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {ArcstoreClient.class}, handler);
        InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        gateway = new Gateway(
                new GatewayOptions(address, 1, stallTimeout, maxBufferedBytes, maxConnectionCount, null, null),
                Gateway.createEventLoops(1),
                client,
                TOKEN);
    }

    /** Sends a request with the token. {@code headers} alternates names and values, and can replace the token. */
    HttpResponse<String> sendRequest(String method, String path, String body, String... headers) throws Exception {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(gateway.getUrl() + path))
                .timeout(Duration.ofMinutes(1))
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .header("Authorization", "Bearer " + TOKEN);
        for (int index = 0; index < headers.length; index += 2) {
            request.setHeader(headers[index], headers[index + 1]);
        }
        return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }

    /** Returns a request head with the token. */
    static String formatHead(String methodAndTarget, String... headers) {
        return methodAndTarget + " HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer " + TOKEN + "\r\n"
                + Arrays.stream(headers).map(header -> header + "\r\n").collect(Collectors.joining()) + "\r\n";
    }

    Socket openSocket(String initialText) throws IOException {
        Socket socket = new Socket(
                InetAddress.getLoopbackAddress(), URI.create(gateway.getUrl()).getPort());
        socket.setSoTimeout(60_000);
        socket.getOutputStream().write(initialText.getBytes(UTF_8));
        return socket;
    }

    /** Sends {@code text}, closes the output, and returns everything that the gateway sends. */
    String exchangeText(String text) throws IOException {
        try (Socket socket = openSocket(text)) {
            socket.shutdownOutput();
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    @SuppressWarnings("unchecked")
    List<Operation> getLastBatch() {
        return (List<Operation>) calls.getLast().getFirst();
    }

    @Override
    public void close() {
        http.shutdownNow();
        gateway.close();
    }

    private Object createResult(String methodName, Object[] arguments) {
        if (readFailure != null && methodName.equals("readAsync")) {
            throw readFailure;
        }
        List<Member> members = IntStream.rangeClosed(1, 3)
                .mapToObj(number -> new Member("n" + number, "node" + number + ":1", "z1", "m" + number, 1, false))
                .toList();
        Topology topology = Topology.create(InitialPlacement.create("test", ClusterSettings.DEFAULT, members));
        Position position = PositionCodec.encode(Coordinate.parse("users/1/profile"), RootDepths.DEFAULT);
        Document document = new Document(new StoredDocument(position, 41, documentText.getBytes(UTF_8)));
        return switch (methodName) {
            case "readAsync" ->
                new Page(
                        1,
                        List.of("n1", "n2"),
                        List.of(new SubringResult("profile", hasDocument ? List.of(document) : List.of(), null)));
            case "getManyAsync" -> List.of(Optional.of(document), Optional.empty());
            case "scanPageAsync" -> new ScanPage(List.of(document), "next");
            case "queryPageAsync" -> new QueryPage(List.of(document), "next", null, List.of("n1"));
            case "callControllerAsync" ->
                arguments[0] instanceof ControllerRequest.ListIndexes ? INDEXES : new ControllerResponse.Committed(2);
            case "batchAsync" -> 42L;
            case "readFeedAsync" ->
                new FeedPage(
                        List.of(
                                new ChangeRecord(
                                        ChangeRecord.Type.PUT,
                                        position,
                                        41,
                                        1_800_000_000_000_010L,
                                        document.getJson(),
                                        "null".getBytes(UTF_8),
                                        true),
                                new ChangeRecord(
                                        ChangeRecord.Type.DELETE,
                                        position,
                                        42,
                                        1_800_000_001_000_000L,
                                        null,
                                        null,
                                        false),
                                ChangeRecord.ofGap(1_800_000_001)),
                        "next",
                        2,
                        /* hasPrevious= */ true);
            case "executeBatchAsync", "executeTransactionAsync" -> new WriteResult(42, List.of());
            case "locateAsync" ->
                new Location(1, List.of(new Location.ArcLocation(7, "n1", List.of("n1", "n2", "n3"))));
            case "fetchTopologyAsync" -> BearerAuthenticatorTest.createTopology(epoch, List.of());
            case "resolveTokenAsync" -> Optional.ofNullable(permissions).orElseThrow(TokenText::createRefusal);
            case "getStatusAsync" ->
                new ClusterStatus(
                        topology,
                        members.stream()
                                .map(member -> new NodeReport(member, null))
                                .toList());
            default -> throw new UnsupportedOperationException(methodName);
        };
    }
}
