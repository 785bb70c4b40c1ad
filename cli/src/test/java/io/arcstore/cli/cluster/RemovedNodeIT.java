package io.arcstore.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.CommandResult;
import io.arcstore.cli.TestCluster;
import io.arcstore.client.options.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RemovedNodeIT {
    @Test
    void removedNodeAdvisesADeletionOnlyWithoutSavedOrQuarantinedFiles(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, 6)) {
            Path savedDirectory = createDirectory(cluster, "n4", "saved");
            Path quarantine = createDirectory(cluster, "n5", "quarantine-1");
            cluster.restartNodes(TestCluster.LAUNCHER, "n5");
            List<ProcessHandle> processes = cluster.getFile().nodes().stream()
                    .filter(node -> List.of("n4", "n5", "n6").contains(node.id()))
                    .map(node -> ProcessHandle.of(node.pid()).orElseThrow())
                    .toList();

            cluster.run("node", "remove", "n4", "n5", "n6").requireSuccess();
            TestCluster.waitUntil(
                    "the removed nodes exit", () -> processes.stream().allMatch(Processes::hasExited));

            assertThat(cluster.readLog("n4")).doesNotContain("Delete").contains("Keep [" + savedDirectory);
            assertThat(cluster.readLog("n5")).doesNotContain("Delete").contains("Keep [" + quarantine);
            assertThat(cluster.readLog("n6")).contains("to free its space");
        }
    }

    @Test
    void nodeThatWasRemovedWhileItWasDownNamesItsSavedFilesAtItsStart(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, 4)) {
            Path savedDirectory = createDirectory(cluster, "n4", "saved");
            ClusterFile.Node node = cluster.getNode("n4");
            cluster.stopNode("n4", "KILL");
            cluster.run("node", "remove", "n4").requireSuccess();

            CommandResult start = CommandResult.run(
                    Map.of("ARCSTORE_TOKEN", cluster.getFile().token()),
                    List.of(
                            "node",
                            "run",
                            "--id",
                            "n4",
                            "--memory",
                            "512m",
                            "--address",
                            node.address(),
                            "--data-directory",
                            node.dataDirectory(),
                            "--seeds",
                            cluster.getNode("n1").address()));

            start.requireFailure(1, "n4 was removed", "Keep [" + savedDirectory);
        }
    }

    private static Path createDirectory(TestCluster cluster, String nodeId, String name) throws IOException {
        Path created = Files.createDirectory(Path.of(cluster.getNode(nodeId).dataDirectory(), name));
        Files.writeString(created.resolve("documents.jsonl"), "{\"coordinate\":\"users/1\",\"document\":1}\n");
        return created;
    }
}
