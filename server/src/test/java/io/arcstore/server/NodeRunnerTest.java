package io.arcstore.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.client.Addresses;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClientOptions;
import io.arcstore.model.ClusterSettings;
import io.arcstore.model.Member;
import io.arcstore.model.planner.InitialPlacement;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.ScrubRequest;
import io.arcstore.storage.DataDirectory;
import io.arcstore.storage.common.DurableFiles;
import io.arcstore.storage.log.SharedMemoryFile;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 90, unit = TimeUnit.SECONDS, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NodeRunnerTest {
    private final String clusterId = UUID.randomUUID().toString();
    private final Path watermarkFile = new SharedMemoryFile(Path.of("/dev/shm"), "n1").getFile(clusterId);

    @TempDir
    Path directory;

    private Member member;

    @BeforeEach
    void createStoppedNode() throws Exception {
        member = createMember();
        TestNode node = new TestNode(member, directory, List.of());
        createCluster(node);
        node.stopNode();
    }

    @AfterEach
    void deleteWatermark() throws IOException {
        Files.deleteIfExists(watermarkFile);
    }

    @Test
    void startThatIsRefusedForItsPortChangesNeitherTheWatermarkNorTheLog() throws IOException {
        try (ServerSocket otherProgram = new ServerSocket()) {
            otherProgram.bind(Addresses.resolveAddress(member.address()));

            assertRefusalChangesNothing(member, "cannot listen on");
        }
    }

    @Test
    void startThatIsRefusedForItsAddressChangesNeitherTheWatermarkNorTheLog() throws IOException {
        assertRefusalChangesNothing(createMember(), "belongs to the member at " + member.address());
    }

    /** The directory itself stands for a block-level snapshot, which differs from it in nothing. */
    @Test
    void copyThatItsSeedRefusesChangesNeitherTheWatermarkNorTheLog(@TempDir Path seedDirectory) throws Exception {
        Member seedMember = TestNodes.createMembers(2).stream()
                .filter(candidate -> !candidate.address().equals(member.address()))
                .findFirst()
                .orElseThrow();
        TestNode seed = new TestNode(seedMember, seedDirectory, List.of(), "another-root-token-of-the-test");
        try {
            assertRefusalChangesNothing(member, "cannot join through", seedMember.address());
        } finally {
            seed.stopNode();
        }
    }

    @Test
    void nodeRestartsEmptyAfterASecondLossOfItsStore(@TempDir Path removed) throws Exception {
        Path documents = directory.resolve("stores/documents");
        Files.move(documents, removed.resolve("documents"));
        TestNode node = new TestNode(member, directory, List.of());
        Files.move(DurableFiles.listFiles(directory, "quarantine-*").getFirst(), removed.resolve("quarantine"));
        deleteWatermark();
        createCluster(node);

        for (Path table : DurableFiles.listFiles(documents, "*.sst")) {
            Files.write(table, new byte[0]);
            for (Path copy : DurableFiles.listFiles(documents.resolve("copies"), table.getFileName() + "*")) {
                Files.write(copy, new byte[0]);
            }
        }
        assertThat(node.sendRequest(new ScrubRequest.VerifyFiles())).isInstanceOf(Response.ErrorResponse.class);

        TestNode.waitUntil(() -> node.sendRequest(new Request.GetNodeStatus()) instanceof Response.NodeStatus);
        node.stopNode();
        assertThat(DurableFiles.listFiles(directory, "quarantine-*")).hasSize(1);
    }

    @Test
    void storeThatIsDeletedUnderARunningNodeIsQuarantined(@TempDir Path removed) throws Exception {
        TestNode node = new TestNode(member, directory, List.of());
        node.getClient().put("users/2", new byte[] {'2'});

        Files.move(directory.resolve("stores/documents"), removed.resolve("documents"));
        assertThat(node.sendRequest(new ScrubRequest.VerifyFiles())).isInstanceOf(Response.ErrorResponse.class);

        waitUntilEmpty(node);
        node.stopNode();
        assertThat(DurableFiles.listFiles(directory, "quarantine-*")).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodeThatHasLostBothStoresRefusesANewCluster(boolean isRunning, @TempDir Path removed) throws Exception {
        if (!isRunning) {
            Files.move(directory.resolve("stores"), removed.resolve("stores"));
        }
        TestNode node = new TestNode(member, directory, List.of());
        if (isRunning) {
            Files.move(directory.resolve("stores"), removed.resolve("stores"));
            assertThat(node.sendRequest(new ScrubRequest.VerifyFiles())).isInstanceOf(Response.ErrorResponse.class);
        }
        waitUntilEmpty(node);

        Response response = node.sendRequest(new Request.DescribeNode());
        node.stopNode();

        assertThat(response)
                .isInstanceOfSatisfying(
                        Response.ErrorResponse.class,
                        error -> assertThat(error.message()).contains("would report those documents as absent"));
    }

    /** A salvage that races with the deletion of the stores fails with this message of RocksDB. */
    @Test
    void missingCurrentFileCountsAsAMissingFile() {
        IOException failure = new IOException("stores/documents/CURRENT: does not exist (create_if_missing is false)");

        assertThat(NodeRunner.isMissingFile(failure)).isTrue();
        assertThat(NodeRunner.isMissingFile(new IOException("Input/output error")))
                .isFalse();
    }

    @Test
    void reopeningOfTheStoresReleasesThePreviousServer(@TempDir Path removed) throws Exception {
        TestNode node = new TestNode(member, directory, List.of());
        long serverCount = countLiveServers();

        Files.move(directory.resolve("stores/documents"), removed.resolve("documents"));
        assertThat(node.sendRequest(new ScrubRequest.VerifyFiles())).isInstanceOf(Response.ErrorResponse.class);
        waitUntilEmpty(node);

        // Threads of the previous server can outlive its closing for a moment.
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(20);
        TestNode.waitUntil(() -> countLiveServers() <= serverCount || System.nanoTime() - deadlineNanos > 0);
        long finalServerCount = countLiveServers();
        node.stopNode();
        assertThat(finalServerCount).isPositive().isLessThanOrEqualTo(serverCount);
    }

    @Test
    void metricsIncludeTheProcessCountersOfTheStatus() throws Exception {
        Files.createDirectory(directory.resolve("quarantine-1"));
        TestNode node = new TestNode(member, directory, List.of());
        URLConnection connection =
                URI.create("http://" + member.address() + "/metrics").toURL().openConnection(Proxy.NO_PROXY);
        connection.setRequestProperty("Authorization", "Bearer " + TestNode.TOKEN);

        try (InputStream body = connection.getInputStream()) {
            assertThat(body)
                    .asString(StandardCharsets.UTF_8)
                    .contains(
                            "\narcstore_quarantine_directories 1.0\n",
                            "\narcstore_cpu_nanos_total ",
                            "\narcstore_heap_used_bytes ",
                            "\narcstore_resident_bytes ");
        } finally {
            node.stopNode();
        }
    }

    /** A message after the last sync could raise a term, whose loss makes the next start count as a reboot. */
    @Test
    void nodeHandlesNoInputBetweenItsFinalCheckpointAndItsExit() throws IOException {
        try (DataDirectory dataDirectory = DataDirectory.open(directory, member.id());
                NodeServer server =
                        new NodeServer(TestNode.createConfiguration(member, directory, List.of(), TestNode.TOKEN));
                ArcstoreClient client =
                        ArcstoreClient.open(ClientOptions.of(List.of(member.address()), TestNode.TOKEN))) {
            server.start(dataDirectory);
            TestNode.waitUntil(() -> client.callNode(member.address(), new Request.GetNodeStatus(), TestNode.TIMEOUT)
                    instanceof Response.NodeStatus);

            server.requestStop();
            server.awaitTermination();

            assertThat(client.callNode(member.address(), new Request.GetNodeStatus(), Duration.ofSeconds(1)))
                    .isInstanceOf(Response.ErrorResponse.class);
        }
    }

    private static void waitUntilEmpty(TestNode node) {
        TestNode.waitUntil(() -> node.sendRequest(new Request.GetNodeStatus()) instanceof Response.NodeStatus status
                && status.epoch() == 0);
    }

    /** Reads the class histogram, which runs a full garbage collection first. */
    private static long countLiveServers() {
        try {
            String histogram = (String) ManagementFactory.getPlatformMBeanServer()
                    .invoke(
                            new ObjectName("com.sun.management:type=DiagnosticCommand"),
                            "gcClassHistogram",
                            new Object[] {new String[0]},
                            new String[] {String[].class.getName()});
            Matcher row = Pattern.compile("(?m)(\\d+) +\\d+ +" + NodeServer.class.getName() + "$")
                    .matcher(histogram);
            return row.find() ? Long.parseLong(row.group(1)) : 0;
        } catch (JMException exception) {
            throw new IllegalStateException("cannot read the class histogram", exception);
        }
    }

    private void createCluster(TestNode node) {
        node.sendRequest(new Request.Initialize(InitialPlacement.create(
                        clusterId, ClusterSettings.DEFAULT.withReplicationFactor(1), List.of(member))))
                .requireType(Response.Done.class);
        node.getClient().put("users/1", new byte[] {'1'});
    }

    private void assertRefusalChangesNothing(Member refusedMember, String expectedMessage, String... seeds)
            throws IOException {
        byte[] watermark = Files.readAllBytes(watermarkFile);
        List<Path> logFiles = DurableFiles.listFiles(directory.resolve("stores/log"), "*");

        assertThatThrownBy(TestNode.createRunner(refusedMember, directory, List.of(seeds), TestNode.TOKEN)::runNode)
                .hasMessageContaining(expectedMessage);

        assertThat(watermarkFile).hasBinaryContent(watermark);
        assertThat(DurableFiles.listFiles(directory.resolve("stores/log"), "*")).hasSameElementsAs(logFiles);
    }

    private static Member createMember() throws IOException {
        return new Member("n1", TestNode.findFreeAddress(), "z1", "n1", 1, false);
    }
}
