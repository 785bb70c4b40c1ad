package io.arcstore.cli.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.cli.CommandResult;
import io.arcstore.cli.PortRange;
import io.arcstore.cli.TestCluster;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.BulkWriters;
import io.arcstore.client.ClientOptions;
import io.arcstore.client.options.ClusterFile;
import io.arcstore.client.options.PrivateFiles;
import io.arcstore.model.AccessToken;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Role;
import io.arcstore.model.TokenText;
import io.arcstore.protocol.ArchiveRequest;
import io.arcstore.protocol.ChangeRequest;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.PartitionRequest;
import io.arcstore.protocol.RecoveryRequest;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.StatisticsRequest;
import io.arcstore.routing.Operation;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Tries every native request and every HTTP route with every kind of insufficient credentials, on a cluster with TLS. */
class SecurityIT {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final Set<String> READ_REQUESTS = Set.of(
            "CallReport",
            "CancelRead",
            "Read",
            "ReadFeed",
            "TentativeRead",
            "Probe",
            "GetTopology",
            "GetNodeStatus",
            "ListIndexes",
            "LookUp",
            "ConfirmTopology",
            "RankRoots",
            "ReadDictionary",
            "AcceptDictionaries",
            "ResolveToken");
    private static final String BATCH_BODY = "{\"operations\":[{\"op\":\"delete\",\"coordinate\":\"users/1\"}]}";
    private static final Map<String, String> BODIES = Map.of(
            "/v1/read",
            "{\"coordinate\":\"users/1\"}",
            "/v1/get",
            "{\"coordinates\":[\"users/1\"]}",
            "/v1/query",
            "{\"index\":\"absent\",\"root\":\"users/1\"}",
            "/v1/indexes/absent",
            "{\"pattern\":\"users/*\",\"fields\":[\"/a\"]}",
            "/v1/batch",
            BATCH_BODY,
            "/v1/transaction",
            BATCH_BODY);
    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    @TempDir
    static Path directory;

    private static TestCluster cluster;
    private static ClusterFile file;
    private static Path certificates;
    private static String metricsToken;
    private static String readToken;
    private static String writeToken;
    private static String prefixToken;

    private record Route(String method, String path) {}

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.start(directory.resolve("cluster"), 3, "--tls");
        file = cluster.getFile();
        certificates = cluster.getDirectory().resolve("certificates");
        metricsToken = createToken("prometheus", "--role=metrics");
        readToken = createToken("reader", "--role=read");
        writeToken = createToken("writer", "--role=write");
        prefixToken =
                createToken("tenant", "--role=write", "--prefix=users/12", "--prefix=user", "--prefix=users/1/cart");
        CommandResult.run(
                        Map.of(), List.of("certificates", "create", "--output=" + certificates, "--gateways=127.0.0.1"))
                .requireSuccess();
        CertificateAuthority.openOrCreate(directory.resolve("foreign"), "foreign")
                .issueForNode("127.0.0.1", Duration.ofDays(1));
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void everyNativeRequestIsRefusedWithoutAValidTokenOrWithoutTls() {
        for (ClientOptions options : List.of(
                getOptions(""),
                getOptions(file.token() + "0"),
                getOptions(TokenText.formatToken(1, Secrets.generateSecret())),
                getOptions(file.token()).withCaFile(null))) {
            assertThat(findUnrefusedRequests(options, ErrorCode.UNAUTHENTICATED, _ -> true))
                    .isEmpty();
        }
    }

    @Test
    void everyNativeRequestBeyondTheRoleOrThePrefixesIsRefused() {
        assertThat(findUnrefusedRequests(getOptions(metricsToken), ErrorCode.FORBIDDEN, _ -> true))
                .isEmpty();
        assertThat(findUnrefusedRequests(getOptions(readToken), ErrorCode.FORBIDDEN, _ -> true))
                .isEqualTo(READ_REQUESTS);
        assertThat(findUnrefusedRequests(getOptions(writeToken), ErrorCode.FORBIDDEN, _ -> true))
                .containsAll(READ_REQUESTS)
                .contains("Write", "ReportHistory", "ExpireBulkWrites")
                .hasSize(READ_REQUESTS.size() + 3);
        assertThat(findUnrefusedRequests(
                        getOptions(writeToken),
                        ErrorCode.FORBIDDEN,
                        request -> request instanceof Request.ReportHistory report && report.isSuperseded()))
                .isEmpty();
        assertThat(findUnrefusedRequests(getOptions(prefixToken), ErrorCode.FORBIDDEN, _ -> true))
                .containsExactlyInAnyOrder("CallReport", "CancelRead", "GetTopology", "Probe", "ResolveToken");
    }

    @Test
    void writeOfARestoreNeedsTheAdminRole() {
        try (ArcstoreClient client = BulkWriters.openClient(getOptions(writeToken))) {
            assertThat(BulkWriters.writeRestoreBatch(client, 1, List.of(Operation.delete("users/1"))))
                    .failsWithin(Duration.ofMinutes(1))
                    .withThrowableThat()
                    .withMessageContaining("admin");
        }
    }

    @Test
    void probeOfAPositionOutsideThePrefixesIsRefused() {
        try (ArcstoreClient client = ArcstoreClient.open(getOptions(prefixToken))) {
            assertThat(client.callNode(file.seeds().getFirst(), new Request.Probe(1, SampleRequests.POSITION), TIMEOUT))
                    .isInstanceOfSatisfying(
                            Response.ErrorResponse.class,
                            error -> assertThat(error.code()).isEqualTo(ErrorCode.FORBIDDEN));
        }
    }

    @Test
    void peerRequestsAreRefusedEvenFromTheRootToken() {
        assertThat(findUnrefusedRequests(
                        getOptions(file.token()),
                        ErrorCode.FORBIDDEN,
                        request -> request instanceof PartitionRequest
                                || request instanceof RecoveryRequest
                                || request instanceof StatisticsRequest
                                || request instanceof ChangeRequest.ReadChanges
                                || request instanceof ControllerRequest.StartFeed
                                || request instanceof ControllerRequest.ConfirmArchive
                                || request instanceof ArchiveRequest.Task
                                || request instanceof ControllerRequest.SubmitReports
                                || request instanceof Request.RelayReports
                                || request instanceof Request.GetNodeStatus))
                .containsExactly("GetNodeStatus");
    }

    @Test
    void everyRouteIsRefusedWithoutTheTokenRoleOrPrefix() {
        assertThat(listRoutes(true))
                .map(Route::path)
                .allMatch(path ->
                        path.matches("/(health|ready|openapi\\.json|dashboard\\.css|dashboard(-[a-z]+)?\\.js)?"));
        assertThat(listRoutes(false)).hasSizeGreaterThanOrEqualTo(9).allSatisfy(route -> {
            boolean isRead =
                    route.method().equals("GET") || route.path().matches("/v1/(read|get|scan|query|feeds/absent/read)");
            boolean needsAdmin = !isRead && route.path().startsWith("/v1/indexes/");
            assertThat(getStatusCode(route, "")).isEqualTo(401);
            assertThat(getStatusCode(route, TokenText.formatToken(1, Secrets.generateSecret())))
                    .isEqualTo(401);
            // The prefixes apply to the pattern of an index, so IndexIT checks them for a query.
            assertThat(getStatusCode(route, prefixToken)).isEqualTo(route.path().equals("/v1/query") ? 404 : 403);
            assertThat(getStatusCode(route, metricsToken))
                    .isEqualTo(route.path().equals("/metrics") ? 200 : 403);
            assertThat(getStatusCode(route, readToken)).isIn(isRead ? List.of(200, 404) : List.of(403));
            assertThat(getStatusCode(route, writeToken)).isIn(needsAdmin ? List.of(403) : List.of(200, 404));
        });
    }

    @Test
    void prefixesMatchWholeSegments() {
        try (ArcstoreClient client = ArcstoreClient.connect(getOptions(prefixToken))) {
            for (String coordinate : List.of("users/12", "users/12/orders/1", "user/7/profile", "users/1/cart/3")) {
                client.put(coordinate, new byte[] {'1'});
                assertThat(client.get(coordinate)).isPresent();
                assertThat(getStatusCode(new Route("GET", "/v1/documents/" + coordinate), prefixToken))
                        .isEqualTo(200);
            }
            for (String coordinate : List.of("users/123", "users/012", "users/1", "users/1/carts", "users/7/profile")) {
                assertThatThrownBy(() -> client.readSubtree(coordinate, 10, null))
                        .hasFieldOrPropertyWithValue("code", ErrorCode.FORBIDDEN);
                assertThatThrownBy(() -> client.deleteSubtree(coordinate))
                        .hasFieldOrPropertyWithValue("code", ErrorCode.FORBIDDEN);
                assertThat(getStatusCode(new Route("GET", "/v1/documents/" + coordinate), prefixToken))
                        .isEqualTo(403);
            }
            assertThatThrownBy(() -> client.export(null, _ -> {}))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.FORBIDDEN);
            assertThatThrownBy(client::getStatus).hasFieldOrPropertyWithValue("code", ErrorCode.FORBIDDEN);
            assertThat(client.fetchTopology().getCluster().tokens()).isEmpty();
        }
    }

    @Test
    void aRevocationReachesOpenConnectionsAndSurvivesADuplicateCreation() throws IOException {
        String token = createToken("temporary", "--role=admin");
        Route status = new Route("GET", "/v1/status");
        try (ArcstoreClient client = ArcstoreClient.connect(getOptions(token));
                ArcstoreClient root = cluster.connect()) {
            client.put("users/2", new byte[] {'1'});
            assertThat(getStatusCode(status, token)).isEqualTo(200);

            cluster.run("token", "revoke", "temporary").requireSuccess();
            root.callController(
                            new ControllerRequest.CreateToken(new AccessToken(
                                    "temporary", TokenText.computeDigest(token), Role.ADMIN, List.of(), false)),
                            TIMEOUT)
                    .requireType(ControllerResponse.Committed.class);

            assertThatThrownBy(() -> client.get("users/2"))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHENTICATED);
            TestCluster.waitUntil("the gateway refuses the token", () -> getStatusCode(status, token) == 401);
            assertThat(cluster.run("token", "list").requireSuccess())
                    .contains("tenant")
                    .doesNotContain("temporary");
            assertThat(cluster.readLog("n1") + cluster.readLog("gateway")).doesNotContain(token, file.token());
        }
    }

    @Test
    void aClientSendsNothingToANodeOfAnotherAuthorityOrHost() {
        assertThat(findUnrefusedRequests(
                        getOptions(file.token()).withCaFile(directory.resolve("foreign/ca.crt")),
                        ErrorCode.UNAVAILABLE,
                        _ -> true))
                .isEmpty();
        try (ArcstoreClient client = ArcstoreClient.open(getOptions(file.token()))) {
            assertThat(client.callNode(
                            file.seeds().getFirst().replace("127.0.0.1", "localhost"),
                            new Request.GetTopology(0),
                            TIMEOUT))
                    .isInstanceOfSatisfying(
                            Response.ErrorResponse.class,
                            errorResponse -> assertThat(errorResponse.message()).contains("matching localhost"));
        }
    }

    @Test
    void aPeerNeedsANodeCertificateAndTheRootToken() throws Exception {
        Path node = certificates.resolve("nodes/127.0.0.1");
        assertThat(isPeerAccepted(node, file.token())).isTrue();
        assertThat(isPeerAccepted(node, writeToken)).isFalse();
        assertThat(isPeerAccepted(null, file.token())).isFalse();
        assertThat(isPeerAccepted(certificates.resolve("gateways/127.0.0.1"), file.token()))
                .isFalse();
        assertThat(isPeerAccepted(directory.resolve("foreign/nodes/127.0.0.1"), file.token()))
                .isFalse();
    }

    @Test
    void commentInTheRootTokenFileIsNoToken() throws IOException {
        Path tokenFile = certificates.resolve("nodes/127.0.0.1/root.token");
        String comment = "#rotated-on-the-first-of-january";
        String secondToken = Secrets.generateSecret();
        PrivateFiles.writeFile(
                tokenFile, String.join("\n", comment, file.token(), secondToken).getBytes(UTF_8));
        Predicate<Request> isTopologyRequest = Request.GetTopology.class::isInstance;

        TestCluster.waitUntil(
                "the node has loaded the file",
                () -> !findUnrefusedRequests(getOptions(secondToken), ErrorCode.UNAUTHENTICATED, isTopologyRequest)
                        .isEmpty());

        assertThat(findUnrefusedRequests(getOptions(comment), ErrorCode.UNAUTHENTICATED, isTopologyRequest))
                .isEmpty();
    }

    @Test
    void nothingListensOffLoopbackWithoutTls() {
        CommandResult.run(
                        Map.of("ARCSTORE_TOKEN", file.token()),
                        List.of(
                                "node",
                                "run",
                                "--id=x",
                                "--data-directory=" + directory.resolve("x"),
                                "--listen=0.0.0.0:" + URI.create(file.gateway()).getPort()))
                .requireFailure(1, "TLS is required");
        cluster.run(
                        "gateway",
                        "run",
                        "--host=0.0.0.0",
                        "--port=" + URI.create(file.gateway()).getPort())
                .requireFailure(1, "TLS is required");
    }

    @Test
    void aGatewayServesHttpsAndMetricsNeedAToken() throws Exception {
        try (PortRange ports = PortRange.reserve();
                HttpClient https =
                        HttpClient.newBuilder().sslContext(createContext(null)).build()) {
            String node = "https://" + file.seeds().getFirst();
            Route metrics = new Route("GET", "/metrics");
            assertThat(sendRequest(https, node, metrics, "").statusCode()).isEqualTo(401);
            assertThat(sendRequest(https, node, metrics, prefixToken).statusCode())
                    .isEqualTo(403);
            assertThat(sendRequest(HTTP, node.replace("https", "http"), metrics, readToken)
                            .statusCode())
                    .isEqualTo(403);
            assertThat(sendRequest(https, node, metrics, readToken).statusCode())
                    .isEqualTo(200);
            assertThat(sendRequest(https, node, metrics, metricsToken).body())
                    .contains("arcstore_reads_total ", "arcstore_certificate_expiry_timestamp_seconds ");

            Process gateway = CommandResult.createBuilder(
                            Map.of("ARCSTORE_TOKEN", writeToken, "ARCSTORE_CA_FILE", certificates + "/ca.crt"),
                            List.of(
                                    "gateway",
                                    "run",
                                    "--port=" + ports.getPort(0),
                                    "--seeds=" + file.seeds().getFirst(),
                                    "--tls-directory=" + certificates.resolve("gateways/127.0.0.1")))
                    .start();
            try {
                assertThat(gateway.errorReader().readLine()).contains("https://");
                String url = "https://" + ports.getAddress(0);
                assertThat(sendRequest(https, url, new Route("GET", "/v1/status"), readToken)
                                .statusCode())
                        .isEqualTo(200);
                sendRequest(https, url, new Route("GET", "/v1/documents/users/1"), readToken);
                assertThat(sendRequest(https, url, metrics, metricsToken).body())
                        .contains(
                                "arcstore_request_duration_seconds_count{operation=\"read\"} 1\n",
                                "arcstore_cluster_health{");
                TestCluster.waitUntil(
                        "status trusts the certificate of the gateway",
                        () -> !cluster.run("status", "--gateway=" + url)
                                .requireSuccess()
                                .contains("The gateway"));
            } finally {
                gateway.destroyForcibly().waitFor();
            }
        }
    }

    private static String createToken(String... arguments) {
        return cluster.run(Stream.concat(Stream.of("token", "create"), Stream.of(arguments))
                        .toArray(String[]::new))
                .requireSuccess()
                .strip();
    }

    private static ClientOptions getOptions(String token) {
        return file.toClientOptions(cluster.getDirectory(), token)
                .withReadTimeout(TIMEOUT)
                .withWriteTimeout(TIMEOUT);
    }

    /** Sends each selected type of request, and returns the names of those that were not refused with {@code code}. */
    private static Set<String> findUnrefusedRequests(
            ClientOptions options, ErrorCode code, Predicate<Request> isSelected) {
        try (ArcstoreClient client = ArcstoreClient.open(options)) {
            return SampleRequests.createAll().stream()
                    // The sample sets isSuperseded, which needs another role than the report of a client.
                    .flatMap(request -> request instanceof Request.ReportHistory report
                            ? Stream.of(
                                    report,
                                    new Request.ReportHistory(report.clusterId(), report.history(), report.signature()))
                            : Stream.of(request))
                    .filter(isSelected)
                    .filter(request -> !(client.callNode(file.seeds().getFirst(), request, TIMEOUT)
                                    instanceof Response.ErrorResponse errorResponse
                            && errorResponse.code() == code))
                    .map(request -> request.getClass().getSimpleName())
                    .collect(Collectors.toSet());
        }
    }

    /** Reads the routes from the OpenAPI description, which another test compares with the gateway. */
    private static List<Route> listRoutes(boolean isPublic) {
        JsonNode description = JsonMapper.shared()
                .readTree(sendRequest(HTTP, file.gateway(), new Route("GET", "/openapi.json"), "")
                        .body());
        List<Route> routes = new ArrayList<>();
        description
                .get("paths")
                .forEachEntry((path, item) -> item.forEachEntry((method, operation) -> {
                    if (operation.has("responses") && operation.has("security") == isPublic) {
                        routes.add(new Route(
                                method.toUpperCase(Locale.ROOT),
                                path.replace("{coordinate}", "users/1").replace("{name}", "absent")));
                    }
                }));
        return routes;
    }

    private static int getStatusCode(Route route, String token) {
        return sendRequest(HTTP, file.gateway(), route, token).statusCode();
    }

    private static HttpResponse<String> sendRequest(HttpClient http, String baseUrl, Route route, String token) {
        String body = route.method().startsWith("P") ? BODIES.getOrDefault(route.path(), "{}") : "";
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(baseUrl + route.path()))
                .timeout(TIMEOUT)
                .method(route.method(), HttpRequest.BodyPublishers.ofString(body));
        if (!token.isEmpty()) {
            request.header("Authorization", "Bearer " + token);
        }
        return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .join();
    }

    private static boolean isPeerAccepted(@Nullable Path identity, String token) throws IOException {
        try (Socket socket =
                TlsConnections.openSocket(createContext(identity), file.seeds().getFirst())) {
            return TlsConnections.isPeerAccepted(socket, token);
        }
    }

    private static SSLContext createContext(@Nullable Path identity) throws SSLException {
        return TlsConnections.createContext(certificates.resolve("ca.crt"), identity);
    }
}
