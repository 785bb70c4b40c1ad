package io.arcstore.cli.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.TestCluster;
import io.arcstore.client.ArcstoreClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckpointIT {
    private static final String SECRET = "\"a deleted secret\"";

    @TempDir
    Path directory;

    @Test
    void killedNodeReplaysALogThatExceedsItsNewHeap() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"), 1)) {
            RecoveryFixture.stopNodes(cluster, "TERM");
            cluster.run("cluster", "start", "--memory=8g").requireSuccess();
            RecoveryFixture.importDocuments(cluster, 2400, 100_000);
            RecoveryFixture.stopNodes(cluster, "KILL");

            cluster.run("cluster", "start", "--memory=512m").requireSuccess();

            RecoveryFixture.assertDocuments(cluster, 2400, 100_000);
        }
    }

    @Test
    void deletedTextLeavesTheLogOfAnIdleNodeAndOfAStoppedOne() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"), 1)) {
            putAndDeleteSecret(cluster);
            TestCluster.waitUntil("the idle node has purged its log", () -> !isSecretInLog(cluster));

            putAndDeleteSecret(cluster);
            RecoveryFixture.stopNodes(cluster, "TERM");
            assertThat(isSecretInLog(cluster)).isFalse();
        }
    }

    private static void putAndDeleteSecret(TestCluster cluster) throws IOException {
        try (ArcstoreClient client = cluster.connect()) {
            client.put("users/1", SECRET.getBytes(UTF_8));
            client.delete("users/1");
        }
        assertThat(isSecretInLog(cluster)).isTrue();
    }

    private static boolean isSecretInLog(TestCluster cluster) {
        try {
            for (Path segment : RecoveryFixture.listSegments(cluster, "n1")) {
                if (RecoveryFixture.readContent(segment).contains(SECRET)) {
                    return true;
                }
            }
            return false;
        } catch (NoSuchFileException deletedMeanwhile) {
            return isSecretInLog(cluster);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
