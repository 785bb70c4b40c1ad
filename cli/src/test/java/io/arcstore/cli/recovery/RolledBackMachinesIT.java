package io.arcstore.cli.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.TestCluster;
import io.arcstore.client.ArcstoreClient;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Rolls back the disks of a majority while the topology stays the same (P8). */
class RolledBackMachinesIT {
    private static final int ROOT_COUNT = 40;
    private static final int FINGERPRINT_OFFSET = 48;
    private static final List<String> MAJORITY = List.of("n1", "n2");
    private static final List<String> ALL_NODES = List.of("n1", "n2", "n3");

    @TempDir
    Path directory;

    @Test
    void twoMachineSnapshotsYieldToTheNodeThatWasPaused() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"), 3)) {
            String clusterId = writeRoots(cluster, "old", ROOT_COUNT);
            killAndCopyDisks(cluster, MAJORITY);
            for (String nodeId : MAJORITY) {
                Files.copy(TestCluster.getWatermarkFile(clusterId, nodeId), directory.resolve(nodeId + ".watermark"));
            }
            startNodes(cluster, MAJORITY);
            writeRoots(cluster, "new", ROOT_COUNT);
            cluster.run("delete", "users/0").requireSuccess();
            String expectedExport = cluster.run("export").requireSuccess();

            cluster.signalNode("n3", "STOP");
            killAndRestoreDisks(cluster, MAJORITY);
            for (String nodeId : MAJORITY) {
                // Unlike cp, a snapshot of a machine preserves the start marker. The fingerprint 0 matches any.
                ByteBuffer watermark = ByteBuffer.wrap(Files.readAllBytes(directory.resolve(nodeId + ".watermark")));
                watermark.putLong(FINGERPRINT_OFFSET, 0);
                Files.write(TestCluster.getWatermarkFile(clusterId, nodeId), watermark.array());
            }
            startNodes(cluster, MAJORITY);
            writeRoots(cluster, "forked", ROOT_COUNT / 2);
            for (String nodeId : MAJORITY) {
                assertThat(cluster.readLog(nodeId).lines().filter(line -> line.contains("Recovered")))
                        .last()
                        .asString()
                        .as("the watermark does not reveal the rollback")
                        .contains("The log is current");
            }
            cluster.signalNode("n3", "CONT");

            for (String nodeId : MAJORITY) {
                awaitStatus(cluster, "Node " + nodeId + " keeps data in a quarantine directory");
            }
            cluster.run("cluster", "wait").requireSuccess();
            assertThat(cluster.run("export").requireSuccess()).isEqualTo(expectedExport);
        }
    }

    @Test
    void copyOfADiskDoesNotVoteAfterARunWithAnotherSharedMemory() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"), 3)) {
            Path watermark = TestCluster.getWatermarkFile(writeRoots(cluster, "old", 1), "n1");
            killAndCopyDisks(cluster, List.of("n1"));
            byte[] firstWatermark = Files.readAllBytes(watermark);
            Files.delete(watermark);
            startNodes(cluster, List.of("n1"));
            writeRoots(cluster, "new", 1);

            killAndRestoreDisks(cluster, List.of("n1"));
            cluster.signalNode("n2", "KILL");
            cluster.signalNode("n3", "KILL");
            Files.write(watermark, firstWatermark);
            startNodes(cluster, List.of("n1"));

            assertThat(cluster.readLog("n1").lines().filter(line -> line.contains("Recovered")))
                    .hasSize(2)
                    .allMatch(line -> line.contains("is not known to be current"));
        }
    }

    @Test
    void disksThatAreAllBehindTheirWatermarksWaitForAnOperator() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"), 3)) {
            writeRoots(cluster, "old", 1);
            killAndCopyDisks(cluster, ALL_NODES);
            startNodes(cluster, ALL_NODES);
            writeRoots(cluster, "new", 1);

            killAndRestoreDisks(cluster, ALL_NODES);
            startNodes(cluster, ALL_NODES);

            awaitStatus(cluster, "the disks may be old copies");
            cluster.run("get", "users/0").requireFailure(1, "UNAVAILABLE");
            cluster.run("cluster", "recover").requireSuccess();
            assertThat(cluster.run("get", "users/0").requireSuccess()).contains("old");
        }
    }

    /** Returns the id of the cluster. */
    private static String writeRoots(TestCluster cluster, String text, int rootCount) throws IOException {
        try (ArcstoreClient client = cluster.connect()) {
            for (int number = 0; number < rootCount; number++) {
                client.put("users/" + number, ('"' + text + '"').getBytes(UTF_8));
            }
            return client.getStatus().topology().getClusterId();
        }
    }

    private void killAndCopyDisks(TestCluster cluster, List<String> nodeIds) throws IOException {
        for (String nodeId : nodeIds) {
            cluster.signalNode(nodeId, "KILL");
            Process copy = new ProcessBuilder(
                            "cp",
                            "-a",
                            cluster.getNode(nodeId).dataDirectory(),
                            directory.resolve(nodeId).toString())
                    .start();
            assertThat(copy.onExit().join().exitValue()).isZero();
        }
    }

    private void killAndRestoreDisks(TestCluster cluster, List<String> nodeIds) throws IOException {
        for (String nodeId : nodeIds) {
            cluster.signalNode(nodeId, "KILL");
            Path dataDirectory = Path.of(cluster.getNode(nodeId).dataDirectory());
            Files.move(dataDirectory, directory.resolve(nodeId + ".later"));
            Files.move(directory.resolve(nodeId), dataDirectory);
        }
    }

    private static void startNodes(TestCluster cluster, List<String> nodeIds) {
        nodeIds.forEach(nodeId -> cluster.run("cluster", "start-node", nodeId).requireSuccess());
    }

    private static void awaitStatus(TestCluster cluster, String expectedText) {
        TestCluster.waitUntil(
                "status shows '" + expectedText + "'",
                () -> cluster.run("status").output().contains(expectedText));
    }
}
