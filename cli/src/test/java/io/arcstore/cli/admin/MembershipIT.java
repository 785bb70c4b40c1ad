package io.arcstore.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.arcstore.cli.TestCluster;
import io.arcstore.cli.data.GatewayClient;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClusterStatus;
import io.arcstore.client.Location;
import io.arcstore.model.Arc;
import io.arcstore.model.ClusterState;
import io.arcstore.model.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Changes of the members on real processes under load. journal/migration.md has the properties for full-size runs. */
class MembershipIT {
    private static final int NODE_COUNT = Integer.getInteger("arcstore.membership.nodes", 3);
    private static final int ROOT_COUNT = Integer.getInteger("arcstore.membership.roots", 10_000);

    @TempDir
    Path directory;

    @Test
    void growthMovesTheMinimumAndFailsNoRequest() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, NODE_COUNT);
                ArcstoreClient client = cluster.connect();
                CheckedTraffic traffic = new CheckedTraffic(cluster, ROOT_COUNT)) {
            long recordCount = 3L * ROOT_COUNT * CheckedTraffic.ORDERS_PER_ROOT;
            cluster.run("cluster", "set", "--migration-bytes-per-second=1024").requireSuccess();
            cluster.run("cluster", "add").requireSuccess();
            TestCluster.waitUntil("the copy starts", () -> sumMigratedBytes(client.getStatus()) > 0);
            long backlogRecords = client.getStatus().getBacklogRecords();

            cluster.run("cluster", "set", "--migration-bytes-per-second=268435456")
                    .requireSuccess();
            cluster.run("cluster", "wait").requireSuccess();

            double twoNodeShare = traffic.stopAndVerify();
            ClusterStatus status = client.getStatus();
            LongSummaryStatistics bytes = status.nodes().stream()
                    .mapToLong(node -> node.getUsage().byteCount())
                    .summaryStatistics();
            System.out.printf(
                    "backlog %d records, %d writes, %d bytes moved, stored bytes %s, two-node reads %.4f%n",
                    backlogRecords, traffic.getWriteCount(), sumMigratedBytes(status), bytes, twoNodeShare);
            assertThat(backlogRecords).isCloseTo(recordCount / (NODE_COUNT + 1), withinPercentage(5));
            assertThat((double) sumMigratedBytes(status)).isLessThanOrEqualTo(1.05 * bytes.getAverage());
            assertThat((double) bytes.getMin()).isCloseTo(bytes.getAverage(), withinPercentage(5));
            assertThat((double) bytes.getMax()).isCloseTo(bytes.getAverage(), withinPercentage(5));
            assertThat(status.nodes().stream()
                            .mapToLong(node -> node.getUsage().documentCount())
                            .sum())
                    .isEqualTo(recordCount);
            // A slow answer is hedged to a third node, so each root needs only one read without that.
            IntStream.range(0, 200)
                    .forEach(root -> TestCluster.waitUntil(
                            "a page touches two nodes",
                            () -> traffic.checkRoot(root).nodes().size() == 2));
        }
    }

    @Test
    void restartingAndThenReplacingEveryNodeFailsNoRequest() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, NODE_COUNT);
                CheckedTraffic traffic = new CheckedTraffic(cluster, ROOT_COUNT)) {
            List<String> originalIds = IntStream.rangeClosed(1, NODE_COUNT)
                    .mapToObj(number -> "n" + number)
                    .toList();
            for (String nodeId : originalIds) {
                cluster.run("node", "check-stop", nodeId, "--wait=120").requireSuccess();
                cluster.signalNode(nodeId, "TERM");
                cluster.run("cluster", "start-node", nodeId).requireSuccess();
            }
            for (int number = 1; number <= NODE_COUNT; number++) {
                cluster.run("cluster", "add").requireSuccess();
                cluster.run("node", "replace", "n" + number, "n" + (NODE_COUNT + number))
                        .requireSuccess();
            }

            traffic.stopAndVerify();
            System.out.println(traffic.getWriteCount() + " writes and as many reads");
            try (ArcstoreClient client = cluster.connect()) {
                Topology topology = ControllerCalls.fetchLatestTopology(client);
                assertThat(topology.getCluster().removedNodeIds()).isEqualTo(originalIds);
                assertThat(topology.getPlacements())
                        .allMatch(row -> Collections.disjoint(row.getInvolvedNodes(), originalIds));
            }
        }
    }

    @Test
    void idleGatewayFollowsTheReplacementOfEveryNode() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, NODE_COUNT);
                GatewayClient gateway = new GatewayClient(cluster.getFile())) {
            gateway.fetchJson("PUT", "/v1/documents/users/1", "7");
            for (int number = 1; number <= NODE_COUNT; number++) {
                cluster.run("cluster", "add").requireSuccess();
                cluster.run("node", "replace", "n" + number, "n" + (NODE_COUNT + number))
                        .requireSuccess();
            }
            assertThat(gateway.fetchJson("GET", "/v1/documents/users/1", "").asInt())
                    .isEqualTo(7);
        }
    }

    @Test
    void arcsServeAndFailOverWithoutTheControllerAndRecoverFromLostNodes() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, 6);
                ArcstoreClient client = cluster.connect()) {
            // A repeated first election of the controller is recorded as a recovery, so this need not be the state of
            // epoch 1.
            ClusterState initialState =
                    ControllerCalls.fetchLatestTopology(client).getCluster();
            cluster.run("node", "remove", "n1", "n2", "n3", "n4").requireFailure(1, "too few nodes");
            cluster.run("node", "replace", "n1", "n9").requireFailure(1, "unknown node n9");
            // A refusal raises only the epoch, which voids the other copies of its request.
            assertThat(ControllerCalls.fetchLatestTopology(client)
                            .getCluster()
                            .withUpdatedEpoch(initialState.updatedEpoch()))
                    .isEqualTo(initialState);
            List<String> roots =
                    IntStream.range(0, 200).mapToObj(index -> "users/" + index).toList();
            roots.forEach(root -> client.put(root, "1".getBytes(UTF_8)));
            List<String> lostIds = client.fetchTopology()
                    .getPlacement(Arc.CONTROLLER_ID)
                    .arc()
                    .owners()
                    .subList(0, 2);
            String root = roots.stream()
                    .filter(candidate ->
                            Collections.disjoint(locateArc(client, candidate).owners(), lostIds))
                    .findFirst()
                    .orElseThrow();
            String leaderId = TestCluster.waitForLeader(client, root);

            for (String nodeId : List.of(lostIds.get(0), lostIds.get(1), leaderId)) {
                cluster.signalNode(nodeId, "KILL");
                long version = client.put(root, "2".getBytes(UTF_8));
                assertThat(client.get(root).orElseThrow().getVersion()).isEqualTo(version);
            }

            cluster.run("cluster", "start-node", leaderId).requireSuccess();
            cluster.run("cluster", "recover", "--lost", leaderId).requireFailure(1, "is reachable");
            cluster.run("cluster", "recover", "--lost", String.join(",", lostIds))
                    .requireFailure(1, "empty data directory");
            Files.move(directory.resolve("nodes").resolve(lostIds.get(0)), directory.resolve("lost-disk"));
            cluster.run("cluster", "start-node", lostIds.get(0)).requireSuccess();
            cluster.run("cluster", "recover", "--lost", lostIds.get(1)).requireSuccess();
            cluster.run("node", "remove", lostIds.get(1)).requireSuccess();
            assertThat(cluster.getFile().nodes())
                    .hasSize(5)
                    .noneMatch(node -> node.id().equals(lostIds.get(1)));
            assertThat(roots).allMatch(coordinate -> client.get(coordinate).isPresent());
        }
    }

    private static Location.ArcLocation locateArc(ArcstoreClient client, String root) {
        return client.locate(root).arcs().getFirst();
    }

    private static long sumMigratedBytes(ClusterStatus status) {
        return status.nodes().stream()
                .mapToLong(node -> node.getCounters().getOrDefault("migrated_bytes_in", 0L))
                .sum();
    }
}
