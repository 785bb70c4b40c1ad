package io.arcstore.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.bench.driver.HttpHistory;
import io.arcstore.cli.TestCluster;
import io.arcstore.client.options.ClusterFile;
import io.arcstore.model.Coordinate;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The HTTP API on the ports of four nodes. */
class NodeHttpIT {
    private static final String DOCUMENT_PATH = "/v1/documents/users/1/profile";

    @TempDir
    static Path directory;

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.start(directory.resolve("cluster"), 4);
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void onlyOwnersServeACallOnOneRootUnlessItAsksToBeForwarded() throws IOException {
        List<String> owners = findOwners(fetchRoutes(getToken()), "users/1");
        String otherUrl = listUrls().stream()
                .filter(url -> !owners.contains(url))
                .findFirst()
                .orElseThrow();

        HttpResponse<String> refusal = sendRequest(otherUrl, getToken(), "PUT", DOCUMENT_PATH, "0");
        assertThat(refusal.statusCode()).isEqualTo(421);
        assertThat(parseBody(refusal).get("error").asString()).isEqualTo("NOT_OWNER");
        assertThat(parseBody(refusal).get("owners").valueStream().map(JsonNode::asString))
                .containsExactlyElementsOf(owners);
        assertThat(sendRequest(owners.getFirst(), getToken(), "GET", DOCUMENT_PATH, "")
                        .statusCode())
                .isEqualTo(404);

        assertThat(sendRequest(otherUrl, getToken(), "PUT", DOCUMENT_PATH, "1", "Arcstore-Forward", "true")
                        .statusCode())
                .isEqualTo(200);
        assertThat(owners)
                .map(url ->
                        sendRequest(url, getToken(), "GET", DOCUMENT_PATH, "").body())
                .containsExactly("1", "1", "1");
    }

    @Test
    void anyNodeCoordinatesACallOnSeveralRoots() throws IOException {
        String transaction = IntStream.range(0, 20)
                .mapToObj(index -> "{\"op\":\"increment\",\"coordinate\":\"counters/" + index
                        + "\",\"field\":\"/n\",\"by\":1,\"create_if_absent\":true}")
                .collect(Collectors.joining(",", "{\"operations\":[", "]}"));
        int count = 0;
        for (String url : listUrls()) {
            assertThat(sendRequest(url, getToken(), "POST", "/v1/transaction", transaction)
                            .statusCode())
                    .isEqualTo(200);
            assertThat(parseBody(sendRequest(
                                    url,
                                    getToken(),
                                    "POST",
                                    "/v1/get",
                                    "{\"coordinates\":[\"counters/0\",\"counters/19\"]}"))
                            .findValues("n"))
                    .map(JsonNode::asInt)
                    .containsExactly(++count, count);
        }
    }

    @Test
    void theHistoryOfManyArcsFitsTheDefaultLimitOfAProxy() throws IOException {
        String transaction = IntStream.range(0, 100)
                .mapToObj(index -> "{\"op\":\"put\",\"coordinate\":\"wide/" + index + "\",\"document\":1}")
                .collect(Collectors.joining(",", "{\"operations\":[", "]}"));
        Set<String> arcIds = new HashSet<>();
        for (int index = 0; index < 100; index++) {
            arcIds.add(parseBody(sendRequest(listUrls().getFirst(), getToken(), "GET", "/v1/locate/wide/" + index, ""))
                    .at("/arcs/0/id")
                    .asString());
        }

        HttpResponse<String> response =
                sendRequest(listUrls().getFirst(), getToken(), "POST", "/v1/transaction", transaction);

        assertThat(response.statusCode()).isEqualTo(200);
        String header = response.headers().firstValue(HttpHistory.HEADER).orElseThrow();
        assertThat(header).hasSizeLessThanOrEqualTo(3000);
        assertThat(parseBody(response).get("results")).hasSize(100);
        String entries = header + "," + parseBody(response).get("history").asString();
        assertThat(arcIds).allSatisfy(arcId -> assertThat(entries).contains("." + arcId + ".w="));
    }

    @Test
    void prefixesRolesAndRevocationsApplyToAnOpenConnection() throws IOException {
        String token = JsonMapper.shared()
                .readTree(cluster.run("token", "create", "tenant", "--role=read", "--prefix=tenants/1", "--json")
                        .requireSuccess())
                .get("token")
                .asString();
        String url = findOwners(fetchRoutes(getToken()), "tenants/1").getFirst();
        try (GatewayClient node = new GatewayClient(url, token)) {
            IntSupplier getOwnDocument = () ->
                    node.sendRequest("GET", "/v1/documents/tenants/1/a", "").statusCode();
            TestCluster.waitUntil("the node knows the token", () -> getOwnDocument.getAsInt() == 404);
            assertThat(findOwners(node.fetchJson("GET", "/v1/routes", ""), "tenants/1"))
                    .startsWith(url);
            assertThat(node.fetchJson("GET", "/v1/routes", "").get("routes").size())
                    .isLessThanOrEqualTo(2);
            assertThat(List.of(
                            node.sendRequest("GET", "/v1/documents/tenants/2/a", ""),
                            node.sendRequest("PUT", "/v1/documents/tenants/1/a", "1"),
                            node.sendRequest("POST", "/v1/get", "{\"coordinates\":[\"tenants/1\",\"tenants/2\"]}"),
                            node.sendRequest("POST", "/v1/scan", "{}"),
                            node.sendRequest("GET", "/v1/status", ""),
                            node.sendRequest("GET", "/metrics", "")))
                    .allSatisfy(response -> assertThat(response.statusCode()).isEqualTo(403));

            assertThat(listUrls())
                    .as("no node names the owners of a foreign root")
                    .map(nodeUrl -> sendRequest(
                                    nodeUrl, token, "POST", "/v1/query", "{\"index\":\"any\",\"root\":\"tenants/2\"}")
                            .statusCode())
                    .doesNotContain(200, 400, 421);

            cluster.run("token", "revoke", "tenant").requireSuccess();
            TestCluster.waitUntil("the node refuses the token", () -> getOwnDocument.getAsInt() == 401);
        }
    }

    @Test
    void malformedHeadersAreRefusedByName() throws IOException {
        for (String name : List.of(HttpHistory.HEADER, "Arcstore-Forward")) {
            HttpResponse<String> response =
                    sendRequest(listUrls().getFirst(), getToken(), "GET", DOCUMENT_PATH, "", name, "*.1=x");
            assertThat(response.statusCode()).isEqualTo(400);
            assertThat(response.body()).contains(name);
        }
    }

    @Test
    void aClientThatReturnsItsHistoryStopsANodeOnAnOldDisk(@TempDir Path parent) throws Exception {
        Path original = parent.resolve("cluster");
        HttpHistory history = new HttpHistory();
        try (TestCluster single = TestCluster.start(original, 1, "--replication-factor=1")) {
            String url = "http://" + single.getNode("n1").address();
            String token = single.getFile().token();
            Path data = ClusterFile.getDataDirectory(original, "n1");
            assertThat(sendRequest(url, token, "PUT", DOCUMENT_PATH, "1").statusCode())
                    .isEqualTo(200);
            single.signalNode("n1", "TERM");
            assertThat(new ProcessBuilder("cp", "-a", data.toString(), parent + "/copy")
                            .start()
                            .waitFor())
                    .isZero();
            single.run("cluster", "start").requireSuccess();
            history.recordResponse(sendRequest(url, token, "PUT", DOCUMENT_PATH, "2")
                    .headers()
                    .firstValue(HttpHistory.HEADER)
                    .orElseThrow());
            assertThat(sendRequest(url, token, "GET", DOCUMENT_PATH, "", HttpHistory.HEADER, history.getHeader())
                            .body())
                    .isEqualTo("2");

            single.signalNode("n1", "KILL");
            Files.move(data, parent.resolve("lost"));
            Files.move(parent.resolve("copy"), data);
            Files.delete(TestCluster.getWatermarkFile(single.getFile().clusterId(), "n1"));
            single.run("cluster", "start").requireSuccess();
            assertThat(sendRequest(url, token, "GET", DOCUMENT_PATH, "").body())
                    .as("a client without a history cannot tell")
                    .isEqualTo("1");

            assertThat(sendRequest(url, token, "GET", DOCUMENT_PATH, "", HttpHistory.HEADER, history.getHeader())
                            .statusCode())
                    .isEqualTo(503);
            TestCluster.waitUntil(
                    "the signed write stops all clients",
                    () -> sendRequest(url, token, "GET", DOCUMENT_PATH, "").statusCode() == 503);
        }
    }

    private static List<String> findOwners(JsonNode table, String root) {
        long hash =
                PositionCodec.encode(Coordinate.parse(root), RootDepths.DEFAULT).getRootHash() >>> Integer.SIZE;
        return table.get("routes")
                .valueStream()
                .filter(route -> route.get("start").asLong() <= hash)
                .toList()
                .getLast()
                .get("owners")
                .valueStream()
                .map(index -> table.get("urls").get(index.asInt()).asString())
                .toList();
    }

    private static JsonNode fetchRoutes(String token) throws IOException {
        return parseBody(sendRequest(listUrls().getFirst(), token, "GET", "/v1/routes", ""));
    }

    private static List<String> listUrls() throws IOException {
        return cluster.getFile().seeds().stream().map("http://"::concat).toList();
    }

    private static String getToken() {
        try {
            return cluster.getFile().token();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private static JsonNode parseBody(HttpResponse<String> response) {
        return JsonMapper.shared().readTree(response.body());
    }

    private static HttpResponse<String> sendRequest(
            String url, String token, String method, String path, String body, String... headers) {
        try (GatewayClient node = new GatewayClient(url, token)) {
            return node.sendRequest(method, path, body, headers);
        }
    }
}
