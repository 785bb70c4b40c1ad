package io.arcstore.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.cli.CommandResult;
import io.arcstore.cli.TestCluster;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Drain and resume on real processes. The fault harness adds the peer that is cut off, and clients on old epochs. */
class DrainIT {
    private static final byte[] JSON = ("\"" + "x".repeat(4000) + "\"").getBytes(UTF_8);
    private static final List<String> ROOTS =
            IntStream.range(0, 100).mapToObj(index -> "users/" + index).toList();

    @Test
    void theFencesHoldAndResumeWaitsForEveryPeerAndTheBacklog(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, 4);
                ArcstoreClient client = cluster.connect()) {
            ROOTS.forEach(root -> client.put(root, JSON));
            List<String> fencedRoots = ROOTS.stream()
                    .filter(root ->
                            client.locate(root).arcs().getFirst().owners().contains("n1"))
                    .toList();

            cluster.signalNode("n2", "STOP");
            assertThat(cluster.run("drain", "n1").requireSuccess())
                    .contains("block resume until they do: n2", "Not safe to stop");
            assertOnlyTheseRootsAreFenced(client, fencedRoots);
            assertResumeIsBlocked(cluster, "n2", "unreachable");
            cluster.signalNode("n2", "CONT");
            waitUntilResumed(cluster, client);

            cluster.signalNode("n1", "STOP");
            cluster.run("drain", "n1").requireSuccess();
            assertResumeIsBlocked(cluster, "n1", "unreachable");
            for (String nodeId : List.of("n1", "n2", "n3", "n4")) {
                cluster.signalNode(nodeId, "KILL");
            }
            cluster.run("cluster", "start").requireSuccess();
            assertOnlyTheseRootsAreFenced(client, fencedRoots);

            cluster.run("node", "check-stop", "n1", "--wait=120").requireSuccess();
            cluster.signalNode("n1", "KILL");
            cluster.run("cluster", "set", "--migration-bytes-per-second=1024").requireSuccess();
            cluster.run("cluster", "add").requireSuccess();
            cluster.run("node", "replace", "n1", "n5", "--no-wait").requireSuccess();
            TestCluster.waitUntil(
                    "n5 copies",
                    () -> client.getStatus().nodes().getLast().getUsage().byteCount() > 0);
            assertResumeIsBlocked(cluster, "n5", "migration backlog");
            cluster.run("cluster", "set", "--migration-bytes-per-second=268435456")
                    .requireSuccess();
            cluster.run("cluster", "wait").requireSuccess();
            assertOnlyTheseRootsAreFenced(client, fencedRoots);
            waitUntilResumed(cluster, client);
        }
    }

    private static void waitUntilResumed(TestCluster cluster, ArcstoreClient client) {
        TestCluster.waitUntil("resume succeeds", () -> cluster.run("resume").exitCode() == 0);
        assertOnlyTheseRootsAreFenced(client, List.of());
    }

    private static void assertOnlyTheseRootsAreFenced(ArcstoreClient client, List<String> fencedRoots) {
        assertThat(fencedRoots).hasSizeLessThan(ROOTS.size());
        for (String root : ROOTS) {
            long version = client.get(root).orElseThrow().getVersion();
            if (fencedRoots.contains(root)) {
                assertThatThrownBy(() -> client.put(root, JSON))
                        .isInstanceOfSatisfying(
                                ArcstoreException.class,
                                failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.DRAINING));
                assertThat(client.get(root).orElseThrow().getVersion()).isEqualTo(version);
            } else {
                assertThat(client.put(root, JSON)).isGreaterThan(version);
            }
        }
    }

    private static void assertResumeIsBlocked(TestCluster cluster, String nodeId, String reason) {
        CommandResult result = cluster.run("resume", "--json");
        JsonNode body = JsonMapper.shared().readTree(result.output());
        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(body.path("error").asString()).isEqualTo("RESUME_REFUSED");
        assertThat(body.path("blockers").values())
                .anyMatch(blocker -> blocker.path("node").asString().equals(nodeId)
                        && blocker.path("reason").asString().contains(reason));
    }
}
