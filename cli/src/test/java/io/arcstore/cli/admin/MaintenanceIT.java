package io.arcstore.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.TestCluster;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClusterStatus;
import io.arcstore.server.health.StatusSummary;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The maintenance and the loss of a zone, on six real processes in three zones. */
class MaintenanceIT {
    private static final int ROOT_COUNT = 300;

    /** It includes the first leader of the controller. */
    private static final List<String> FIRST_ZONE = List.of("n1", "n4");

    private static final List<String> SECOND_ZONE = List.of("n2", "n5");

    @TempDir
    Path directory;

    @Test
    void zoneIsRebootedWithoutAFailedRequestAndAnotherIsRebuiltOnlyOnRequest() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, 6, "--zones=3");
                ArcstoreClient client = cluster.connect();
                CheckedTraffic traffic = new CheckedTraffic(cluster, ROOT_COUNT)) {
            rebootFirstZone(cluster, client);
            traffic.stopAndVerify();

            cluster.run("cluster", "rebuild", "--zone=z2").requireFailure(1, "zone z2 is not stopped");
            for (String nodeId : SECOND_ZONE) {
                cluster.signalNode(nodeId, "KILL");
            }
            TestCluster.waitUntil("the controller reports the outage", () -> countDownZones(client.getStatus()) == 1);
            assertThat(cluster.run("status").requireSuccess()).contains("Zone z2 is down");
            cluster.run("maintenance", "start", "n3", "--wait=0").requireFailure(1, "Not safe to stop");
            cluster.run("cluster", "rebuild", "--zone=z2").requireSuccess();

            assertThat(ControllerCalls.fetchLatestTopology(client).getPlacements())
                    .allMatch(row -> Collections.disjoint(row.arc().owners(), SECOND_ZONE));
            IntStream.range(0, ROOT_COUNT).forEach(traffic::checkRoot);
        }
    }

    private static void rebootFirstZone(TestCluster cluster, ArcstoreClient client) throws IOException {
        cluster.run("maintenance", "start", "--zone=z1", "--duration=10").requireFailure(2, "is not a duration");
        cluster.run("maintenance", "start", "--zone=z1", "--duration=1h30m", "--wait=120")
                .requireSuccess();
        assertThat(countFirstZoneLeaders(client.getStatus())).isZero();
        cluster.run("maintenance", "start", "--zone=z2", "--wait=0").requireFailure(1, "In maintenance: n1, n4");
        cluster.run("node", "check-stop", "n2").requireFailure(1, "");

        for (String nodeId : FIRST_ZONE) {
            cluster.signalNode(nodeId, "KILL");
            Files.delete(TestCluster.getWatermarkFile(client.fetchTopology().getClusterId(), nodeId));
        }
        for (String nodeId : FIRST_ZONE) {
            cluster.run("cluster", "start-node", nodeId).requireSuccess();
        }
        cluster.run("maintenance", "end").requireSuccess();

        TestCluster.waitUntil("the zone leads again", () -> countFirstZoneLeaders(client.getStatus()) > 0);
        cluster.run("node", "check-stop", "--zone=z2", "--wait=120").requireSuccess();
    }

    private static long countFirstZoneLeaders(ClusterStatus status) {
        return status.nodes().stream()
                .filter(node -> FIRST_ZONE.contains(node.member().id()))
                .mapToLong(StatusSummary::countLeaders)
                .sum();
    }

    private static long countDownZones(ClusterStatus status) {
        return status.nodes().stream()
                .mapToLong(node -> node.getCounters().getOrDefault("down_zones", 0L))
                .sum();
    }
}
