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
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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
        cluster.restartNodes(LAUNCHER, "n3", "n4");
        assertUpgradedNodes(ALL_NODES);
    }

    /** After the kill, the previous release replays a log that this build has written. */
    private void rollBack() throws IOException {
        cluster.stopNode("n1", "KILL");
        runPrevious("cluster", "start-node", "n1").requireSuccess();
        cluster.restartNodes(previousLauncher, "n2", "n3", "n4");
        assertUpgradedNodes();
        runPrevious("cluster", "scrub").requireSuccess();
    }

    private void finalizeUpgrade() throws IOException {
        assertThat(cluster.run("status", "--json").requireSuccess()).containsPattern("\"is_upgrade_pending\" ?: ?true");
        if (runPrevious("--version").requireSuccess().contains("0.2.0")) {
            cluster.run("token", "create", "prometheus", "--role=metrics")
                    .requireFailure(1, "cluster finalize-upgrade");
        }
        assertThat(countLoggedOutcomesAfterRefusal()).isPositive();
        cluster.run("cluster", "finalize-upgrade").requireSuccess();
        assertThat(countLoggedOutcomesAfterRefusal()).isPositive();
        cluster.run("token", "create", "prometheus", "--role=metrics").requireSuccess();
        assertThat(runPrevious("token", "list").requireSuccess()).contains("application");
        cluster.restartNodes(LAUNCHER, "n1", "n2");
        assertUpgradedNodes(ALL_NODES);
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
