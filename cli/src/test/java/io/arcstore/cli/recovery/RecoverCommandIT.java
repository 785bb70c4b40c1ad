package io.arcstore.cli.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.CommandResult;
import io.arcstore.cli.PortRange;
import io.arcstore.cli.TestCluster;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.Arc;
import io.arcstore.model.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecoverCommandIT {
    private static final int BLOCK_BYTES = 4096;

    @TempDir
    Path directory;

    @Test
    void arcsOfAnEmptiedOnlyOwnerStartEmpty() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"), 2, "--replication-factor=1");
                ArcstoreClient client = cluster.connect()) {
            List<String> roots =
                    IntStream.range(0, 50).mapToObj(index -> "users/" + index).toList();
            roots.forEach(root -> client.put(root, "1".getBytes(UTF_8)));
            String lostId = client.fetchTopology()
                    .getPlacement(Arc.CONTROLLER_ID)
                    .arc()
                    .owners()
                    .getFirst();
            List<String> survivingRoots = roots.stream()
                    .filter(root -> !TestCluster.waitForLeader(client, root).equals(lostId))
                    .toList();
            cluster.signalNode(lostId, "KILL");
            Files.move(Path.of(cluster.getNode(lostId).dataDirectory()), directory.resolve("lost-disk"));
            cluster.run("cluster", "start-node", lostId).requireSuccess();

            TestCluster.waitUntil(
                    "status reports the loss",
                    () -> cluster.run("status").output().contains("arcs have no replica"));

            assertThat(cluster.run("cluster", "recover", "--accept-log-loss").requireSuccess())
                    .contains("These arcs had no replica");

            assertThat(roots).filteredOn(root -> client.get(root).isPresent()).isEqualTo(survivingRoots);
            roots.forEach(root -> client.put(root, "2".getBytes(UTF_8)));
            cluster.run("node", "remove", lostId).requireSuccess();
            assertThat(roots).allMatch(root -> client.get(root).isPresent());
        }
    }

    @Test
    void adviceAfterTheLossOfAZoneWorksAndAReturningNodeQuarantinesItsStores() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"), 3, "--zones=3")) {
            cluster.run("put", "users/1", "1").requireSuccess();
            String clusterId = Objects.requireNonNull(cluster.getFile().clusterId());
            for (String nodeId : List.of("n2", "n3")) {
                cluster.signalNode(nodeId, "KILL");
                Files.delete(TestCluster.getWatermarkFile(clusterId, nodeId));
            }
            cluster.run("cluster", "start-node", "n2").requireSuccess();

            assertThat(cluster.run("cluster", "recover", "--lost", "n3").requireSuccess())
                    .contains(
                            "start new nodes to replace the lost ones (1 in zone z3), and then run 'arcstore node remove n3'");

            Path lostDirectory = Path.of(cluster.getNode("n3").dataDirectory());
            cluster.run("cluster", "start-node", "n3").requireSuccess();
            cluster.run("cluster", "wait").requireSuccess();
            assertThat(lostDirectory).isDirectoryContaining("glob:**/quarantine-*");
            assertThat(cluster.readLog("n3")).containsOnlyOnce("has continued the cluster without this node");

            cluster.signalNode("n3", "KILL");
            cluster.run("cluster", "add", "--zone", "z3").requireSuccess();
            cluster.run("node", "remove", "n3").requireSuccess();
            assertThat(cluster.run("get", "users/1").requireSuccess()).contains("1");
        }
    }

    /** The killed survivor replays its fences from the log, but has not flushed their topology. */
    @Test
    void emptiedControllerContinuesAfterTheEpochsThatItHasLost() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"), 2, "--replication-factor=1")) {
            cluster.run("drain", "--all").requireSuccess();
            Topology lost;
            try (ArcstoreClient client = cluster.connect()) {
                lost = client.fetchTopology();
            }
            String lostId = lost.getPlacement(Arc.CONTROLLER_ID).arc().owners().getFirst();
            String survivorId = lostId.equals("n1") ? "n2" : "n1";
            cluster.signalNode(survivorId, "KILL");
            cluster.signalNode(lostId, "KILL");
            Files.move(Path.of(cluster.getNode(lostId).dataDirectory()), directory.resolve("lost-disk"));
            List.of(survivorId, lostId)
                    .forEach(nodeId ->
                            cluster.run("cluster", "start-node", nodeId).requireSuccess());
            TestCluster.waitUntil(
                    "status reports the loss",
                    () -> cluster.run("status").output().contains("arcs have no replica"));

            cluster.run("cluster", "recover", "--accept-log-loss").requireSuccess();

            TestCluster.waitUntil("resume succeeds", () -> cluster.run("resume").exitCode() == 0);
            try (ArcstoreClient client = cluster.connect()) {
                assertThat(client.fetchTopology().getEpoch()).isGreaterThan(lost.getEpoch() + 1000);
                TestCluster.waitUntil(
                        "every fence is open",
                        () -> client.getStatus().nodes().stream()
                                .flatMap(node -> node.getReplicas().stream())
                                .noneMatch(replica -> replica.arc().fence().isClosed()));
                IntStream.range(0, 50).forEach(index -> client.put("users/" + index, "1".getBytes(UTF_8)));
            }
        }
    }

    @Test
    void oneCommandAcceptsTheLostEpochOfTheController() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"), 1)) {
            cluster.run("cluster", "set", "--migration-bytes-per-second=1000000")
                    .requireSuccess();
            cluster.signalNode("n1", "KILL");
            // Only the entries of the controller hold the address of a member.
            RecoveryFixture.eraseLogAndRestart(cluster, cluster.getNode("n1").address(), Integer.MAX_VALUE);

            cluster.run("cluster", "recover", "--accept-log-loss").requireSuccess();

            cluster.run("cluster", "set", "--migration-bytes-per-second=2000000")
                    .requireSuccess();
        }
    }

    @Test
    void commandFailsWithTheRefusalOfANodeThatCannotSave() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"), 1)) {
            try (ArcstoreClient client = cluster.connect()) {
                client.put("users/1/note", ("\"lost-text" + "x".repeat(6 * BLOCK_BYTES) + '"').getBytes(UTF_8));
                client.put("users/1/profile", "1".getBytes(UTF_8));
            }
            cluster.signalNode("n1", "KILL");
            Path savedPath = Files.createFile(Path.of(cluster.getNode("n1").dataDirectory(), "saved"));
            RecoveryFixture.eraseLogAndRestart(cluster, "lost-text", 4 * BLOCK_BYTES);

            cluster.run("cluster", "recover", "--accept-log-loss").requireFailure(1, "node n1 cannot save");

            Files.delete(savedPath);
            assertThat(cluster.run("cluster", "recover", "--accept-log-loss").requireSuccess())
                    .contains("writes-arc");
        }
    }

    @Test
    void idWithAColonNamesAMember() throws IOException, InterruptedException {
        String nodeId = "localhost:db";
        try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"), 3);
                PortRange ports = PortRange.reserve()) {
            Process node = CommandResult.createBuilder(
                            Map.of("ARCSTORE_TOKEN", cluster.getFile().token()),
                            List.of(
                                    "node",
                                    "run",
                                    "--id=" + nodeId,
                                    "--address=" + ports.getAddress(0),
                                    "--data-directory=" + directory.resolve("joined"),
                                    "--seeds=" + cluster.getNode("n1").address(),
                                    "--memory=768m",
                                    "--lazy-heap"))
                    .redirectErrorStream(true)
                    .redirectOutput(directory.resolve("joined.log").toFile())
                    .start();
            try {
                TestCluster.waitUntil(
                        "the node has joined",
                        () -> cluster.run("status").output().contains(nodeId));
                cluster.run("cluster", "wait").requireSuccess();
                cluster.run("cluster", "recover", "--lost", nodeId).requireFailure(1, "is reachable");
                cluster.run("cluster", "recover", "--accept-log-loss").requireSuccess();
            } finally {
                node.destroyForcibly().waitFor();
            }

            assertThat(cluster.run("cluster", "recover", "--lost", nodeId).requireSuccess())
                    .contains("node remove " + nodeId);
        }
    }
}
