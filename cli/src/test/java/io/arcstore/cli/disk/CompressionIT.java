package io.arcstore.cli.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.TestCluster;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.routing.Operation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class CompressionIT {
    private static final int ROOTS_PER_LOAD = 500;
    private static final int ORDERS_PER_ROOT = 20;

    private final Map<String, String> expected = new HashMap<>();

    @TempDir
    Path directory;

    @Test
    void compressedDocumentsSurviveAMoveACrashAndTheRemovalOfTheTrainer() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, 3);
                ArcstoreClient client = cluster.connect()) {
            loadRoots(client, 0);
            TestCluster.waitUntil("each node has a dictionary", () -> haveAllNodesAddedADictionary(client));
            loadRoots(client, ROOTS_PER_LOAD);

            cluster.run("cluster", "add").requireSuccess();
            cluster.run("node", "replace", "n1", "n4").requireSuccess();
            assertThat(client.getStatus().nodes())
                    .filteredOn(node -> node.member().id().equals("n4"))
                    .singleElement()
                    .satisfies(node -> assertThat(node.getCounters().get("dictionaries_added"))
                            .isPositive());
            for (String nodeId : List.of("n2", "n3", "n4")) {
                cluster.signalNode(nodeId, "KILL");
            }
            cluster.run("cluster", "start").requireSuccess();

            assertThat(cluster.run("cluster", "scrub").requireSuccess()).contains("Checksum mismatches: 0.");
            assertThat(exportDocuments(cluster)).isEqualTo(expected);
        }
    }

    private static boolean haveAllNodesAddedADictionary(ArcstoreClient client) {
        return client.getStatus().nodes().stream()
                .allMatch(node -> node.getCounters().getOrDefault("dictionaries_added", 0L) > 0);
    }

    private static Map<String, String> exportDocuments(TestCluster cluster) {
        return cluster.run("export")
                .requireSuccess()
                .lines()
                .map(JsonMapper.shared()::readTree)
                .collect(Collectors.toMap(
                        (JsonNode line) -> line.get("coordinate").asString(),
                        line -> line.get("document").toString()));
    }

    /** Writes about 11 MB. */
    private void loadRoots(ArcstoreClient client, int firstRoot) {
        Random random = new Random(firstRoot);
        for (int root = firstRoot; root < firstRoot + ROOTS_PER_LOAD; root++) {
            String prefix = "users/" + root + "/orders/";
            client.batch(IntStream.range(0, ORDERS_PER_ROOT)
                    .mapToObj(order -> {
                        expected.put(prefix + order, createOrder(random));
                        return Operation.put(
                                prefix + order, expected.get(prefix + order).getBytes(UTF_8));
                    })
                    .toList());
        }
    }

    private static String createOrder(Random random) {
        return random.ints(20, 0, 500)
                .mapToObj(product -> "{\"title\":\"Product %x\",\"price_cents\":%d,\"quantity\":1}"
                        .formatted(product * 40_503, product * 7))
                .collect(Collectors.joining(",", "{\"items\":[", "]}"));
    }
}
