package io.arcstore.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.cli.TestCluster;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.NodeReport;
import io.arcstore.model.Arc;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Limits;
import io.arcstore.node.port.MemoryBudget;
import io.arcstore.routing.Operation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Valid writes whose effects are far larger than their requests, on three nodes with the smallest memory. */
class WriteMemoryIT {
    private static final byte[] SMALL_PATCH = "{\"patched\":true}".getBytes(UTF_8);
    private static final byte[] LARGE_DOCUMENT =
            ("{\"text\":\"" + "x".repeat(Limits.MAX_DOCUMENT_BYTES - 100) + "\"}").getBytes(UTF_8);

    private static TestCluster cluster;
    private static ArcstoreClient client;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = TestCluster.start(directory, 3, "--memory=" + (MemoryBudget.MIN_PROCESS_BYTES >> 20) + "m");
        client = cluster.connect();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        client.close();
        cluster.close();
    }

    /** A replica that has applied the fence of a drain has applied every entry of the test. */
    @AfterEach
    void assertEveryNodeSurvived() {
        cluster.run("drain", "--all").requireSuccess();
        TestCluster.waitUntil(
                "every replica has applied the fence",
                () -> client.getStatus().nodes().stream()
                        .flatMap(node -> node.getReplicas().stream())
                        .allMatch(replica -> replica.arc().id() == Arc.CONTROLLER_ID
                                || replica.arc().fence().isClosed()));
        assertThat(client.getStatus().nodes()).allMatch(NodeReport::isReachable);
        cluster.run("cluster", "wait").requireSuccess();
        cluster.run("resume").requireSuccess();
    }

    @Test
    void deeplyNestedDocumentIsPatchedWithItself() {
        byte[] document = createNestedObject("m", 20, Limits.MAX_DOCUMENT_BYTES);
        client.put("nested/1", document);

        client.patch("nested/1", document);

        assertThat(Arrays.equals(client.get("nested/1").orElseThrow().getJson(), document))
                .isTrue();
    }

    @Test
    void manyArcsPatchLargeDocumentsAtOnce() {
        int rootCount = 16;
        for (int root = 0; root < rootCount; root++) {
            for (int index = 0; index < 4; index++) {
                client.put("large/" + root + "/" + index, LARGE_DOCUMENT);
            }
        }

        commitBatches(IntStream.range(0, rootCount)
                .mapToObj(root -> createBatch(4, index -> Operation.patch("large/" + root + "/" + index, SMALL_PATCH)))
                .toList());

        IntStream.range(0, rootCount).forEach(root -> assertPatched("large/" + root + "/3"));
        assertThatThrownBy(() -> client.batch(createBatch(
                        Limits.MAX_BATCH_OPERATIONS, index -> Operation.patch("large/0/" + index % 4, SMALL_PATCH))))
                .hasMessageContaining("the limit of a batch");
    }

    @Test
    void manyPartitionsPreparePatchesOfLargeDocuments() {
        int partitionCount = 32;
        splitRoot("pieces/1", IntStream.range(1, partitionCount));
        IntStream.range(0, partitionCount).forEach(index -> client.put("pieces/1/" + index, LARGE_DOCUMENT));

        client.batch(createBatch(partitionCount, index -> Operation.patch("pieces/1/" + index, SMALL_PATCH)));

        IntStream.range(0, partitionCount).forEach(index -> assertPatched("pieces/1/" + index));
    }

    @Test
    void largestBatchDoublesItsDocumentsInOneArcAndAcrossArcs() {
        int halfBytes = Limits.MAX_DOCUMENT_BYTES / 2;
        byte[] document = createNestedObject("old", 127, halfBytes);
        byte[] patch = createNestedObject("new", 127, halfBytes);
        splitRoot("doubled/split", IntStream.of(1));
        for (String root : List.of("doubled/whole", "doubled/split")) {
            client.batch(createBatch(8, index -> Operation.put(root + "/" + index, document)));

            client.batch(createBatch(8, index -> Operation.patch(root + "/" + index, patch)));

            assertThat(client.get(root + "/7").orElseThrow().getJson().length)
                    .isEqualTo(document.length + patch.length - 1);
        }
    }

    @Test
    void oneBatchDeletesManySubtreesWithLongCoordinates() {
        String suffix = "x".repeat(Limits.MAX_COORDINATE_BYTES - 30);
        int subtreeCount = 120;
        IntStream.range(0, subtreeCount)
                .forEach(subtree -> client.batch(createBatch(
                        Limits.MAX_BATCH_OPERATIONS,
                        index -> Operation.put("trees/1/" + subtree + "/" + index + suffix, SMALL_PATCH))));

        client.batch(createBatch(subtreeCount, subtree -> Operation.deleteSubtree("trees/1/" + subtree)));

        assertThat(client.readSubtreeAsync("trees/1", 1, null)
                        .join()
                        .subrings()
                        .getFirst()
                        .documents())
                .isEmpty();
    }

    /**
     * Sends {@code batches} concurrently, and then those refused with OVERLOADED again, in at most one round per batch. A leader
     * evaluates few large writes at a time, and refuses those that wait for seconds, as they do on a busy machine.
     */
    private static void commitBatches(List<List<Operation>> batches) {
        List<List<Operation>> pendingBatches = batches;
        for (int round = 0; round < batches.size() && !pendingBatches.isEmpty(); round++) {
            pendingBatches = sendBatches(pendingBatches);
        }
        assertThat(pendingBatches.size())
                .as("batches refused with OVERLOADED in all %d rounds", batches.size())
                .isZero();
    }

    /** Sends {@code batches} concurrently, and returns those refused with OVERLOADED. Any other error is thrown. */
    private static List<List<Operation>> sendBatches(List<List<Operation>> batches) {
        List<CompletableFuture<Long>> replies =
                batches.stream().map(client::batchAsync).toList();
        List<List<Operation>> refusedBatches = new ArrayList<>();
        for (int index = 0; index < batches.size(); index++) {
            try {
                replies.get(index).join();
            } catch (CompletionException failure) {
                if (!(failure.getCause() instanceof ArcstoreException refusal)
                        || refusal.getCode() != ErrorCode.OVERLOADED) {
                    throw failure;
                }
                refusedBatches.add(batches.get(index));
            }
        }
        return refusedBatches;
    }

    private static void splitRoot(String root, IntStream boundaries) {
        cluster.run(Stream.concat(Stream.of("split", root), boundaries.mapToObj(child -> "--at=" + child))
                        .toArray(String[]::new))
                .requireSuccess();
    }

    private static void assertPatched(String coordinate) {
        byte[] json = client.get(coordinate).orElseThrow().getJson();
        assertThat(new String(json, UTF_8).substring(LARGE_DOCUMENT.length - 1)).isEqualTo(",\"patched\":true}");
    }

    private static List<Operation> createBatch(int operationCount, IntFunction<Operation> factory) {
        return IntStream.range(0, operationCount).mapToObj(factory).toList();
    }

    private static byte[] createNestedObject(String namePrefix, int depth, int maxBytes) {
        String value = "{\"\":".repeat(depth) + "1" + "}".repeat(depth);
        StringJoiner object = new StringJoiner(",", "{", "}");
        for (int index = 0; object.length() + 2 * value.length() < maxBytes; index++) {
            object.add("\"" + namePrefix + index + "\":" + value);
        }
        return object.toString().getBytes(UTF_8);
    }
}
