package io.arcstore.cli.cluster;

import io.arcstore.cli.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StartAfterRemovalIT {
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
}
