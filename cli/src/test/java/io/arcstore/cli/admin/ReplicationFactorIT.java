package io.arcstore.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.TestCluster;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.Arc;
import io.arcstore.model.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Changes of the replication factor on real processes under load. */
class ReplicationFactorIT {
    private static final int ROOT_COUNT = 500;

    @TempDir
    Path directory;

    @Test
    void singleNodeThatGrowsToThreeCanThenBeLost() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, 1);
                CheckedTraffic traffic = new CheckedTraffic(cluster, ROOT_COUNT)) {
            cluster.run("cluster", "set", "--replication-factor=3").requireFailure(1, "too few nodes");
            cluster.run("cluster", "set", "--replication-factor=2").requireFailure(1, "expected 1, 3 or 5");

            cluster.run("cluster", "add", "--nodes=2").requireSuccess();
            waitAndAssertOwnerCount(cluster, 3);
            traffic.stopAndVerify();
            cluster.signalNode("n1", "KILL");

            IntStream.range(0, ROOT_COUNT).forEach(traffic::checkRoot);
            cluster.run("put", "users/1/profile", "{}").requireSuccess();
            cluster.run("cluster", "set", "--rebuild-delay-millis=900000").requireSuccess();
        }
    }

    @Test
    void explicitFactorStaysUntilItIsSet() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, 1, "--replication-factor=1");
                CheckedTraffic traffic = new CheckedTraffic(cluster, ROOT_COUNT)) {
            cluster.run("cluster", "add", "--nodes=2").requireSuccess();
            waitAndAssertOwnerCount(cluster, 1);

            for (int factor : new int[] {3, 1}) {
                cluster.run("cluster", "set", "--replication-factor=" + factor).requireSuccess();
                waitAndAssertOwnerCount(cluster, factor);
            }
            traffic.stopAndVerify();
        }
    }

    private static void waitAndAssertOwnerCount(TestCluster cluster, int expectedCount) throws IOException {
        cluster.run("cluster", "wait").requireSuccess();
        try (ArcstoreClient client = cluster.connect()) {
            Topology topology = ControllerCalls.fetchLatestTopology(client);
            assertThat(topology.getSettings().replicationFactor()).isEqualTo(expectedCount);
            assertThat(topology.getPlacements())
                    .allMatch(row ->
                            row.arc().owners().size() == (row.arc().id() == Arc.CONTROLLER_ID ? 3 : expectedCount));
        }
    }
}
