package io.arcstore.cli.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.cli.TestCluster;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ErrorCode;
import io.arcstore.routing.Document;
import io.arcstore.routing.Operation;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After damage beyond parity, neither a repair nor an override destroys a readable document (P9). */
class LastCopyIT {
    private static final String ORDERS = "users/1/orders";
    private static final int ORDER_COUNT = 200;
    private static final String DAMAGED_ORDER = ORDERS + "/150";
    private static final String FIRST_ORDER = ORDERS + "/0";
    private static final String LAST_ORDER = ORDERS + "/" + (ORDER_COUNT - 1);
    private static final List<String> NODE_IDS = List.of("n1", "n2", "n3");
    private static final int BLOCK_BYTES = 4096;

    /** Also before the finalization, the leader resolves a smaller patch, whose replay then reads no document. */
    private static final String LARGE_PATCH = "{\"note\":\"" + "x".repeat(1 << 16) + "\"}";

    /** The writes of this many MiB exceed the retained log of a test node. */
    private static final int PADDING_MIB = 64;

    private final Map<String, String> expectedDocuments = new TreeMap<>();

    @TempDir
    Path directory;

    @Test
    void twoOwnersAreRebuiltFromTheThirdAndThenALaggingOwnerSavesTheLastCopy() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"), 3)) {
            storeOrders(cluster);
            cluster.run("cluster", "stop").requireSuccess();
            damageOrder(cluster, "n1");
            damageOrder(cluster, "n2");
            cluster.run("cluster", "start").requireSuccess();
            assertThat(cluster.run("cluster", "scrub").requireSuccess()).contains("Every replica is intact.");
            assertThat(exportDocuments(cluster)).isEqualTo(expectedDocuments);

            leaveOwnerBehind(cluster, "n3");
            cluster.run("cluster", "stop").requireSuccess();
            damageOrder(cluster, "n1");
            deleteStores(cluster, "n2");
            startNodes(cluster);

            acceptLossAndApplySavedFiles(cluster, "n3");
        }
    }

    @Test
    void ownerThatSkipsASplitKeepsTheDocumentsOfTheChildArcAcrossARestart() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"), 3)) {
            storeOrders(cluster);
            leaveOwnerBehind(cluster, "n3");
            cluster.run("split", ORDERS, "--at=100").requireSuccess();
            cluster.run("cluster", "stop").requireSuccess();
            damageOrder(cluster, "n1");
            damageOrder(cluster, "n2");
            startNodes(cluster);
            try (ArcstoreClient client = cluster.connect()) {
                TestCluster.waitUntil(
                        "n3 has a snapshot from after the split",
                        () -> client.getStatus().nodes().stream()
                                .filter(node -> node.member().id().equals("n3"))
                                .flatMap(node -> node.getReplicas().stream())
                                .anyMatch(
                                        replica -> !replica.lastSplitChildren().isEmpty()));
            }
            cluster.signalNode("n3", "TERM");
            cluster.run("cluster", "start-node", "n3").requireSuccess();

            acceptLossAndApplySavedFiles(cluster, "n3");
        }
    }

    /** With a split at 100, a participant has the checked order. With one at 180, the coordinator arc has it. */
    @ParameterizedTest
    @NullSource
    @ValueSource(ints = {100, 180})
    void acceptedLossKeepsTheOutcomesOfReplayedBatches(@Nullable Integer splitOrderId) throws IOException {
        try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"), 3)) {
            storeOrders(cluster);
            if (splitOrderId != null) {
                cluster.run("split", ORDERS, "--at=" + splitOrderId).requireSuccess();
                cluster.run("cluster", "wait").requireSuccess();
            }
            cluster.run("cluster", "stop").requireSuccess();
            cluster.run("cluster", "start").requireSuccess();
            long batchVersion;
            try (ArcstoreClient client = cluster.connect()) {
                Operation check = Operation.check(DAMAGED_ORDER);
                long orderVersion = client.get(DAMAGED_ORDER).orElseThrow().getVersion();
                batchVersion = client.batch(createBatch(check.ifVersion(orderVersion), "\"acknowledged\""));
                assertThatThrownBy(() -> client.batch(createBatch(check.ifAbsent(), "\"refused\"")))
                        .hasFieldOrPropertyWithValue("code", ErrorCode.CONDITION_FAILED);
            }
            crashAndDamageNodes(cluster);

            assertThat(cluster.run("cluster", "scrub", "--accept-loss").requireSuccess())
                    .doesNotContain("could not be decided");

            try (ArcstoreClient client = cluster.connect()) {
                assertThat(client.get(DAMAGED_ORDER)).isEmpty();
                for (String coordinate : List.of(FIRST_ORDER, LAST_ORDER)) {
                    Document order = client.get(coordinate).orElseThrow();
                    assertThat(order.getJson()).asString(UTF_8).isEqualTo("\"acknowledged\"");
                    assertThat(order.getVersion()).isEqualTo(batchVersion);
                }
            }
            assertThat(cluster.run("cluster", "scrub").requireSuccess()).contains("Checksum mismatches: 0.");
        }
    }

    @Test
    void acceptedLossKeepsAReplayedPatchOfTheDamagedDocument() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"), 3)) {
            storeOrders(cluster);
            cluster.run("cluster", "stop").requireSuccess();
            cluster.run("cluster", "start").requireSuccess();
            cluster.run("patch", DAMAGED_ORDER, LARGE_PATCH).requireSuccess();
            crashAndDamageNodes(cluster);

            assertThat(cluster.run("cluster", "scrub", "--accept-loss").requireSuccess())
                    .doesNotContain("could not be decided");

            assertThat(exportDocuments(cluster)).containsEntry(DAMAGED_ORDER, LARGE_PATCH);
        }
    }

    /** Before the finalization, the log holds requests, which their replay evaluates. */
    @Test
    @EnabledIfSystemProperty(named = "arcstore.previousLaunchers", matches = ".+")
    void acceptedLossReportsTheWritesThatItCannotDecide() throws IOException {
        Path previousLauncher = Path.of(System.getProperty("arcstore.previousLaunchers"));
        try (TestCluster cluster = TestCluster.startWithLauncher(previousLauncher, directory.resolve("cluster"), 3)) {
            storeOrders(cluster);
            cluster.run("cluster", "stop").requireSuccess();
            cluster.run("cluster", "start").requireSuccess();
            cluster.run("patch", DAMAGED_ORDER, LARGE_PATCH).requireSuccess();
            crashAndDamageNodes(cluster);

            assertThat(cluster.run("cluster", "scrub", "--accept-loss").requireSuccess())
                    .containsPattern("could not be decided since the node started: 1 on n[123]")
                    .containsPattern("1 on n[123] in .*edits-arc");
            assertThat(cluster.run("cluster", "scrub", "--accept-loss", "--json")
                            .requireSuccess())
                    .containsPattern("\"write_count\": ?1");
        }
    }

    @Test
    void acceptedLogLossSavesTheWritesAfterTheLostOne() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"), 1)) {
            try (ArcstoreClient client = cluster.connect()) {
                client.put(DAMAGED_ORDER, ("\"lost-text" + "x".repeat(6 * BLOCK_BYTES) + '"').getBytes(UTF_8));
                client.put("users/1/profile", "1".getBytes(UTF_8));
            }
            expectedDocuments.put("users/1/profile", "1");
            cluster.signalNode("n1", "KILL");
            Path segment = RecoveryFixture.listSegments(cluster, "n1").getLast();
            byte[] content = Files.readAllBytes(segment);
            int offset = RecoveryFixture.readContent(segment).indexOf("lost-text");
            Arrays.fill(content, offset, offset + 4 * BLOCK_BYTES, (byte) 0);
            Files.write(segment, content);
            cluster.run("cluster", "start-node", "n1").requireSuccess();
            TestCluster.waitUntil(
                    "status reports the loss",
                    () -> cluster.run("status").output().contains("--accept-log-loss"));

            String output =
                    cluster.run("cluster", "recover", "--accept-log-loss").requireSuccess();

            applySavedFiles(cluster, "n1", output);
        }
    }

    /** All nodes end first, since one that keeps running can take a checkpoint, after which it has nothing to replay. */
    private void crashAndDamageNodes(TestCluster cluster) throws IOException {
        for (String nodeId : NODE_IDS) {
            cluster.signalNode(nodeId, "KILL");
        }
        for (String nodeId : NODE_IDS) {
            damageOrder(cluster, nodeId);
        }
        startNodes(cluster);
    }

    private static List<Operation> createBatch(Operation check, String json) {
        return List.of(
                check,
                Operation.put(FIRST_ORDER, json.getBytes(UTF_8)),
                Operation.put(LAST_ORDER, json.getBytes(UTF_8)));
    }

    /** Compression leaves the random text as it is, so a search finds it in a table. */
    private void storeOrders(TestCluster cluster) throws IOException {
        Random random = new Random(1);
        try (ArcstoreClient client = cluster.connect()) {
            for (int index = 0; index < ORDER_COUNT; index++) {
                String json = "\"" + new BigInteger(20_000, random).toString(Character.MAX_RADIX) + "\"";
                client.put(ORDERS + "/" + index, json.getBytes(UTF_8));
                expectedDocuments.put(ORDERS + "/" + index, json);
            }
        }
    }

    private static void leaveOwnerBehind(TestCluster cluster, String nodeId) throws IOException {
        cluster.run("cluster", "wait").requireSuccess();
        cluster.signalNode(nodeId, "TERM");
        try (ArcstoreClient client = cluster.connect()) {
            for (int index = 0; index < PADDING_MIB; index++) {
                client.put("users/1/billing", ('"' + "x".repeat(1 << 20) + '"').getBytes(UTF_8));
            }
            client.delete("users/1/billing");
        }
    }

    /** Flips a bit in each stored copy of one order, and empties the parity of those tables. */
    private void damageOrder(TestCluster cluster, String nodeId) throws IOException {
        String text = expectedDocuments.get(DAMAGED_ORDER).substring(1000, 1016);
        int flipCount = 0;
        for (Path table : listFiles(getDataDirectory(cluster, nodeId).resolve("stores/documents"), ".sst")) {
            int offset = RecoveryFixture.readContent(table).indexOf(text);
            if (offset >= 0) {
                byte[] content = Files.readAllBytes(table);
                content[offset] ^= 1;
                Files.write(table, content);
                Files.write(table.resolveSibling("copies/" + table.getFileName() + ".copy.parity"), new byte[0]);
                flipCount++;
            }
        }
        assertThat(flipCount).as("the tables of %s with the order", nodeId).isPositive();
    }

    private static void deleteStores(TestCluster cluster, String nodeId) throws IOException {
        try (Stream<Path> paths = Files.walk(getDataDirectory(cluster, nodeId))) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(path);
            }
        }
    }

    /** Unlike {@code cluster start}, it does not wait for the arcs. */
    private static void startNodes(TestCluster cluster) {
        for (String nodeId : NODE_IDS) {
            cluster.run("cluster", "start-node", nodeId).requireSuccess();
        }
    }

    private void acceptLossAndApplySavedFiles(TestCluster cluster, String savingNodeId) throws IOException {
        String output = cluster.run("cluster", "scrub", "--accept-loss").requireSuccess();

        assertThat(exportDocuments(cluster)).doesNotContainKey(DAMAGED_ORDER);
        applySavedFiles(cluster, savingNodeId, output);
    }

    private void applySavedFiles(TestCluster cluster, String nodeId, String output) throws IOException {
        for (Path file : listFiles(getDataDirectory(cluster, nodeId).resolve("saved"), ".jsonl")) {
            assertThat(output).contains(Files.readAllLines(file).size() + " on " + nodeId + " in " + file);
            String differences =
                    cluster.getDirectory().resolve("differences.jsonl").toString();
            cluster.run("saved", "compare", file.toString(), "--output", differences)
                    .requireSuccess();
            cluster.run("saved", "apply", differences).requireSuccess();
        }
        assertThat(exportDocuments(cluster)).isEqualTo(expectedDocuments);
    }

    private static Map<String, String> exportDocuments(TestCluster cluster) throws IOException {
        Map<String, String> documents = new TreeMap<>();
        try (ArcstoreClient client = cluster.connect()) {
            client.export(null, document -> documents.put(document.getPath(), new String(document.getJson(), UTF_8)));
        }
        return documents;
    }

    private static Path getDataDirectory(TestCluster cluster, String nodeId) throws IOException {
        return Path.of(cluster.getNode(nodeId).dataDirectory());
    }

    private static List<Path> listFiles(Path parent, String suffix) throws IOException {
        try (Stream<Path> files = Files.list(parent)) {
            return files.filter(file -> file.toString().endsWith(suffix)).toList();
        }
    }
}
