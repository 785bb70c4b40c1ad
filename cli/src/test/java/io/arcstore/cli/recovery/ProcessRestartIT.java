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

class ProcessRestartIT {
    @TempDir
    Path directory;

    @Test
    void restartedMajorityServesByItselfUnlessItsDisksAreOld() throws Exception {
        try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"), 3)) {
            RecoveryFixture.waitUntilNodesVote(cluster, List.of("n1", "n2", "n3"));
            cluster.signalNode("n3", "KILL");
            cluster.signalNode("n2", "TERM");
            Path dataDirectory = Path.of(cluster.getNode("n2").dataDirectory());
            Path oldDisk = directory.resolve("old-disk");
            assertThat(new ProcessBuilder("cp", "-a", dataDirectory.toString(), oldDisk.toString())
                            .start()
                            .waitFor())
                    .isZero();
            startNodes(cluster, "n2");
            putDocument(cluster, "1");

            waitUntilEveryArcServes(cluster);
            cluster.signalNode("n1", "KILL");
            cluster.signalNode("n2", "KILL");
            startNodes(cluster, "n1", "n2");
            putDocument(cluster, "2");

            cluster.signalNode("n1", "TERM");
            cluster.signalNode("n2", "TERM");
            Files.move(dataDirectory, directory.resolve("current-disk"));
            Files.move(oldDisk, dataDirectory);
            startNodes(cluster, "n2", "n3");
            cluster.run("get", "users/1").requireFailure(1, "UNAVAILABLE");

            startNodes(cluster, "n1");
            TestCluster.waitUntil(
                    "the arc serves", () -> cluster.run("get", "users/1").exitCode() == 0);
            assertThat(cluster.run("get", "users/1").requireSuccess().strip()).isEqualTo("2");
        }
    }

    private static void waitUntilEveryArcServes(TestCluster cluster) {
        TestCluster.waitUntil("every arc serves", () -> cluster.run("export").exitCode() == 0);
    }

    private static void startNodes(TestCluster cluster, String... nodeIds) {
        for (String nodeId : nodeIds) {
            cluster.run("cluster", "start-node", nodeId).requireSuccess();
        }
    }

    private static void putDocument(TestCluster cluster, String json) throws IOException {
        try (ArcstoreClient client = cluster.connect()) {
            client.put("users/1", json.getBytes(UTF_8));
        }
    }
}
