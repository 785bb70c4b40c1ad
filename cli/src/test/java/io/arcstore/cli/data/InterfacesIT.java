package io.arcstore.cli.data;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.cli.CommandResult;
import io.arcstore.cli.TestCluster;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClientOptions;
import io.arcstore.client.Location;
import io.arcstore.client.options.ClusterFile;
import io.arcstore.model.Arc;
import io.arcstore.model.Limits;
import io.arcstore.server.gateway.Gateway;
import io.arcstore.server.gateway.GatewayOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The Java client, HTTP and the command line against one cluster of real processes. */
class InterfacesIT {
    /** In the documented order: up to 20 digits by value and then by length, and the others by their UTF-8 bytes. */
    private static final List<String> ORDERED_SEGMENTS = List.of(
            "0",
            "00",
            "7",
            "07",
            "007",
            "9",
            "10",
            "18446744073709551616",
            "99999999999999999999",
            " ",
            "\"",
            "#",
            "%",
            "%2F",
            "+7",
            "-1",
            "...",
            "1.5",
            "100000000000000000000",
            "?",
            "@file",
            "A",
            "\\",
            "a",
            "a b",
            "a+b",
            "a,b;c=d",
            "e\u0301",
            "\u00e9",
            "\u0667",
            "\uff5e",
            "\ufffd",
            "\ud83d\uded2");

    @TempDir
    private static Path directory;

    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private static ArcstoreClient client;

    @AutoClose
    private static GatewayClient gateway;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.start(directory.resolve("cluster"), 4);
        client = cluster.connect();
        gateway = new GatewayClient(cluster.getFile());
    }

    @Test
    void unusualSpellingsHaveOneRouteAndOneOrderEverywhereAfterRebalancing() throws IOException {
        String root = "spellings/é 007+%41\ud83d\uded2";
        List<String> children =
                ORDERED_SEGMENTS.stream().map(segment -> root + "/" + segment).toList();
        List<String> coordinates = Stream.concat(
                        children.stream(), ORDERED_SEGMENTS.stream().map(segment -> "spellings/" + segment))
                .toList();
        Path file = Files.write(
                directory.resolve("spellings.jsonl"),
                coordinates.stream()
                        .map(coordinate -> formatJson(
                                Map.of("coordinate", "/" + coordinate, "document", Map.of("name", coordinate))))
                        .toList());

        // A patch fails unless its interface resolves the coordinate to the imported document.
        cluster.run("import", file.toString()).requireSuccess();
        cluster.run("patch", "/" + children.getLast(), "{}").requireSuccess();
        for (String coordinate : coordinates) {
            client.patch("/" + coordinate, "{\"java\":1}".getBytes(UTF_8));
            gateway.fetchText("PATCH", formatDocumentPath("/" + coordinate), "{\"http\":1}");
            gateway.fetchText(
                    "POST",
                    "/v1/batch",
                    formatJson(Map.of(
                            "operations",
                            List.of(Map.of("op", "patch", "coordinate", coordinate, "document", Map.of("batch", 1))))));
        }
        removeOneOwner(root);

        for (String coordinate : coordinates) {
            String json = gateway.fetchText("GET", formatDocumentPath(coordinate + "/"), "");
            assertThat(JsonMapper.shared().readValue(json, Object.class))
                    .isEqualTo(Map.of("name", coordinate, "java", 1, "http", 1, "batch", 1));
            assertThat(client.get(coordinate + "/").orElseThrow().getJson())
                    .asString(UTF_8)
                    .isEqualTo(json);
            assertThat(gateway.fetchJson("GET", "/v1/locate/" + GatewayClient.encodePath(coordinate), "")
                            .at("/arcs/0/id")
                            .asLong())
                    .isEqualTo(client.locate(coordinate).arcs().getFirst().id());
        }
        assertThat(runForJson("locate", root).at("/arcs/0/id").asLong())
                .isEqualTo(client.locate(root).arcs().getFirst().id());
        assertThat(client.readSubtree(root, 100, null).subrings().getFirst().documents())
                .map(document -> document.getCoordinate().toString())
                .isEqualTo(children);
        assertThat(gateway.fetchJson("POST", "/v1/read", formatJson(Map.of("coordinate", root)))
                        .findValuesAsString("coordinate"))
                .isEqualTo(children);
        assertThat(runForJson("read", root, ",order=desc").findValuesAsString("coordinate"))
                .isEqualTo(children.reversed());
        assertThat(cluster.run("read", root, "--all", "--limit=1", "--json")
                        .requireSuccess()
                        .lines()
                        .map(page -> JsonMapper.shared().readTree(page).findValuesAsString("coordinate")))
                .isEqualTo(children.stream().map(List::of).toList());
        assertThat(cluster.run("export", "spellings")
                        .requireSuccess()
                        .lines()
                        .map(line -> JsonMapper.shared()
                                .readTree(line)
                                .get("coordinate")
                                .asString()))
                .containsExactlyInAnyOrderElementsOf(coordinates)
                .containsSequence(children);
    }

    @Test
    void commandsKeepDocumentBytesAndHonourConditions() throws IOException {
        String json = "{\r\n  \"price\": 1.50, \"name\": \"é\\u00e9\"\r\n}\r\n";
        Path file = Files.writeString(directory.resolve("document.json"), "\uFEFF" + json);
        String version = runForJson("put", "commands/1/a", "--file", file.toString(), "--if-absent")
                .get("version")
                .asString();
        assertThat(cluster.run("get", "commands/1/a").requireSuccess()).isEqualTo(json);
        assertThat(cluster.run("export", "commands/1").requireSuccess())
                .hasLineCount(1)
                .contains("1.50");
        cluster.run("delete", "commands/1/a", "--if-version", version + "0").requireFailure(1, "CONDITION_FAILED");
        cluster.run("delete", "commands/1", "--recursive").requireSuccess();
        cluster.run("get", "commands/1/a").requireFailure(1, "NOT_FOUND");
    }

    @Test
    void badCommandInputNamesItsCauseAndChangesNothing() throws IOException {
        Path oversized =
                Files.writeString(directory.resolve("oversized.json"), "1".repeat(Limits.MAX_DOCUMENT_BYTES + 1));
        cluster.run("put", "refused/1", "--file", oversized.toString()).requireFailure(1, "TOO_LARGE", "4194304");
        cluster.run("put", "refused/1", "{").requireFailure(1, "INVALID_DOCUMENT", "byte offset 1");
        cluster.run("put", "refused/1/..", "1").requireFailure(1, "INVALID_COORDINATE", "reserved segment");
        cluster.run("put", "refused/1", "1", "--unknown").requireFailure(2, "--unknown");
        cluster.run("read", "refused/1", "orders,limit=x").requireFailure(2, "limit is 'x'");
        cluster.run("read", "refused").requireFailure(1, "NOT_LOCAL");
        cluster.run("import", directory.resolve("absent").toString()).requireFailure(1, "no such file");
        assertThat(client.get("refused/1")).isEmpty();
    }

    @Test
    void wrongEncodingsPathsAndAddressesAreNamed() throws IOException {
        String file = Files.writeString(directory.resolve("utf16.jsonl"), "{}", UTF_16)
                .toString();
        cluster.run("import", file).requireFailure(1, "UTF-16");
        cluster.run("restore", file).requireFailure(1, "found no backup");
        String gatewayAddress = URI.create(cluster.getFile().gateway()).getAuthority();
        ClientOptions options =
                ClientOptions.of(List.of(gatewayAddress), cluster.getFile().token());
        assertThatThrownBy(() -> ArcstoreClient.connect(options).close()).hasMessageContaining("not of a gateway");
    }

    @Test
    void locationAboveTheRootHasTheArcOfEveryRoot() {
        List<Long> rootArcIds = IntStream.range(0, 20)
                .mapToObj(index ->
                        client.locate("users/" + index).arcs().getFirst().id())
                .toList();
        assertThat(client.locate("users").arcs())
                .map(Location.ArcLocation::id)
                .containsAll(rootArcIds)
                .doesNotContain(Arc.CONTROLLER_ID)
                .doesNotHaveDuplicates();
    }

    @Test
    void httpBoundsCanBeIntegers() {
        IntStream.range(8, 12).forEach(index -> client.put("bounds/1/" + index, "1".getBytes(UTF_8)));
        String request = formatJson(Map.of("coordinate", "bounds/1", "after", 8, "before", 11));
        assertThat(gateway.fetchJson("POST", "/v1/read", request).findValuesAsString("coordinate"))
                .containsExactly("bounds/1/9", "bounds/1/10");
    }

    @Test
    void importNamesTheBadLineAndWhatItStored() throws IOException {
        Path file = Files.writeString(directory.resolve("bad.jsonl"), """
                {"coordinate": "partial/1", "document": 1}

                {"coordinate": "partial/2", "document": }
                {"coordinate": "partial/3", "document": 3}""");
        CommandResult result = cluster.run("import", file.toString(), "--json");
        result.requireFailure(1, "bad.jsonl, line 3", "Stored 1 record");
        assertThat(result.output()).contains("\"line\":3,\"stored_records\":1");
        assertThat(client.get("partial/1")).isPresent();
        assertThat(client.get("partial/3")).isEmpty();
    }

    @Test
    void httpConditionsAndBatchesAreAtomic() {
        String path = formatDocumentPath("conditions/1/a");
        assertThat(gateway.sendRequest("PUT", path, "1", "If-Match", "*").statusCode())
                .isEqualTo(412);
        String tag = gateway.sendRequest("PUT", path, "2", "If-None-Match", "*")
                .headers()
                .firstValue("ETag")
                .orElseThrow();
        assertThat(gateway.sendRequest("PUT", path, "3", "If-None-Match", "*").statusCode())
                .isEqualTo(412);
        gateway.fetchText("PUT", path, "4", "If-Match", tag);
        gateway.fetchText("PUT", path, "5", "If-Match", "*");
        assertThat(gateway.sendRequest("DELETE", path, "", "If-Match", tag).statusCode())
                .isEqualTo(412);

        String batch = """
                {"operations": [{"op": "delete", "coordinate": "conditions/1/a"},
                  {"op": "check", "coordinate": "conditions/1/b", "if_version": "1"}]}""";
        assertThat(gateway.sendRequest("POST", "/v1/batch", batch).body()).contains("CONDITION_FAILED");
        assertThat(gateway.sendRequest("POST", "/v1/batch", batch.replace("1/b", "2/b"))
                        .body())
                .contains("NOT_LOCAL");
        assertThat(gateway.fetchText("GET", path, "")).isEqualTo("5");

        gateway.fetchText("DELETE", "/v1/documents/conditions/1?recursive=true", "");
        assertThat(gateway.sendRequest("GET", path, "").statusCode()).isEqualTo(404);
    }

    @Test
    void retryWithAnIdempotencyKeyThroughAnotherGatewayHasNoSecondEffect() throws IOException {
        String path = formatDocumentPath("keys/1/a");
        String reply = gateway.fetchText("PUT", path, "1", "Idempotency-Key", "first");
        gateway.fetchText("PUT", path, "2", "Idempotency-Key", "second");

        ClusterFile file = cluster.getFile();
        GatewayOptions options = GatewayOptions.of(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1, null);
        try (Gateway otherGateway = new Gateway(options, Gateway.createEventLoops(1), client, file.token());
                GatewayClient other = new GatewayClient(otherGateway.getUrl(), file.token())) {
            assertThat(other.fetchText("PUT", path, "1", "Idempotency-Key", "first"))
                    .isEqualTo(reply);
            assertThat(other.sendRequest("PUT", path, "3", "Idempotency-Key", "first")
                            .body())
                    .contains("INVALID_REQUEST", "different request");
            assertThat(other.sendRequest("PUT", path, "4", "Idempotency-Key", "k".repeat(256))
                            .body())
                    .contains("INVALID_REQUEST", "256 characters");
        }
        assertThat(gateway.fetchText("GET", path, "")).isEqualTo("2");
    }

    @Test
    void subtreeAboveTheReplyLimitIsPaged() {
        String json = "\"" + "x".repeat(Limits.MAX_DOCUMENT_BYTES - 2) + "\"";
        List<String> coordinates =
                IntStream.range(0, 5).mapToObj(index -> "large/1/" + index).toList();
        coordinates.forEach(coordinate -> client.put(coordinate, json.getBytes(UTF_8)));

        JsonNode first = gateway.fetchJson("POST", "/v1/read", formatJson(Map.of("coordinate", "large/1")));
        JsonNode second = gateway.fetchJson(
                "POST",
                "/v1/read",
                formatJson(Map.of("coordinate", "large/1", "cursor", first.at("/subrings/0/cursor"))));
        assertThat(List.of(first, second))
                .flatMap(page -> page.findValuesAsString("coordinate"))
                .isEqualTo(coordinates);
        assertThat(second.at("/subrings/0/cursor").isNull()).isTrue();
    }

    private static void removeOneOwner(String root) {
        String owner = client.locate(root).arcs().getFirst().owners().getFirst();
        cluster.run("node", "remove", owner).requireSuccess();
        TestCluster.waitUntil("the removal completes", () -> {
            JsonNode status = gateway.fetchJson("GET", "/v1/status?arcs=true", "");
            return status.get("backlog_records").asLong() == 0
                    && status.get("nodes").size() == 3;
        });
        assertThat(client.locate(root).arcs().getFirst().owners()).doesNotContain(owner);
    }

    private static JsonNode runForJson(String... arguments) {
        String[] allArguments =
                Stream.concat(Stream.of(arguments), Stream.of("--json")).toArray(String[]::new);
        return JsonMapper.shared().readTree(cluster.run(allArguments).requireSuccess());
    }

    private static String formatDocumentPath(String coordinate) {
        return "/v1/documents/" + GatewayClient.encodePath(coordinate);
    }

    private static String formatJson(Object value) {
        return JsonMapper.shared().writeValueAsString(value);
    }
}
