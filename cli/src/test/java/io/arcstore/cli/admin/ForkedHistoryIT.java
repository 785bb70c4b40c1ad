package io.arcstore.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.cli.CommandResult;
import io.arcstore.cli.PortRange;
import io.arcstore.cli.TestCluster;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClientOptions;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Starts the first owners of the controller on old disks, after it has moved to other nodes (P8). */
class ForkedHistoryIT {
    private static final String TOKEN = "forked-history-test-token";
    private static final String PROFILE = "users/1/profile";
    private static final List<Integer> OLD_NODES = List.of(1, 2, 3);
    private static final List<Integer> NEW_NODES = List.of(4, 5, 6);

    private final Map<Integer, Process> processes = new HashMap<>();
    private PortRange ports;
    private String clusterId;

    @TempDir
    Path directory;

    @BeforeEach
    void reservePorts() throws IOException {
        ports = PortRange.reserve();
    }

    @AfterEach
    void stopCluster() throws IOException {
        killNodes();
        ports.close();
    }

    @Test
    void silentSeedKeepsOldDisksFromServingUntilAnOperatorOverridesIt() throws IOException {
        moveClusterAwayFromCopiedDisks();
        signalNodes(NEW_NODES, "STOP");
        deleteWatermarks();
        startNodes(OLD_NODES, "copy", List.of(1, 2, 3, 4));

        awaitStatus(OLD_NODES, "seed " + ports.getAddress(4) + " is silent and was never a member");
        try (ArcstoreClient client = connect(OLD_NODES)) {
            assertUnavailable(client);
        }

        run(OLD_NODES, "cluster", "recover").requireSuccess();
        assertThat(run(OLD_NODES, "get", PROFILE).requireSuccess()).contains("old");
    }

    @Test
    void undetectedForkStopsServingAtAClientsReportAndKeepsItsDataWhenTheHistoriesMeet() throws IOException {
        moveClusterAwayFromCopiedDisks();
        try (ArcstoreClient informed = connect(List.of(1, 4))) {
            signalNodes(NEW_NODES, "STOP");
            deleteWatermarks();
            startNodes(OLD_NODES, "copy", OLD_NODES);
            TestCluster.waitUntil(
                    "the fork accepts a write",
                    () -> run(OLD_NODES, "put", PROFILE, "\"forked\"").exitCode() == 0);
            startNodes(List.of(7), "copy", OLD_NODES);
            awaitStatus(List.of(7), ports.getAddress(7));

            assertUnavailable(informed);
            awaitStatus(OLD_NODES, "conflicts with this one");
        }
        try (ArcstoreClient forked = connect(List.of(1, 7))) {
            assertUnavailable(forked);

            signalNodes(NEW_NODES, "CONT");

            awaitExitOfOldNodes();
            awaitStatus(NEW_NODES, "Node n7 keeps data in a quarantine directory");
            run(NEW_NODES, "cluster", "wait").requireSuccess();
            assertThat(forked.get(PROFILE).orElseThrow().getJson()).asString().contains("new");
            assertThat(run(NEW_NODES, "get", PROFILE).requireSuccess()).contains("new");
        }
        assertThat(directory.resolve("copy/n1")).isDirectoryContaining("glob:**/quarantine-*");
    }

    @Test
    void watermarksKeepOldDisksFromServingUntilTheLaterHistoryReturnsWithOtherSeeds() throws IOException {
        moveClusterAwayFromCopiedDisks();
        stopNewNodes();
        for (int start = 0; start < 2; start++) {
            killNodes();
            startNodes(OLD_NODES, "copy", OLD_NODES);
            awaitStatus(OLD_NODES, "before it started on its present disk");
        }
        try (ArcstoreClient client = connect(OLD_NODES)) {
            assertUnavailable(client);
        }

        startNodes(NEW_NODES, "current", NEW_NODES);

        awaitExitOfOldNodes();
        assertThat(run(NEW_NODES, "get", PROFILE).requireSuccess()).contains("new");
    }

    @Test
    void laterHistoryWithOtherSeedsWinsAndCannotBeOverriddenWhileANodeOfItAnswers() throws IOException {
        moveClusterAwayFromCopiedDisks();
        stopNewNodes();
        deleteWatermarks();
        startNodes(OLD_NODES, "copy", OLD_NODES);
        TestCluster.waitUntil(
                "the fork accepts a write",
                () -> run(OLD_NODES, "put", PROFILE, "\"forked\"").exitCode() == 0);

        startNodes(List.of(4), "current", NEW_NODES);
        awaitStatus(OLD_NODES, "conflicts with this one");
        assertThat(run(OLD_NODES, "status").output()).doesNotContain("cluster recover");
        run(OLD_NODES, "cluster", "recover")
                .requireFailure(1, "a node with a later or conflicting history of this cluster answers");
        startNodes(List.of(5, 6), "current", NEW_NODES);

        awaitExitOfOldNodes();
        assertThat(run(NEW_NODES, "get", PROFILE).requireSuccess()).contains("new");
        assertThat(directory.resolve("copy/n1")).isDirectoryContaining("glob:**/quarantine-*");
        assertThat(directory.resolve("current/n4")).isDirectoryNotContaining("glob:**/quarantine-*");
    }

    @Test
    void restoredFirstDiskYieldsToOwnersThatWaitForItsVote() throws IOException {
        List<Integer> firstNode = List.of(1);
        startNodes(firstNode, "current", firstNode);
        run(firstNode, "cluster", "init").requireSuccess();
        run(firstNode, "put", PROFILE, "\"old\"").requireSuccess();
        killNodesAndCopyDisks();
        startNodes(OLD_NODES, "current", firstNode);
        OLD_NODES.forEach(number -> awaitStatus(firstNode, ports.getAddress(number)));
        run(OLD_NODES, "cluster", "wait").requireSuccess();
        run(OLD_NODES, "put", PROFILE, "\"new\"").requireSuccess();
        killNodes();
        deleteWatermarks();

        startNodes(firstNode, "copy", firstNode);
        TestCluster.waitUntil(
                "the fork serves", () -> run(firstNode, "get", PROFILE).exitCode() == 0);
        startNodes(List.of(2, 3), "current", OLD_NODES);

        TestCluster.waitUntil(
                "the valid history serves",
                () -> run(List.of(2, 3), "get", PROFILE).output().contains("\"new\""));
        assertThat(directory.resolve("copy/n1")).isDirectoryContaining("glob:**/quarantine-*");
    }

    private void moveClusterAwayFromCopiedDisks() throws IOException {
        startNodes(OLD_NODES, "current", OLD_NODES);
        run(OLD_NODES, "cluster", "init").requireSuccess();
        run(OLD_NODES, "put", PROFILE, "\"old\"").requireSuccess();
        killNodesAndCopyDisks();

        startNodes(List.of(1, 2, 3, 4, 5, 6), "current", OLD_NODES);
        TestCluster.waitUntil("the new nodes have joined", () -> {
            String status = run(OLD_NODES, "status").output();
            return NEW_NODES.stream().allMatch(number -> status.contains(ports.getAddress(number)));
        });
        run(NEW_NODES, "node", "remove", "n1", "n2", "n3").requireSuccess();
        awaitExitOfOldNodes();
        run(NEW_NODES, "put", PROFILE, "\"new\"").requireSuccess();
    }

    private void killNodesAndCopyDisks() throws IOException {
        try (ArcstoreClient client = connect(OLD_NODES)) {
            clusterId = client.getStatus().topology().getClusterId();
        }
        killNodes();
        runTool(
                "cp",
                "-a",
                directory.resolve("current").toString(),
                directory.resolve("copy").toString());
    }

    /** A clean stop stores the topology, so that the next start has no reason to contact the removed nodes. */
    private void stopNewNodes() throws IOException {
        signalNodes(NEW_NODES, "TERM");
        NEW_NODES.forEach(number -> processes.get(number).onExit().join());
    }

    /** Destroys the evidence in /dev/shm, as a reboot of the old nodes does. */
    private void deleteWatermarks() throws IOException {
        for (int number : OLD_NODES) {
            Files.delete(TestCluster.getWatermarkFile(clusterId, "n" + number));
        }
    }

    private void awaitExitOfOldNodes() {
        TestCluster.waitUntil(
                "the old nodes exit, since the valid history has removed them",
                () -> OLD_NODES.stream().map(processes::get).noneMatch(Process::isAlive));
    }

    private static void assertUnavailable(ArcstoreClient client) {
        assertThatThrownBy(() -> client.get(PROFILE))
                .isInstanceOfSatisfying(
                        ArcstoreException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.UNAVAILABLE));
    }

    private void awaitStatus(List<Integer> seeds, String expectedText) {
        TestCluster.waitUntil(
                "status shows '" + expectedText + "'",
                () -> run(seeds, "status").output().contains(expectedText));
    }

    private void startNodes(List<Integer> numbers, String parentName, List<Integer> seeds) throws IOException {
        for (int number : numbers) {
            List<String> arguments = List.of(
                    "node",
                    "run",
                    "--id=n" + number,
                    "--address=" + ports.getAddress(number),
                    "--data-directory=" + directory.resolve(parentName).resolve("n" + number),
                    formatSeeds(seeds),
                    "--memory=768m",
                    "--lazy-heap");
            processes.put(
                    number,
                    CommandResult.createBuilder(Map.of("ARCSTORE_TOKEN", TOKEN), arguments)
                            .redirectErrorStream(true)
                            .redirectOutput(ProcessBuilder.Redirect.appendTo(
                                    directory.resolve("n" + number + ".log").toFile()))
                            .start());
        }
    }

    private void killNodes() {
        processes.values().forEach(Process::destroyForcibly);
        processes.values().forEach(process -> process.onExit().join());
    }

    private void signalNodes(List<Integer> numbers, String signal) throws IOException {
        for (int number : numbers) {
            runTool(
                    "bash",
                    "-c",
                    "kill -" + signal + " " + processes.get(number).pid());
        }
    }

    private static void runTool(String... command) throws IOException {
        assertThat(new ProcessBuilder(command).start().onExit().join().exitValue())
                .isZero();
    }

    private CommandResult run(List<Integer> seeds, String... arguments) {
        return CommandResult.run(
                Map.of("ARCSTORE_TOKEN", TOKEN),
                Stream.concat(Stream.of(arguments), Stream.of(formatSeeds(seeds)))
                        .toList());
    }

    private ArcstoreClient connect(List<Integer> seeds) {
        return ArcstoreClient.connect(
                ClientOptions.of(listAddresses(seeds), TOKEN).withReadTimeout(Duration.ofSeconds(8)));
    }

    private String formatSeeds(List<Integer> seeds) {
        return "--seeds=" + String.join(",", listAddresses(seeds));
    }

    private List<String> listAddresses(List<Integer> numbers) {
        return numbers.stream().map(ports::getAddress).toList();
    }
}
