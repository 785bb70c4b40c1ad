package io.arcstore.cli.cluster;

import io.arcstore.cli.CommandResult;
import io.arcstore.cli.TestCluster;
import io.arcstore.client.options.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StartAfterRemovalIT {
    @Test
    void startDoesNotTrustATopologyFromBeforeTheRemoval(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"), 5)) {
            ProcessHandle removed =
                    ProcessHandle.of(cluster.getNode("n4").pid()).orElseThrow();
            cluster.stopNode("n5", "TERM");
            cluster.run("cluster", "set", "--rebuild-delay-millis", "1000").requireSuccess();
            cluster.run("node", "remove", "n4", "--no-wait").requireSuccess();
            TestCluster.waitUntil("n4 exits", () -> Processes.hasExited(removed));
            List<String> currentNodeIds = List.of("n1", "n2", "n3");
            for (String nodeId : currentNodeIds) {
                cluster.signalNode(nodeId, "STOP");
            }

            CompletableFuture<CommandResult> start =
                    CompletableFuture.supplyAsync(() -> cluster.run("cluster", "start"), Thread::startVirtualThread);
            Polling.waitUntil(Duration.ofSeconds(20), start::isDone);
            for (String nodeId : currentNodeIds) {
                cluster.signalNode(nodeId, "CONT");
            }

            start.join().requireSuccess();
            cluster.run("put", "users/1", "1").requireSuccess();
        }
    }

    @Test
    void startForgetsANodeThatWasRemovedBeforeACrash(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"), 4)) {
            ProcessHandle removed =
                    ProcessHandle.of(cluster.getNode("n4").pid()).orElseThrow();
            cluster.run("node", "remove", "n4", "--no-wait").requireSuccess();
            TestCluster.waitUntil("n4 exits", () -> Processes.hasExited(removed));
            for (String nodeId : List.of("n1", "n2", "n3")) {
                cluster.signalNode(nodeId, "KILL");
            }
            cluster.run("cluster", "start").requireSuccess();
            cluster.run("put", "users/1", "1").requireSuccess();
        }
    }

    /** Without their process ids, the command asks no node directly, which has the effect of nodes that answer late. */
    @Test
    void additionReusesNoRemovedIdIfOnlyTheControllerAnswers(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, 2, "--replication-factor=1")) {
            ProcessHandle removed =
                    ProcessHandle.of(cluster.getNode("n2").pid()).orElseThrow();
            cluster.run("node", "remove", "n2").requireSuccess();
            TestCluster.waitUntil("n2 exits", () -> Processes.hasExited(removed));
            cluster.run("cluster", "start").requireSuccess();
            Path file = directory.resolve(ClusterFile.FILE_NAME);
            String content = Files.readString(file);
            Files.writeString(file, content.replaceAll("\"pid\":\\d+", "\"pid\":" + removed.pid()));

            try {
                cluster.run("cluster", "add", "--dry-run").requireSuccess();
            } finally {
                Files.writeString(file, content);
            }
        }
    }
}
