package io.arcstore.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.CommandResult;
import io.arcstore.cli.TestCluster;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.routing.Operation;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Flips bits in the files of real nodes (P9). Of the storage engine it assumes only that its largest file holds documents. */
class DamageIT {
    private static final int DOCUMENT_COUNT = 6000;
    private static final int DOCUMENTS_PER_ROOT = 20;
    private static final int DELETION_STRIDE = 7;

    private final Map<String, String> expectedDocuments = new TreeMap<>();

    @TempDir
    Path directory;

    @Test
    void backupAndScrubLoseNothingAfterEveryNodeIsDamagedInAnotherBlock() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"), 3)) {
            storeDocuments(cluster);
            restartWithFlippedBits(cluster, Map.of("n1", 0.2, "n2", 0.45, "n3", 0.7), true);

            String backup = cluster.run("backup", directory.resolve("backup").toString(), "--json")
                    .requireSuccess();
            String scrub = cluster.run("cluster", "scrub").requireSuccess();

            assertThat(backup).contains("\"document_count\":" + expectedDocuments.size());
            assertThat(scrub).contains("Checksum mismatches: 0.", "Every replica is intact.");
            assertThat(exportDocuments(cluster)).isEqualTo(expectedDocuments);
            try (ArcstoreClient client = cluster.connect()) {
                assertThat(client.getStatus().nodes()).allSatisfy(node -> {
                    assertThat(node.getCounters().get("damaged_files")).isPositive();
                    assertThat(node.getCounters().get("repaired_documents")).isZero();
                    assertThat(node.getCounters().get("snapshots_installed")).isZero();
                });
            }
            for (String nodeId : List.of("n1", "n2", "n3")) {
                assertThat(cluster.readLog(nodeId)).contains("restored from parity");
            }
            assertThat(cluster.run("cluster", "scrub", "--json").requireSuccess())
                    .contains("\"damaged_file_count\":0", "\"repaired_document_count\":0");
        }
    }

    @Test
    void singleNodeFailsOnlyTheDamagedKeyRangeUntilTheLossIsAccepted() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"), 1)) {
            storeDocuments(cluster);
            restartWithFlippedBits(cluster, Map.of("n1", 0.5), false);

            Set<String> lostCoordinates = findUnreadableCoordinates(cluster);
            CommandResult scrub = cluster.run("cluster", "scrub");

            assertThat(lostCoordinates).hasSizeBetween(1, DOCUMENT_COUNT / 10);
            assertThat(scrub.exitCode()).isOne();
            assertThat(scrub.output()).contains("no intact copy exists", "--accept-loss");
            assertThat(cluster.run("status").requireSuccess()).contains("damaged");
            cluster.run("export").requireFailure(1, "DATA_DAMAGED", "no intact copy exists");
            cluster.run("backup", directory.resolve("backup").toString()).requireFailure(1, "DATA_DAMAGED");
            restartWithFlippedBits(cluster, Map.of(), false);
            assertThat(findUnreadableCoordinates(cluster)).isEqualTo(lostCoordinates);

            assertThat(cluster.run("cluster", "scrub", "--accept-loss").requireSuccess())
                    .contains("are now empty");
            expectedDocuments.keySet().removeAll(lostCoordinates);
            assertThat(exportDocuments(cluster)).isEqualTo(expectedDocuments);
        }
    }

    private void storeDocuments(TestCluster cluster) throws IOException {
        Random random = new Random(1);
        try (ArcstoreClient client = cluster.connect()) {
            for (int firstIndex = 0; firstIndex < DOCUMENT_COUNT; firstIndex += DOCUMENTS_PER_ROOT) {
                List<Operation> puts = new ArrayList<>();
                List<Operation> deletes = new ArrayList<>();
                for (int index = firstIndex; index < firstIndex + DOCUMENTS_PER_ROOT; index++) {
                    String coordinate = "users/" + firstIndex + "/orders/" + index;
                    String json = "\"" + new BigInteger(4000, random).toString(Character.MAX_RADIX) + "\"";
                    puts.add(Operation.put(coordinate, json.getBytes(UTF_8)));
                    if (index % DELETION_STRIDE == 0) {
                        deletes.add(Operation.delete(coordinate));
                    } else {
                        expectedDocuments.put(coordinate, json);
                    }
                }
                client.batch(puts);
                client.batch(deletes);
            }
        }
    }

    /** Every other document must have its expected text. */
    private Set<String> findUnreadableCoordinates(TestCluster cluster) throws IOException {
        Set<String> coordinates = new TreeSet<>();
        try (ArcstoreClient client = cluster.connect()) {
            expectedDocuments.forEach((coordinate, json) -> {
                try {
                    assertThat(client.get(coordinate).orElseThrow().getJson())
                            .asString(UTF_8)
                            .isEqualTo(json);
                } catch (ArcstoreException failure) {
                    assertThat(failure.getCode()).isEqualTo(ErrorCode.DATA_DAMAGED);
                    coordinates.add(coordinate);
                }
            });
        }
        return coordinates;
    }

    private static Map<String, String> exportDocuments(TestCluster cluster) throws IOException {
        Map<String, String> documents = new TreeMap<>();
        try (ArcstoreClient client = cluster.connect()) {
            client.export(null, document -> documents.put(document.getPath(), new String(document.getJson(), UTF_8)));
        }
        return documents;
    }

    /** Each offset is a fraction of the size of the file. */
    private static void restartWithFlippedBits(
            TestCluster cluster, Map<String, Double> offsetsByNodeId, boolean keepsParity) throws IOException {
        cluster.run("cluster", "stop").requireSuccess();
        for (Map.Entry<String, Double> entry : offsetsByNodeId.entrySet()) {
            Path path = findLargestFile(cluster.getDirectory().resolve("nodes").resolve(entry.getKey()));
            if (!keepsParity) {
                Files.write(path.resolveSibling("copies/" + path.getFileName() + ".copy.parity"), new byte[0]);
            }
            try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
                long offset = (long) (file.length() * entry.getValue());
                file.seek(offset);
                int value = file.read();
                file.seek(offset);
                file.write(value ^ 1);
            }
        }
        cluster.run("cluster", "start").requireSuccess();
    }

    private static Path findLargestFile(Path dataDirectory) throws IOException {
        try (Stream<Path> files = Files.walk(dataDirectory.resolve("stores/documents"))) {
            return files.max(Comparator.comparingLong(file -> file.toFile().length()))
                    .orElseThrow();
        }
    }
}
