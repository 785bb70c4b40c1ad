package io.arcstore.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.CommandResult;
import io.arcstore.cli.PortRange;
import io.arcstore.cli.TestCluster;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.NodeReport;
import io.arcstore.client.options.ClusterFile;
import io.arcstore.client.options.TokenOptions;
import io.arcstore.model.Arc;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.ReplicaStatus;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterIT {
    private static final int DOCUMENT_COUNT = 40;

    @TempDir
    static Path directory;

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.start(directory.resolve("clüster with spaces"), 3);
        try (ArcstoreClient client = cluster.connect()) {
            for (int index = 0; index < DOCUMENT_COUNT; index++) {
                client.put("users/" + index, String.valueOf(index).getBytes(StandardCharsets.UTF_8));
            }
        }
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void documentsSurviveAKillOfOneNodeAndAStopOfAll() throws IOException {
        cluster.signalNode("n1", "KILL");
        cluster.run("cluster", "stop").requireSuccess();
        assertThat(cluster.readLog("n2")).endsWith("Node n2 has stopped\n");

        cluster.run("cluster", "start").requireSuccess();

        assertEveryReplicaIsComplete();
    }

    @Test
    void startRestartsOnlyTheStoppedNodeAndRebuildsItsCorruptData() throws IOException {
        long runningPid = cluster.getNode("n1").pid();
        Path dataDirectory = Path.of(cluster.getNode("n3").dataDirectory());
        cluster.signalNode("n3", "TERM");
        Files.move(dataDirectory.resolve("stores/documents"), directory.resolve("lost-documents"));

        cluster.run("cluster", "start").requireSuccess();

        assertThat(cluster.getNode("n1").pid()).isEqualTo(runningPid);
        assertThat(dataDirectory).isDirectoryContaining("glob:**/quarantine-*");
        assertThat(cluster.readLog("n3")).contains("Corrupt data", "Check the disk");
        assertEveryReplicaIsComplete();
    }

    @Test
    void aNodeWithAnEmptyDiskIsRebuilt() throws IOException {
        cluster.signalNode("n2", "KILL");
        Files.move(Path.of(cluster.getNode("n2").dataDirectory()), directory.resolve("old-disk"));

        cluster.run("cluster", "start-node", "n2").requireSuccess();

        assertEveryReplicaIsComplete();
    }

    @Test
    void anAddedNodeThatWasRemovedCannotJoinAgain() throws IOException {
        assertThat(cluster.run("cluster", "add", "--nodes=1").requireSuccess()).contains("n4");
        String address = cluster.getNode("n4").address();
        ProcessHandle process = ProcessHandle.of(cluster.getNode("n4").pid()).orElseThrow();
        removeNode("n4");
        TestCluster.waitUntil("the removed node exits", () -> Processes.hasExited(process));

        cluster.run("cluster", "start-node", "n4").requireFailure(1, "n4 was removed");
        runNode("n4", directory.resolve("empty"), address).requireFailure(1, "n4 was removed");
        assertEveryReplicaIsComplete();
    }

    @Test
    void aNodeJoinsThroughSeedsAndExitsWithZeroOnSigterm() throws Exception {
        try (PortRange ports = PortRange.reserve();
                ArcstoreClient client = cluster.connect()) {
            Process process = startNode(
                    "extra",
                    ports.getAddress(0),
                    "--seeds=" + cluster.getNode("n1").address(),
                    "--weight=0.1");
            try {
                TestCluster.waitUntil(
                        "the node has the topology",
                        () -> client.callNode(ports.getAddress(0), new Request.GetTopology(0), Duration.ofSeconds(5))
                                instanceof Response.TopologyResult);
                removeNode("extra");
                assertEveryReplicaIsComplete();
            } finally {
                process.destroy();
            }
            assertThat(process.waitFor()).isZero();
        }
    }

    @Test
    void initIsRepeatableAndItsNodeCannotJoinAnotherCluster() throws Exception {
        try (PortRange ports = PortRange.reserve()) {
            String seeds = "--seeds=" + ports.getAddress(0);
            Process process = startNode("foreign", ports.getAddress(0));
            try {
                String output = CommandResult.run(getEnvironment(), List.of("cluster", "init", seeds))
                        .requireSuccess();
                assertThat(CommandResult.run(getEnvironment(), List.of("cluster", "init", seeds))
                                .requireSuccess())
                        .isEqualTo(output);
                CommandResult.run(getEnvironment(), List.of("cluster", "init", seeds, "--root-depth=logs=3"))
                        .requireFailure(1, "already belongs to cluster");
            } finally {
                process.destroyForcibly().waitFor();
            }

            runNode("foreign", directory.resolve("foreign"), ports.getAddress(0))
                    .requireFailure(1, "belongs to cluster", "not to cluster");
        }
    }

    @Test
    void aPortADataDirectoryOrAnIdInUseIsRefusedWithTheCause() throws IOException {
        ClusterFile.Node node = cluster.getNode("n1");
        runNode("other", directory.resolve("other"), node.address())
                .requireFailure(1, "cannot listen on " + node.address());
        try (PortRange ports = PortRange.reserve()) {
            runNode("n1", Path.of(node.dataDirectory()), ports.getAddress(0))
                    .requireFailure(1, "is in use by another process");
            runNode("n1", directory.resolve("duplicate"), ports.getAddress(0))
                    .requireFailure(1, "belongs to the member at " + node.address());
        }
    }

    @Test
    void aStartOnAPortInUseLeavesNoCluster() throws IOException {
        Path other = directory.resolve("second-cluster");
        try (PortRange ports = PortRange.reserve();
                ServerSocket _ = new ServerSocket(ports.getPort(1), 1, InetAddress.getLoopbackAddress())) {
            CommandResult.run(
                            Map.of(),
                            List.of(
                                    "cluster",
                                    "start",
                                    "--nodes=1",
                                    "--base-port=" + ports.getPort(0),
                                    "--directory=" + other))
                    .requireFailure(1, "cannot listen on " + ports.getAddress(1));

            assertThat(ClusterFile.exists(other)).isFalse();
            new ServerSocket(ports.getPort(0), 1, InetAddress.getLoopbackAddress()).close();
        }
    }

    @Test
    void invalidArgumentsAreRefusedWithTheCause() {
        cluster.run("cluster", "start", "--nodez=3").requireFailure(2, "Unknown option", "--nodes");
        cluster.run("cluster", "start", "--nodes=0").requireFailure(2, "--nodes is 0");
        cluster.run("cluster", "start", "--memory=1m").requireFailure(2, "at least 512m");
        cluster.run("cluster", "start-node", "n99").requireFailure(1, "unknown node n99");
    }

    @Test
    void theTokenIsInNoLogOrCommandLineAndOnlyTheOwnerReadsIt() throws IOException {
        ClusterFile file = cluster.getFile();
        assertThat(Files.getPosixFilePermissions(cluster.getDirectory().resolve(ClusterFile.FILE_NAME)))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        assertThat(cluster.readLog("n1") + cluster.readLog("gateway"))
                .isNotEmpty()
                .doesNotContain(file.token());
        for (long pid : List.of(file.gatewayPid(), cluster.getNode("n1").pid())) {
            assertThat(Files.readString(Path.of("/proc/" + pid + "/cmdline")))
                    .contains("run")
                    .doesNotContain(file.token());
        }
    }

    private static void assertEveryReplicaIsComplete() throws IOException {
        try (ArcstoreClient client = cluster.connect()) {
            TestCluster.waitUntil("each of three nodes votes and holds every document", () -> {
                List<NodeReport> nodes = client.getStatus().nodes();
                return nodes.size() == 3
                        && nodes.stream()
                                .map(NodeReport::getReplicas)
                                .allMatch(replicas -> replicas.stream().allMatch(ReplicaStatus::isVoter)
                                        && replicas.stream()
                                                        .filter(replica ->
                                                                replica.arc().id() != Arc.CONTROLLER_ID)
                                                        .mapToLong(replica ->
                                                                replica.usage().documentCount())
                                                        .sum()
                                                == DOCUMENT_COUNT);
            });
            for (int index = 0; index < DOCUMENT_COUNT; index++) {
                assertThat(client.get("users/" + index).orElseThrow().getJson())
                        .asString()
                        .isEqualTo(String.valueOf(index));
            }
        }
    }

    private static void removeNode(String nodeId) throws IOException {
        try (ArcstoreClient client = cluster.connect()) {
            ControllerRequest request =
                    new ControllerRequest.ChangeMembers(new ControllerRequest.RemoveNodes(List.of(nodeId)), false);
            client.callController(request, Duration.ofSeconds(60)).requireType(ControllerResponse.Committed.class);
            TestCluster.waitUntil(
                    nodeId + " is removed",
                    () -> client.fetchTopology().getCluster().removedNodeIds().contains(nodeId));
        }
    }

    private static Process startNode(String nodeId, String address, String... options) throws IOException {
        ProcessBuilder builder = CommandResult.createBuilder(
                getEnvironment(),
                List.of(
                        "node",
                        "run",
                        "--id=" + nodeId,
                        "--address=" + address,
                        "--memory=512m",
                        "--data-directory=" + directory.resolve(nodeId)));
        builder.command().addAll(List.of(options));
        return builder.redirectError(directory.resolve(nodeId + ".log").toFile())
                .start();
    }

    private static CommandResult runNode(String nodeId, Path dataDirectory, String address) throws IOException {
        return CommandResult.run(
                getEnvironment(),
                List.of(
                        "node",
                        "run",
                        "--id=" + nodeId,
                        "--address=" + address,
                        "--memory=512m",
                        "--data-directory=" + dataDirectory,
                        "--seeds=" + cluster.getNode("n2").address()));
    }

    private static Map<String, String> getEnvironment() throws IOException {
        return Map.of(TokenOptions.ENVIRONMENT_VARIABLE, cluster.getFile().token());
    }
}
