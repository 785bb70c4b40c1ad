package io.arcstore.cli.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.TestCluster;
import io.arcstore.client.ArcstoreClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogDamageIT {
    private static final int DOCUMENT_COUNT = 300;
    private static final int DOCUMENT_BYTES = 1000;
    private static final int BLOCK_BYTES = 4096;
    private static final List<String> NODE_IDS = List.of("n1", "n2", "n3");

    @TempDir
    Path directory;

    @Test
    void flippedBitInTheLogOfEveryNodeAndTheLossOfOneLogLoseNothing() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"), 3)) {
            RecoveryFixture.importDocuments(cluster, DOCUMENT_COUNT, DOCUMENT_BYTES);
            RecoveryFixture.stopNodes(cluster, "KILL");
            for (String nodeId : NODE_IDS) {
                Path segment = RecoveryFixture.listSegments(cluster, nodeId).getLast();
                String text = RecoveryFixture.createText(100 * NODE_IDS.indexOf(nodeId) + 99);
                flipBit(segment, RecoveryFixture.readContent(segment).indexOf(text));
            }
            restartAndAssertDocuments(cluster);

            RecoveryFixture.stopNodes(cluster, "TERM");
            for (String nodeId : NODE_IDS) {
                flipBit(
                        RecoveryFixture.listSegments(cluster, nodeId).getLast(),
                        NODE_IDS.indexOf(nodeId) * BLOCK_BYTES + 30);
                flipBit(RecoveryFixture.getLogDirectory(cluster, nodeId).resolve("manifest"), 24);
            }
            restartAndAssertDocuments(cluster);

            RecoveryFixture.importDocuments(cluster, DOCUMENT_COUNT, DOCUMENT_BYTES);
            RecoveryFixture.stopNodes(cluster, "KILL");
            Files.delete(RecoveryFixture.listSegments(cluster, "n1").getLast());
            restartAndAssertDocuments(cluster);
            assertThat(cluster.readLog("n1")).contains("Log records are lost");
        }
    }

    @Test
    void singleNodeRepairsItsLastGroupAndNeverDropsItSilently() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"), 1)) {
            RecoveryFixture.importDocuments(cluster, DOCUMENT_COUNT, DOCUMENT_BYTES);
            RecoveryFixture.stopNodes(cluster, "KILL");
            Path segment = RecoveryFixture.listSegments(cluster, "n1").getLast();
            flipBit(
                    segment,
                    RecoveryFixture.readContent(segment).indexOf(RecoveryFixture.createText(DOCUMENT_COUNT - 1)));
            restartAndAssertDocuments(cluster);

            eraseWriteAndAcceptLoss(cluster, false);
            eraseWriteAndAcceptLoss(cluster, true);
        }
    }

    private static void eraseWriteAndAcceptLoss(TestCluster cluster, boolean isEndErased) throws IOException {
        try (ArcstoreClient client = cluster.connect()) {
            client.put("lost/1", ("\"lost-text" + "x".repeat(6 * BLOCK_BYTES) + '"').getBytes(UTF_8));
            RecoveryFixture.stopNodes(cluster, "KILL");
        }
        RecoveryFixture.eraseLogAndRestart(cluster, "lost-text", isEndErased ? Integer.MAX_VALUE : 4 * BLOCK_BYTES);
        cluster.run("get", "lost/1").requireFailure(1, "UNAVAILABLE");
        cluster.run("cluster", "recover", "--accept-log-loss").requireSuccess();
        RecoveryFixture.assertDocuments(cluster, DOCUMENT_COUNT, DOCUMENT_BYTES);
    }

    private static void restartAndAssertDocuments(TestCluster cluster) throws IOException {
        cluster.run("cluster", "start").requireSuccess();
        RecoveryFixture.assertDocuments(cluster, DOCUMENT_COUNT, DOCUMENT_BYTES);
    }

    private static void flipBit(Path file, int offset) throws IOException {
        byte[] content = Files.readAllBytes(file);
        content[offset] ^= 1;
        Files.write(file, content);
    }
}
