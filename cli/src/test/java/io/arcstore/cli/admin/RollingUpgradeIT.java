package io.arcstore.cli.admin;

import static io.arcstore.cli.TestCluster.LAUNCHER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.arcstore.cli.CommandResult;
import io.arcstore.cli.PortRange;
import io.arcstore.cli.TestCluster;
import io.arcstore.cli.data.GatewayClient;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClusterStatus;
import io.arcstore.client.NodeReport;
import io.arcstore.model.AccessToken;
import io.arcstore.model.Release;
import io.arcstore.node.state.Command;
import io.arcstore.protocol.NodeHealth;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import io.arcstore.raft.RaftMessage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs this build together with a next release that differs in messages, a command and a stored field. */
class RollingUpgradeIT {
    private static final String FINALIZE_HINT = "cluster finalize-upgrade";
    private static final String SPLIT_ROOT = "sellers/1";
    private static final int ROOT_COUNT = 200;

    @TempDir
    private static Path directory;

    @AutoClose
    private TestCluster cluster;

    @AutoClose
    private ArcstoreClient client;

    @AutoClose
    private PortRange ports;

    private Process nextGatewayProcess;
    private Path nextLauncher;
    private volatile boolean isLoadStopped;

    @BeforeEach
    void startCluster() throws IOException {
        nextLauncher = new NextRelease(directory.resolve("next"))
                .replaceVariant(PeerMessage.StatusQuery.class)
                .replaceVariant(Command.BeginComparison.class)
                .addStoredField(AccessToken.class)
                .addIgnorableField(Request.Read.class)
                .addIgnorableField(Scan.class)
                .addIgnorableField(Response.ReadResult.class)
                .addIgnorableField(RaftMessage.Append.class)
                .addIgnorableField(NodeHealth.class)
                .buildLauncher();
        cluster = TestCluster.start(directory.resolve("cluster"), 3);
        client = cluster.connect();
        ports = PortRange.reserve();
        nextGatewayProcess = cluster.createBuilder(nextLauncher, "gateway", "run", "--port=" + ports.getPort(0))
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("next-gateway.log").toFile())
                .start();
        cluster.run("split", SPLIT_ROOT + "/orders", "--at=5").requireSuccess();
    }

    @AfterEach
    void stopNextGateway() {
        if (nextGatewayProcess != null) {
            nextGatewayProcess.destroyForcibly();
        }
    }

    @Test
    void upgradeRollbackUpgradeAndFinalizationFailNoRequest() throws IOException {
        String oldToken = cluster.run("token", "create", "old", "--role=read")
                .requireSuccess()
                .strip();
        try (CheckedTraffic traffic = new CheckedTraffic(cluster, ROOT_COUNT);
                GatewayClient gateway = new GatewayClient(cluster.getFile().gateway(), oldToken);
                GatewayClient nextGateway = new GatewayClient("http://" + ports.getAddress(0), oldToken)) {
            TestCluster.waitUntil(
                    "the second gateway serves", () -> catchThrowable(() -> readPage(nextGateway, 0)) == null);
            CompletableFuture<Integer> pageCount = CompletableFuture.supplyAsync(
                    () -> readPagesUntilStopped(gateway, nextGateway), Thread::startVirtualThread);

            cluster.restartNodes(nextLauncher, "n1", "n2");
            assertThat(gateway.fetchJson("GET", "/v1/status", "").get("nodes").findValuesAsString("version"))
                    .containsExactly(NextRelease.VERSION, NextRelease.VERSION, Release.CURRENT.version());
            runNext("cluster", "finalize-upgrade")
                    .requireFailure(1, "node n3 runs release " + Release.CURRENT.version());
            cluster.restartNodes(nextLauncher, "n3");
            assertNewFormatsAreRefused();

            cluster.restartNodes(LAUNCHER, "n1", "n2", "n3");
            assertThat(client.getStatus().isUpgradePending()).isFalse();
            runNext("token", "create", "new", "--role=read").requireFailure(1, FINALIZE_HINT);

            cluster.restartNodes(nextLauncher, "n1", "n2", "n3");
            runNext("cluster", "finalize-upgrade").requireSuccess();
            runNext("cluster", "scrub").requireSuccess();
            client.deleteSubtree(SPLIT_ROOT);
            String newToken = runNext("token", "create", "new", "--role=read")
                    .requireSuccess()
                    .strip();
            assertPreviousReleaseIsRefused();
            try (GatewayClient withNewToken =
                    new GatewayClient(cluster.getFile().gateway(), newToken)) {
                readPage(withNewToken, 0);
            }

            isLoadStopped = true;
            assertThat(pageCount.join()).isPositive();
            traffic.stopAndVerify();
        }
        ClusterStatus status = client.getStatus();
        assertThat(status.isUpgradePending()).isFalse();
        for (NodeReport node : status.nodes()) {
            assertThat(node.getVersion()).isEqualTo(NextRelease.VERSION);
            assertThat(cluster.readLog(node.member().id())).doesNotContain("unknown tag");
        }
        assertThat(CommandResult.run(Map.of(), List.of("--version")).requireSuccess())
                .contains(Release.CURRENT.version());
    }

    private void assertNewFormatsAreRefused() {
        assertThat(cluster.run("status").requireSuccess()).contains(NextRelease.VERSION, FINALIZE_HINT);
        runNext("token", "create", "new", "--role=read").requireFailure(1, FINALIZE_HINT);
        CommandResult scrub = runNext("cluster", "scrub");
        assertThat(scrub.exitCode()).isOne();
        assertThat(scrub.output()).contains(FINALIZE_HINT);
    }

    private void assertPreviousReleaseIsRefused() throws IOException {
        cluster.stopNode("n2", "TERM");
        cluster.run("cluster", "start-node", "n2").requireFailure(1, "the cluster was finalized");
        runNext("cluster", "start-node", "n2").requireSuccess();

        CommandResult.run(
                        Map.of("ARCSTORE_TOKEN", cluster.getFile().token()),
                        List.of(
                                "node",
                                "run",
                                "--id=n4",
                                "--memory=768m",
                                "--data-directory=" + directory.resolve("n4"),
                                "--address=" + ports.getAddress(1),
                                "--seeds=" + cluster.getNode("n1").address()))
                .requireFailure(1, "cannot join", "the cluster was finalized");
        assertThat(client.getStatus().nodes()).hasSize(3);
    }

    private CommandResult runNext(String... arguments) {
        return CommandResult.run(cluster.createBuilder(nextLauncher, arguments));
    }

    private int readPagesUntilStopped(GatewayClient gateway, GatewayClient nextGateway) {
        int pageCount = 0;
        for (; !isLoadStopped; pageCount++) {
            readPage(gateway, pageCount % ROOT_COUNT);
            readPage(nextGateway, pageCount % ROOT_COUNT);
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(5));
        }
        return pageCount;
    }

    private static void readPage(GatewayClient gateway, int root) {
        assertThat(gateway.fetchJson("POST", "/v1/read", "{\"coordinate\":\"users/" + root + "\"}")
                        .at("/subrings/0/documents"))
                .hasSize(CheckedTraffic.ORDERS_PER_ROOT);
    }
}
