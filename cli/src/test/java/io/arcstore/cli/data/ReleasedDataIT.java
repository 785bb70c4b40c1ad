package io.arcstore.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.CommandResult;
import io.arcstore.cli.TestCluster;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.routing.ExportPage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What each release stored opens whole, and gives the answers that {@code scripts/create-release-fixture} recorded. */
class ReleasedDataIT {
    @TempDir
    private Path directory;

    @ParameterizedTest
    @CsvSource({
        "0.1.0,stopped",
        "0.1.0,killed",
        "0.2.0,stopped",
        "0.2.0,killed",
        "0.3.0,stopped",
        "0.3.0,killed",
        "0.3.1,stopped",
        "0.3.1,killed"
    })
    void dataDirectoriesOpenWholeAndSurviveACrashAfterTheUpgrade(String version, String clusterName) throws Exception {
        extractFixture(version);
        try (TestCluster cluster = TestCluster.startExisting(directory.resolve(clusterName));
                GatewayClient gateway = new GatewayClient(cluster.getFile())) {
            assertRecordedAnswers(cluster, gateway);
            cluster.run("cluster", "scrub").requireSuccess();
            assertThat(cluster.run("status").requireSuccess()).contains("finalize-upgrade");
            for (String nodeId : List.of("n1", "n2", "n3")) {
                cluster.signalNode(nodeId, "KILL");
            }
            cluster.run("cluster", "start").requireSuccess();
            assertRecordedAnswers(cluster, gateway);

            assertSplitRootTakesWrites(gateway, "sellers/1", 3);
            cluster.run("cluster", "finalize-upgrade").requireSuccess();
            assertThat(cluster.run("status").requireSuccess()).doesNotContain("finalize-upgrade");
            assertSplitRootTakesWrites(gateway, "sellers/2", 5);
        }
        try (Stream<Path> paths = Files.walk(directory)) {
            assertThat(paths).noneMatch(path -> path.getFileName().toString().startsWith("quarantine"));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.3.1"})
    void backupRestoresWhole(String version) throws Exception {
        extractFixture(version);
        try (TestCluster cluster = TestCluster.start(directory.resolve("restored"), 1)) {
            cluster.run("restore", directory.resolve("backup").toString()).requireSuccess();

            assertThat(cluster.run("export").requireSuccess()).isEqualTo(readText("export.jsonl"));
        }
    }

    /** Release 0.3.1 runs on the data of 0.3.0, and so is not finalized. */
    @ParameterizedTest
    @EnabledIfSystemProperty(named = "arcstore.previousLaunchers", matches = ".+")
    @ValueSource(booleans = {true, false})
    void rollingUpgradeOfAnUnfinalizedClusterIsRefusedUntilEitherStepIsTaken(boolean stopsAllNodes) throws Exception {
        Path previousLauncher = Path.of(System.getProperty("arcstore.previousLaunchers"));
        extractFixture("0.3.0");
        try (TestCluster cluster = TestCluster.startExisting(previousLauncher, directory.resolve("stopped"));
                GatewayClient gateway = new GatewayClient(cluster.getFile())) {
            cluster.run("cluster", "add").requireFailure(1, "cannot join it; run release 0.3.1 on every node");
            cluster.stopNode("n1", "TERM");
            cluster.run("cluster", "start-node", "n1")
                    .requireFailure(1, "cannot run beside node n2", "finalize-upgrade", "stop all nodes");

            if (stopsAllNodes) {
                cluster.signalNode("n2", "KILL");
                cluster.signalNode("n3", "KILL");
                cluster.run("cluster", "start").requireSuccess();
                cluster.stopNode("n1", "KILL");
                CommandResult.run(cluster.createBuilder(previousLauncher, "cluster", "start-node", "n1"))
                        .requireFailure(1, "run this node on the newer release");
                cluster.run("cluster", "start-node", "n1").requireSuccess();
            } else {
                CommandResult.run(cluster.createBuilder(previousLauncher, "cluster", "start-node", "n1"))
                        .requireSuccess();
                CommandResult.run(cluster.createBuilder(previousLauncher, "cluster", "finalize-upgrade"))
                        .requireSuccess();
                cluster.restartNodes(TestCluster.LAUNCHER, "n1", "n2", "n3");
            }

            cluster.run("cluster", "finalize-upgrade").requireSuccess();
            assertRecordedAnswers(cluster, gateway);
        }
    }

    private void extractFixture(String version) throws IOException, InterruptedException {
        String archive = "src/test/resources/releases/" + version + ".tar.gz";
        assertThat(new ProcessBuilder("tar", "-xzf", archive, "-C", directory.toString())
                        .start()
                        .waitFor())
                .isZero();
    }

    private void assertRecordedAnswers(TestCluster cluster, GatewayClient gateway) throws IOException {
        assertThat(gateway.fetchText("PUT", "/v1/documents/users/1/cart", "{\"items\":1}", "Idempotency-Key", "first"))
                .isEqualTo(readText("keyed-write.json"));
        assertThat(cluster.run("export").requireSuccess()).isEqualTo(readText("export.jsonl"));
        List<JsonNode> reads = readJsonLines("reads.jsonl");
        assertThat(reads).anyMatch(read -> read.get("request").has("cursor"));
        for (JsonNode read : reads) {
            assertThat(gateway.fetchJson("POST", "/v1/read", read.get("request").toString())
                            .at("/subrings/0/documents"))
                    .isEqualTo(read.get("documents"));
        }
        assertExportCursorContinues(cluster);
        assertThat(fetchStatusCode(cluster, "reader.token", "users/1/profile")).isEqualTo(200);
        assertThat(fetchStatusCode(cluster, "reader.token", "sellers/1/orders/1"))
                .isEqualTo(403);
        assertThat(fetchStatusCode(cluster, "revoked.token", "users/1/profile")).isEqualTo(401);
    }

    private void assertExportCursorContinues(TestCluster cluster) throws IOException {
        JsonNode recorded = readJsonLines("export-cursor.json").getFirst();
        List<String> coordinates = new ArrayList<>();
        try (ArcstoreClient client = cluster.connect()) {
            for (String cursor = recorded.get("cursor").asString(); cursor != null; ) {
                ExportPage page = client.exportPageAsync(null, cursor).join();
                page.documents()
                        .forEach(document ->
                                coordinates.add(document.getCoordinate().toString()));
                cursor = page.cursor();
            }
        }
        assertThat(coordinates)
                .isEqualTo(readJsonLines("export.jsonl").stream()
                        .skip(recorded.get("skipped_count").asLong())
                        .map(line -> line.get("coordinate").asString())
                        .toList());
    }

    private static void assertSplitRootTakesWrites(GatewayClient gateway, String root, int expectedArcCount) {
        assertThat(gateway.fetchJson("GET", "/v1/locate/" + root, "").get("arcs"))
                .hasSize(expectedArcCount);
        gateway.fetchText("DELETE", "/v1/documents/" + root + "/orders?recursive=true", "");
        assertThat(gateway.fetchJson("POST", "/v1/read", "{\"coordinate\":\"" + root + "\"}")
                        .requiredAt("/subrings/0/documents"))
                .isEmpty();
    }

    private int fetchStatusCode(TestCluster cluster, String tokenFile, String coordinate) throws IOException {
        try (GatewayClient gateway = new GatewayClient(
                cluster.getFile().gateway(), readText(tokenFile).strip())) {
            return gateway.sendRequest("GET", "/v1/documents/" + coordinate, "").statusCode();
        }
    }

    private List<JsonNode> readJsonLines(String fileName) throws IOException {
        return readText(fileName).lines().map(JsonMapper.shared()::readTree).toList();
    }

    private String readText(String fileName) throws IOException {
        return Files.readString(directory.resolve(fileName));
    }
}
