package io.arcstore.cli.admin;

import static io.arcstore.cli.TestCluster.LAUNCHER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.arcstore.cli.CommandResult;
import io.arcstore.cli.PortRange;
import io.arcstore.cli.TestCluster;
import io.arcstore.cli.data.GatewayClient;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.NodeReport;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Release;
import io.arcstore.routing.Operation;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs this build together with a real build of each previous release. {@code .ci/run} and {@code scripts/check-upgrade} build them. */
@EnabledIfSystemProperty(named = PreviousReleaseIT.LAUNCHER_PROPERTY, matches = ".+")
@ParameterizedClass
@MethodSource("listPreviousLaunchers")
class PreviousReleaseIT {
    static final String LAUNCHER_PROPERTY = "arcstore.previousLaunchers";

    private static final int ROOT_COUNT = 2000;
    private static final String[] ALL_NODES = {"n1", "n2", "n3", "n4"};

    @TempDir
    private static Path directory;

    @Parameter
    private Path previousLauncher;

    private final List<GatewayTraffic> gatewayTraffics = new ArrayList<>();

    @AutoClose
    private TestCluster cluster;

    @AutoClose
    private PortRange ports;

    private Process currentGateway;

    static Stream<Path> listPreviousLaunchers() {
        return Stream.of(System.getProperty(LAUNCHER_PROPERTY).split(",")).map(Path::of);
    }

    /** Each gateway serves one whole root and one that is split later. */
    @BeforeEach
    void startPreviousReleaseAndTraffic() throws IOException {
        cluster = TestCluster.startWithLauncher(previousLauncher, Files.createTempDirectory(directory, "cluster"), 3);
        ports = PortRange.reserve();
        currentGateway = cluster.createBuilder(LAUNCHER, "gateway", "run", "--port=" + ports.getPort(0))
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("current-gateway.log").toFile())
                .start();
        String token = runPrevious("token", "create", "application", "--role=write")
                .requireSuccess()
                .strip();
        String currentUrl = "http://" + ports.getAddress(0);
        try (GatewayClient gateway = new GatewayClient(currentUrl, token)) {
            TestCluster.waitUntil(
                    "the gateway of this build serves",
                    () -> catchThrowable(() -> gateway.fetchJson("GET", "/ready", "")) == null);
        }
        for (String kind : List.of("shoppers", "sellers")) {
            gatewayTraffics.add(new GatewayTraffic(cluster.getFile().gateway(), token, kind + "/previous"));
            gatewayTraffics.add(new GatewayTraffic(currentUrl, token, kind + "/current"));
        }
    }

    @AfterEach
    void stopTraffic() {
        gatewayTraffics.forEach(GatewayTraffic::close);
        if (currentGateway != null) {
            currentGateway.destroyForcibly();
        }
    }

    @Test
    void upgradeRollbackUpgradeAndFinalizationFailNoRequest() throws IOException {
        try (CheckedTraffic traffic = new CheckedTraffic(cluster, ROOT_COUNT)) {
            runPrevious("split", "sellers/previous/orders", "--stripes=3").requireSuccess();
            upgradeWhileArcsSplitAndMove();
            rollBack();
            cluster.restartNodes(LAUNCHER, ALL_NODES);
            finalizeUpgrade();

            List<Integer> pageCounts =
                    gatewayTraffics.stream().map(GatewayTraffic::stopAndVerify).toList();
            traffic.stopAndVerify();
            IO.println("Batches, each followed by a checked page: " + traffic.getWriteCount()
                    + " by the Java client, and " + pageCounts + " by the previous and the current gateway in turn.");
        }
        for (String nodeId : ALL_NODES) {
            assertThat(cluster.readLog(nodeId)).doesNotContain("unknown tag", " ERROR ", "Damaged file");
        }
        assertPreviousReleaseIsRefusedWithoutDamage();
    }

    private void assertPreviousReleaseIsRefusedWithoutDamage() throws IOException {
        cluster.stopNode("n2", "TERM");
        runPrevious("cluster", "start-node", "n2").requireFailure(1, "n2 exited");
        cluster.run("cluster", "start-node", "n2").requireSuccess();
        cluster.run("cluster", "wait").requireSuccess();
        cluster.run("cluster", "scrub").requireSuccess();
        try (Stream<Path> paths = Files.list(cluster.getDirectory().resolve("nodes"))) {
            assertThat(paths)
                    .allSatisfy(dataDirectory ->
                            assertThat(dataDirectory).isDirectoryNotContaining("glob:**/quarantine-*"));
        }
    }

    /** The new node runs the previous release, and gets its snapshots from both. */
    private void upgradeWhileArcsSplitAndMove() throws IOException {
        cluster.restartNodes(LAUNCHER, "n1", "n2");
        cluster.run("split", "sellers/current/orders", "--stripes=3").requireSuccess();
        runPrevious("cluster", "add").requireSuccess();
        cluster.run("cluster", "wait").requireSuccess();
        assertUpgradedNodes("n1", "n2");
        cluster.run("cluster", "finalize-upgrade").requireFailure(1, "node n3 runs release");
        // Release 0.3.1 would skip the selection, and return every document.
        cluster.run("read", "sellers/current/orders", "--count").requireFailure(1, "a count", "finalize-upgrade");
        cluster.run("scan", "sellers/*/orders/*").requireFailure(1, "a scan", "finalize-upgrade");
        cluster.run("get-many", "sellers/current/orders/1").requireSuccess();
        cluster.restartNodes(LAUNCHER, "n3", "n4");
        assertUpgradedNodes(ALL_NODES);
    }

    /** After the kill, the previous release replays a log that this build has written. */
    private void rollBack() throws IOException {
        runPrevious("node", "check-stop", "n1", "--wait=120").requireSuccess();
        cluster.stopNode("n1", "KILL");
        runPrevious("cluster", "start-node", "n1").requireSuccess();
        cluster.restartNodes(previousLauncher, "n2", "n3", "n4");
        assertUpgradedNodes();
        runPrevious("cluster", "scrub").requireSuccess();
    }

    private void finalizeUpgrade() throws IOException {
        assertThat(cluster.run("status", "--json").requireSuccess()).containsPattern("\"is_upgrade_pending\" ?: ?true");
        assertThat(countLoggedOutcomesAfterRefusal()).isPositive();
        assertNewOperationsAreRefusedByName();
        cluster.run("cluster", "finalize-upgrade").requireSuccess();
        cluster.run("read", "sellers/current/orders", "--count").requireSuccess();
        assertThat(incrementCounters()).isOne();
        assertThat(countLoggedOutcomesAfterRefusal()).isZero();
        cluster.run("token", "create", "prometheus", "--role=metrics").requireSuccess();
        assertThat(runPrevious("token", "list").requireSuccess()).contains("application");
        cluster.restartNodes(LAUNCHER, "n1", "n2");
        assertUpgradedNodes(ALL_NODES);
        assertThat(incrementCounters()).isEqualTo(2);
    }

    private void assertNewOperationsAreRefusedByName() throws IOException {
        assertThat(catchThrowable(this::incrementCounters)).hasMessageContaining("a transaction needs a feature");
        cluster.run("token", "create", "temporary", "--role=read", "--expires-in=1h")
                .requireFailure(1, "an expiry time needs a feature");
        cluster.run("increment", "users/1/visits", "/count").requireFailure(1, "'increment' needs a feature");
        cluster.run("delete", "users/1/visits", "--if", "[{\"field\":\"/n\",\"op\":\"exists\"}]")
                .requireFailure(1, "'if' needs a feature");
        try (GatewayClient gateway = new GatewayClient(
                "http://" + ports.getAddress(0), cluster.getFile().token())) {
            HttpResponse<String> refusal = gateway.sendRequest(
                    "POST",
                    "/v1/batch",
                    "{\"operations\":[{\"op\":\"get\",\"coordinate\":\"users/1\",\"if_exists\":true}]}");
            assertThat(refusal.statusCode()).isEqualTo(400);
            assertThat(refusal.body()).contains("'get' and 'if_exists' needs a feature");
        }
    }

    /** Runs one transaction over the roots of the gateways and many others, whose arcs must all log change sets. Returns its first sum. */
    private int incrementCounters() throws IOException {
        List<Operation> increments = Stream.concat(
                        Stream.of("sellers/previous", "sellers/current", "shoppers/previous", "shoppers/current"),
                        IntStream.range(0, 96).mapToObj(userId -> "users/" + userId))
                .map(root -> Operation.increment(root + "/visits", "/count", 1).createIfAbsent())
                .toList();
        try (ArcstoreClient client = cluster.connect()) {
            return client.executeTransaction(increments).getCounterValue(0).intValueExact();
        }
    }

    private long countLoggedOutcomesAfterRefusal() throws IOException {
        try (ArcstoreClient client = cluster.connect()) {
            long previousCount = sumLoggedOutcomes(client);
            assertThat(catchThrowable(() ->
                            client.batch(List.of(Operation.check("users/absent").ifVersion(1)))))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.CONDITION_FAILED);
            return sumLoggedOutcomes(client) - previousCount;
        }
    }

    private static long sumLoggedOutcomes(ArcstoreClient client) {
        return client.getStatus().nodes().stream()
                .mapToLong(node -> node.getCounters().getOrDefault("logged_outcomes", 0L))
                .sum();
    }

    private void assertUpgradedNodes(String... expectedIds) throws IOException {
        try (ArcstoreClient client = cluster.connect()) {
            TestCluster.waitUntil(
                    "every node answers",
                    () -> client.getStatus().nodes().stream().allMatch(NodeReport::isReachable));
            assertThat(client.getStatus().nodes())
                    .filteredOn(node -> Release.CURRENT.version().equals(node.getVersion()))
                    .map(node -> node.member().id())
                    .containsExactlyInAnyOrder(expectedIds);
        }
    }

    private CommandResult runPrevious(String... arguments) {
        return CommandResult.run(cluster.createBuilder(previousLauncher, arguments));
    }
}
