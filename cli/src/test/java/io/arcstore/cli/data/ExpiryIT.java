package io.arcstore.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.TestCluster;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.routing.Operation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Expiry times in the commands, the document routes and the files. The conformance suite covers the clients. */
class ExpiryIT {
    private static final String FUTURE = "2100-01-02T03:04:05Z";

    @TempDir
    private static Path directory;

    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private static ArcstoreClient client;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.start(directory.resolve("cluster"), 1);
        client = cluster.connect();
    }

    @Test
    void commandsSetExpiryTimes() {
        cluster.run("put", "carts/1", "{}", "--expires-at", FUTURE).requireSuccess();
        assertThat(cluster.run("get", "carts/1", "--json").requireSuccess())
                .contains("\"expires_at\":\"" + FUTURE + "\"");
        cluster.run("patch", "carts/1", "{}", "--ttl=1d", "--expires-at", FUTURE)
                .requireFailure(2, "mutually exclusive");

        cluster.run("increment", "carts/1", "/count", "--ttl=1s").requireSuccess();

        TestCluster.waitUntil(
                "the cart has expired", () -> client.get("carts/1").isEmpty());
    }

    @Test
    void documentRoutesTakeAndReturnExpiryTimes() throws IOException {
        try (GatewayClient gateway = new GatewayClient(cluster.getFile())) {
            String path = "/v1/documents/sessions/1";
            gateway.fetchText("PUT", path + "?expires_at=2100-01-02T05:04:04.001%2B02:00", "{}");
            assertThat(gateway.sendRequest("GET", path, "").headers().firstValue("Expires-At"))
                    .hasValue(FUTURE);

            gateway.fetchText("PATCH", path + "?ttl_seconds=1", "{}", "If-Match", "*");

            TestCluster.waitUntil(
                    "the session has expired",
                    () -> gateway.sendRequest("GET", path, "").statusCode() == 404);
        }
    }

    @Test
    void exportAndBackupKeepExpiryTimes() throws IOException {
        client.write(Operation.put("offers/1", " 1 ".getBytes(UTF_8)).withExpiresAt(Instant.parse(FUTURE)));
        String exported = cluster.run("export", "offers").requireSuccess();
        assertThat(exported)
                .isEqualToIgnoringNewLines(
                        "{\"coordinate\":\"offers/1\",\"expires_at\":\"" + FUTURE + "\",\"document\": 1 }");
        String backup = directory.resolve("backup").toString();
        cluster.run("backup", backup).requireSuccess();
        client.delete("offers/1");

        String expiredLine = "{\"coordinate\":\"offers/2\",\"document\":2,\"expires_at\":\"2020-01-01T00:00:00Z\"}\n";
        cluster.run(
                        "import",
                        Files.writeString(directory.resolve("offers.jsonl"), expiredLine + exported)
                                .toString())
                .requireSuccess();
        TestCluster.waitUntil(
                "the old offer has expired", () -> client.get("offers/2").isEmpty());
        assertThat(cluster.run("export", "offers").requireSuccess()).isEqualTo(exported);

        client.put("offers/1", " 1 ".getBytes(UTF_8));
        cluster.run("restore", backup, "--overwrite").requireSuccess();
        assertThat(cluster.run("export", "offers").requireSuccess()).isEqualTo(exported);
    }

    @Test
    void savedRecordKeepsItsExpiryTime() throws IOException {
        client.put("tickets/1", "1".getBytes(UTF_8));
        Path saved = Files.writeString(
                directory.resolve("saved.jsonl"),
                "{\"coordinate\":\"tickets/1\",\"expires_at\":\"" + FUTURE + "\",\"document\":1}\n");
        String comparison = directory.resolve("comparison.jsonl").toString();

        cluster.run("saved", "compare", saved.toString(), "--output", comparison)
                .requireSuccess();
        cluster.run("saved", "apply", comparison).requireSuccess();

        assertThat(client.get("tickets/1").orElseThrow().findExpiresAt()).isEqualTo(FUTURE);
    }
}
