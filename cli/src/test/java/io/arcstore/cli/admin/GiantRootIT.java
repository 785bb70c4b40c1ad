package io.arcstore.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.TestCluster;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.Limits;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.Response;
import io.arcstore.routing.Operation;
import io.arcstore.routing.Subring;
import io.arcstore.routing.SubringResult;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Splits inside roots, on four processes. One replica per arc keeps a million documents cheap. */
class GiantRootIT {
    private static final byte[] JSON = "{}".getBytes(StandardCharsets.UTF_8);

    private static TestCluster cluster;
    private static ArcstoreClient client;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = TestCluster.start(directory, 4, "--replication-factor", "1");
        client = cluster.connect();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        client.close();
        cluster.close();
    }

    @Test
    void rootWithAMillionChildrenSplitsAndBothEndsRemainAfterTheRestIsDeleted() {
        int childCount = 1_150_000;
        client.put("sellers/70/orders/1", JSON);
        writeOrders("sellers/7", 0, childCount, coordinate -> Operation.put(coordinate, JSON));
        TestCluster.waitUntil("sellers/7 is on several nodes", () -> countNodes("sellers/7") > 1);
        assertThat(client.locate("sellers/70").arcs()).hasSize(1);
        TestCluster.waitUntil(
                "status ranks sellers/7 first, with an estimate within 2%",
                () -> {
                    Matcher row = Pattern.compile("LARGEST ROOT[A-Z ]*\\nsellers/7 +([0-9]+) ")
                            .matcher(cluster.run("status").requireSuccess());
                    return row.find() && Math.abs(Integer.parseInt(row.group(1)) - childCount) <= childCount / 50;
                });
        assertThat(countOrders("sellers/7")).isEqualTo(childCount);

        writeOrders("sellers/7", 5, childCount - 5, Operation::delete);

        List<Integer> expectedIds = IntStream.concat(IntStream.range(0, 5), IntStream.range(childCount - 5, childCount))
                .boxed()
                .toList();
        assertThat(readIds("sellers/7", Subring.of("orders").withLimit(10))).isEqualTo(expectedIds);
        assertThat(readIds("sellers/7", Subring.of("orders").withLimit(10).withDescendingOrder()))
                .isEqualTo(expectedIds.reversed());
    }

    @Test
    void splitStripesACollectionOnceAndLocateShowsTheStripes() {
        writeOrders("sellers/8", 0, 10, coordinate -> Operation.put(coordinate, JSON));

        assertThat(cluster.run("split", "sellers/8/orders").requireSuccess()).contains("sellers/8 has 6 pieces");
        assertThat(cluster.run("split", "sellers/8/orders", "--json").requireSuccess())
                .contains("\"arc_count\":6");

        cluster.run("split", "sellers/8/orders", "--stripes", "8").requireFailure(1, "already has 4 stripes");
        assertThat(cluster.run("locate", "sellers/8").requireSuccess())
                .contains("stripe 3/4, starts after sellers/8/orders/9");
        writeOrders("sellers/8", 10, 50, coordinate -> Operation.put(coordinate, JSON));
        assertThat(readIds("sellers/8", Subring.of("orders")))
                .isEqualTo(IntStream.range(0, 50).boxed().toList());
    }

    @Test
    void splitCutsARootIntoEqualPartitionsThatMoveApart() {
        writeOrders("sellers/9", 0, 100, coordinate -> Operation.put(coordinate, JSON));

        cluster.run("split", "sellers/9").requireSuccess();

        assertThat(client.locate("sellers/9").arcs())
                .extracting(arc -> String.valueOf(arc.piece().start()))
                .containsExactly(
                        "null",
                        "before sellers/9/orders/25",
                        "before sellers/9/orders/50",
                        "before sellers/9/orders/75");
        TestCluster.waitUntil("sellers/9 is on all nodes", () -> countNodes("sellers/9") == 4);
    }

    @Test
    void emptyCollectionCanBeCutAtAChildAndThenStriped() {
        assertThat(cluster.run("split", "sellers/10/orders", "--at", "500").requireSuccess())
                .contains("has 2 pieces");
        assertThat(cluster.run("split", "sellers/10/orders", "--stripes", "2").requireSuccess())
                .contains("has 5 pieces");
    }

    @Test
    void impossibleSplitIsRefusedWithTheCause() {
        cluster.run("split", "sellers").requireFailure(1, "above the root depth");
        assertRefused("sellers/11/orders", new ControllerRequest.Stripes(17), "expected 2 to 16");
        assertRefused("sellers/11/orders", new ControllerRequest.EqualPartitions(2), "only a whole root");
        cluster.run("split", "sellers/11").requireFailure(1, "too few documents");
    }

    private static void assertRefused(String coordinate, ControllerRequest.SplitLayout layout, String expectedMessage) {
        Response response =
                client.callController(new ControllerRequest.SplitRoot(coordinate, layout), Duration.ofSeconds(30));
        assertThat(response)
                .isInstanceOfSatisfying(
                        Response.ErrorResponse.class,
                        errorResponse -> assertThat(errorResponse.message()).contains(expectedMessage));
    }

    private static void writeOrders(String root, int startId, int endId, Function<String, Operation> factory) {
        for (int firstId = startId; firstId < endId; firstId += Limits.MAX_BATCH_OPERATIONS) {
            client.batch(IntStream.range(firstId, Math.min(endId, firstId + Limits.MAX_BATCH_OPERATIONS))
                    .mapToObj(id -> factory.apply(root + "/orders/" + id))
                    .toList());
        }
    }

    private static List<Integer> readIds(String root, Subring subring) {
        return client.read(root, List.of(subring)).subrings().getFirst().documents().stream()
                .map(document ->
                        Integer.valueOf(document.getCoordinate().segments().getLast()))
                .toList();
    }

    private static int countOrders(String root) {
        int orderCount = 0;
        String cursor = null;
        do {
            Subring subring = Subring.of("orders").withLimit(10_000).withCursor(cursor);
            SubringResult result =
                    client.read(root, List.of(subring)).subrings().getFirst();
            orderCount += result.documents().size();
            cursor = result.cursor();
        } while (cursor != null);
        return orderCount;
    }

    private static long countNodes(String root) {
        return client.locate(root).arcs().stream()
                .flatMap(arc -> arc.owners().stream())
                .distinct()
                .count();
    }
}
