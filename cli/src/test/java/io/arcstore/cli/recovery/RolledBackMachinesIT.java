package io.arcstore.cli.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.TestCluster;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ArcstoreException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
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
                restoreWatermark(clusterId, nodeId);
            }
            startNodes(cluster, MAJORITY);
            writeRoots(cluster, "forked", ROOT_COUNT / 2);
            for (String nodeId : MAJORITY) {
                assertThat(getLastRecoveryLine(cluster, nodeId))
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
    void writesThatOneMachineSnapshotHasLostAreSavedAndCanBeApplied() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"), 3)) {
            String clusterId = writeRoots(cluster, "old", ROOT_COUNT);
            killAndCopyDisks(cluster, MAJORITY);
            Files.copy(TestCluster.getWatermarkFile(clusterId, "n2"), directory.resolve("n2.watermark"));
            startNodes(cluster, List.of("n2"));
            writeRoots(cluster, "new", ROOT_COUNT);
            cluster.signalNode("n3", "STOP");
            killAndRestoreDisks(cluster, List.of("n2"));
            restoreWatermark(clusterId, "n2");
            startNodes(cluster, MAJORITY);
            writeRoots(cluster, "forked", ROOT_COUNT / 2);

            cluster.signalNode("n3", "CONT");

            awaitStatus(cluster, "Node n2 keeps data in a quarantine directory");
            cluster.run("cluster", "wait").requireSuccess();
            assertThat(cluster.readLog("n1") + cluster.readLog("n3"))
                    .contains("A restored machine may have forked arc");
            assertThat(cluster.run("status").requireSuccess())
                    .contains(
                            "Node n3 has saved replicas that a restored machine may have forked",
                            "Cluster id: " + clusterId)
                    .doesNotContain("Node n2 has saved replicas");
            assertThat(cluster.run("status", "--json").requireSuccess()).contains(clusterId);
            cluster.run("cluster", "scrub").requireSuccess();
            assertThat(cluster.run("export").requireSuccess().lines()).hasSize(ROOT_COUNT);
            applySavedRecords(cluster, "new");
            assertThat(cluster.run("export").requireSuccess().lines())
                    .hasSize(ROOT_COUNT)
                    .allMatch(line -> line.contains("\"new\""));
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

    /** Returns the id of the cluster. A failure names the nodes that the arcs wait for, and why they do not trust their logs. */
    private static String writeRoots(TestCluster cluster, String text, int rootCount) throws IOException {
        try (ArcstoreClient client = cluster.connect()) {
            for (int number = 0; number < rootCount; number++) {
                client.put("users/" + number, ('"' + text + '"').getBytes(UTF_8));
            }
            return client.fetchTopology().getClusterId();
        } catch (ArcstoreException failure) {
            StringBuilder state = new StringBuilder("cannot write '" + text + "'\n");
            for (String nodeId : ALL_NODES) {
                state.append(nodeId + ": " + getLastRecoveryLine(cluster, nodeId) + "\n");
            }
            throw new AssertionError(state + cluster.run("status").output(), failure);
        }
    }

    private static String getLastRecoveryLine(TestCluster cluster, String nodeId) throws IOException {
        return cluster.readLog(nodeId)
                .lines()
                .filter(line -> line.contains("Recovered"))
                .reduce("", (_, later) -> later);
    }

    /** Each later node is killed during the elections that follow the previous kill. */
    private void killAndCopyDisks(TestCluster cluster, List<String> nodeIds) throws IOException {
        RecoveryFixture.waitUntilNodesVote(cluster, ALL_NODES);
        for (String nodeId : nodeIds) {
            cluster.signalNode(nodeId, "KILL");
            copyDisk(cluster, nodeId);
        }
    }

    private void copyDisk(TestCluster cluster, String nodeId) throws IOException {
        Process copy = new ProcessBuilder(
                        "cp",
                        "-a",
                        cluster.getNode(nodeId).dataDirectory(),
                        directory.resolve(nodeId).toString())
                .start();
        assertThat(copy.onExit().join().exitValue()).isZero();
    }

    private void killAndRestoreDisks(TestCluster cluster, List<String> nodeIds) throws IOException {
        for (String nodeId : nodeIds) {
            cluster.signalNode(nodeId, "KILL");
            Path dataDirectory = Path.of(cluster.getNode(nodeId).dataDirectory());
            Files.move(dataDirectory, directory.resolve(nodeId + ".later"));
            Files.move(directory.resolve(nodeId), dataDirectory);
        }
    }

    /** Unlike cp, a snapshot of a machine preserves the start marker. The fingerprint 0 matches any. */
    private void restoreWatermark(String clusterId, String nodeId) throws IOException {
        ByteBuffer watermark = ByteBuffer.wrap(Files.readAllBytes(directory.resolve(nodeId + ".watermark")));
        watermark.putLong(FINGERPRINT_OFFSET, 0);
        Files.write(TestCluster.getWatermarkFile(clusterId, nodeId), watermark.array());
    }

    /** Applies the documents {@code text} that n3 has saved. */
    private void applySavedRecords(TestCluster cluster, String text) throws IOException {
        Path differences = directory.resolve("differences.jsonl");
        List<String> arguments = new ArrayList<>(List.of("saved", "compare", "--output", differences.toString()));
        try (Stream<Path> files = Files.list(Path.of(cluster.getNode("n3").dataDirectory(), "saved"))) {
            files.map(Path::toString).forEach(arguments::add);
        }
        cluster.run(arguments.toArray(String[]::new)).requireSuccess();
        Files.write(
                differences,
                Files.readAllLines(differences).stream()
                        .filter(line -> line.contains("\"document\":\"" + text + "\",\"current\""))
                        .toList());
        cluster.run("saved", "apply", differences.toString()).requireSuccess();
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
