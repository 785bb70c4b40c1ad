package io.arcstore.cli.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.TestCluster;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.Arc;
import io.arcstore.model.Coordinate;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reboots every node but an owner of the controller. */
class PowerCutIT {
    private static final List<String> ROOTS =
            IntStream.range(0, 100).mapToObj(index -> "users/" + index).toList();

    @TempDir
    Path directory;

    @Test
    void arcsWithAllOwnersServeAndTheCommandFromStatusContinuesTheOthers() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"), 4)) {
            Topology topology = writeRoots(cluster);
            String missingId = cutPower(cluster, topology);

            try (ArcstoreClient client = cluster.connect()) {
                List<String> servedRoots = ROOTS.stream()
                        .filter(root -> !listOwners(topology, root).contains(missingId))
                        .toList();
                assertThat(servedRoots)
                        .isNotEmpty()
                        .allMatch(root -> client.get(root).isPresent());
                servedRoots.forEach(client::delete);
                assertThat(cluster.run("status").requireSuccess())
                        .contains("arcs wait for " + missingId + ": 0 (the controller), ")
                        .contains("  arcstore cluster recover --lost " + missingId + "\n");

                cluster.run("cluster", "recover", "--lost", missingId).requireSuccess();

                assertThat(ROOTS).filteredOn(root -> client.get(root).isEmpty()).isEqualTo(servedRoots);
            }
        }
    }

    @Test
    void settingContinuesTheArcsThatLackAnOwner() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"), 3)) {
            assertThat(cluster.run("cluster", "set").requireSuccess()).containsPattern("auto_recovery_delay_millis +0");
            assertThat(cluster.run("cluster", "set", "--auto-recovery-delay-millis=1000")
                            .requireSuccess())
                    .containsPattern("auto_recovery_delay_millis +1000");
            cutPower(cluster, writeRoots(cluster));

            try (ArcstoreClient client = cluster.connect()) {
                assertThat(ROOTS).allMatch(root -> client.get(root).isPresent());
            }
        }
    }

    private static Topology writeRoots(TestCluster cluster) throws IOException {
        cluster.run("cluster", "wait").requireSuccess();
        try (ArcstoreClient client = cluster.connect()) {
            ROOTS.forEach(root -> client.put(root, "1".getBytes(UTF_8)));
            return client.fetchTopology();
        }
    }

    /** Returns the node that stays down. All nodes are paused first, so that none outlives another. */
    private static String cutPower(TestCluster cluster, Topology topology) throws IOException {
        String missingId =
                topology.getPlacement(Arc.CONTROLLER_ID).arc().owners().getFirst();
        List<String> nodeIds = topology.getCluster().members().stream()
                .map(member -> member.id())
                .toList();
        for (String nodeId : nodeIds) {
            cluster.signalNode(nodeId, "STOP");
        }
        for (String nodeId : nodeIds) {
            cluster.signalNode(nodeId, "KILL");
            Files.delete(TestCluster.getWatermarkFile(topology.getClusterId(), nodeId));
        }
        for (String nodeId : nodeIds) {
            if (!nodeId.equals(missingId)) {
                cluster.run("cluster", "start-node", nodeId).requireSuccess();
            }
        }
        return missingId;
    }

    private static List<String> listOwners(Topology topology, String root) {
        return Objects.requireNonNull(topology.getArcIndex()
                        .findContaining(PositionCodec.encode(
                                Coordinate.parse(root), topology.getSettings().rootDepths())))
                .owners();
    }
}
