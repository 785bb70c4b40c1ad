package io.arcstore.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.CommandResult;
import io.arcstore.cli.TestCluster;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.routing.Operation;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A real node returns on a disk whose missing entries no leader has any longer. */
class ReturningNodeIT {
    private static final int ROOT_COUNT = 600;
    private static final int ORDERS_PER_ROOT = 40;
    private static final int RANDOM_BIT_COUNT = 4000;
    private static final int DOCUMENT_BYTES = 775;

    private final Random random = new Random(1);

    @TempDir
    Path directory;

    @Test
    void nodeReceivesOnlyTheChangesThatAreSpreadOverAllRoots() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"), 3);
                ArcstoreClient client = cluster.connect()) {
            for (int root = 0; root < ROOT_COUNT; root++) {
                client.batch(createPuts(root, ORDERS_PER_ROOT));
            }
            Path stores = Path.of(cluster.getNode("n3").dataDirectory()).resolve("stores");
            Path oldStores = directory.resolve("old-stores");
            stopCurrentNode(cluster);
            CommandResult.run(new ProcessBuilder("cp", "-a", stores.toString(), oldStores.toString()))
                    .requireSuccess();
            startNode(cluster);
            for (int root = 0; root < ROOT_COUNT; root++) {
                client.batch(List.of(createPuts(root, 1).getFirst(), Operation.delete(getOrder(root, 7))));
            }
            stopCurrentNode(cluster);
            Files.move(stores, directory.resolve("new-stores"));
            Files.move(oldStores, stores);

            startNode(cluster);
            String scrub = cluster.run("cluster", "scrub").requireSuccess();

            Map<String, Long> counters = client.getStatus().nodes().stream()
                    .filter(node -> node.member().id().equals("n3"))
                    .findFirst()
                    .orElseThrow()
                    .getCounters();
            long changedBytes = (long) ROOT_COUNT * DOCUMENT_BYTES;
            long storedBytes = changedBytes * (ORDERS_PER_ROOT - 1);
            assertThat(scrub).contains("Checksum mismatches: 0.", "Every replica is intact.");
            assertThat(counters.get("migrated_bytes_reused")).isPositive();
            assertThat(counters.get("migrated_wire_bytes_in")).isLessThan(3 * changedBytes + storedBytes / 50);
        }
    }

    private static void stopCurrentNode(TestCluster cluster) throws IOException {
        cluster.run("cluster", "wait").requireSuccess();
        cluster.stopNode("n3", "TERM");
    }

    /** Returns once n3 votes in every arc, which a stop of another node requires. */
    private static void startNode(TestCluster cluster) {
        cluster.run("cluster", "start-node", "n3").requireSuccess();
        cluster.run("node", "check-stop", "n1", "--wait=120").requireSuccess();
    }

    private List<Operation> createPuts(int root, int orderCount) {
        return IntStream.range(0, orderCount)
                .mapToObj(order -> {
                    String json = "\"" + new BigInteger(RANDOM_BIT_COUNT, random).toString(Character.MAX_RADIX) + "\"";
                    return Operation.put(getOrder(root, order), json.getBytes(UTF_8));
                })
                .toList();
    }

    private static String getOrder(int root, int order) {
        return "users/" + root + "/orders/" + order;
    }
}
