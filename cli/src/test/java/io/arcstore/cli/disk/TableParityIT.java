package io.arcstore.cli.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.TestCluster;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.routing.Operation;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Flips bits in small tables of level 0, each of which spans the keys of nearly all arcs. */
class TableParityIT {
    private static final List<String> NODE_IDS = List.of("n1", "n2", "n3");

    private final Random random = new Random(1);
    private final Map<String, String> expectedDocuments = new TreeMap<>();

    @TempDir
    Path directory;

    @Test
    void noRequestFailsAfterEveryTableOfEveryNodeIsDamaged() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, NODE_IDS.size())) {
            storeRoots(cluster, 200, 20);
            cluster.run("cluster", "stop").requireSuccess();
            cluster.run("cluster", "start").requireSuccess();
            storeRoots(cluster, 100, 1);
            cluster.run("cluster", "stop").requireSuccess();
            for (String nodeId : NODE_IDS) {
                flipBitInEachTable(Path.of(cluster.getNode(nodeId).dataDirectory()));
            }
            cluster.run("cluster", "start").requireSuccess();

            storeRoots(cluster, 100, 1);
            Map<String, String> documents = new TreeMap<>();
            try (ArcstoreClient client = cluster.connect()) {
                client.export(null, found -> documents.put(found.getPath(), new String(found.getJson(), UTF_8)));
            }

            assertThat(documents).isEqualTo(expectedDocuments);
            assertThat(cluster.run("cluster", "scrub").requireSuccess()).contains("Every replica is intact.");
            for (String nodeId : NODE_IDS) {
                assertThat(cluster.readLog(nodeId))
                        .contains("restored from parity")
                        .doesNotContain("salvaging");
            }
        }
    }

    private void storeRoots(TestCluster cluster, int rootCount, int documentsPerRoot) throws IOException {
        try (ArcstoreClient client = cluster.connect()) {
            for (int rootIndex = 0; rootIndex < rootCount; rootIndex++) {
                String root = "users/" + expectedDocuments.size();
                List<Operation> puts = new ArrayList<>();
                for (int index = 0; index < documentsPerRoot; index++) {
                    String json = "\"" + new BigInteger(4000, random).toString(Character.MAX_RADIX) + "\"";
                    puts.add(Operation.put(root + "/orders/" + index, json.getBytes(UTF_8)));
                    expectedDocuments.put(root + "/orders/" + index, json);
                }
                client.batch(puts);
            }
        }
    }

    private void flipBitInEachTable(Path dataDirectory) throws IOException {
        try (Stream<Path> files = Files.list(dataDirectory.resolve("stores/documents"))) {
            for (Path table :
                    files.filter(path -> path.toString().endsWith(".sst")).toList()) {
                try (RandomAccessFile file = new RandomAccessFile(table.toFile(), "rw")) {
                    long offset = random.nextLong(file.length() / 2);
                    file.seek(offset);
                    int value = file.read();
                    file.seek(offset);
                    file.write(value ^ 1);
                }
            }
        }
    }
}
