package io.arcstore.cli.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One node of several has a small disk. */
class FullFollowerIT {
    private static final int DISK_MEBIBYTES = 128;

    @TempDir
    Path directory;

    @Test
    void fullNodeCatchesUpWithTheDeletesThatItMissed() throws IOException {
        try (SmallFileSystem _ = SmallFileSystem.mount(directory.resolve("nodes/n3"), DISK_MEBIBYTES);
                TestCluster cluster = TestCluster.start(directory, 3);
                IncompressibleRoots roots = new IncompressibleRoots(cluster)) {
            roots.addUntilDiskFull();
            cluster.signalNode("n3", "TERM");

            roots.addRoots(2 * DISK_MEBIBYTES);
            roots.deleteOldestRoots(roots.getRootCount() - 20);
            cluster.run("cluster", "start-node", "n3").requireSuccess();

            TestCluster.waitUntil("n3 has the current documents", () -> roots.getShareOfNode("n3") == 1);
            cluster.run("node", "check-stop", "n1", "--wait=120").requireSuccess();
            cluster.signalNode("n1", "TERM");
            roots.addRoots(20);
            roots.verifyRoots();
        }
    }

    @Test
    void replicasLeaveAFillingDiskForNodesWithRoom() throws IOException {
        try (SmallFileSystem _ = SmallFileSystem.mount(directory.resolve("nodes/n4"), DISK_MEBIBYTES);
                TestCluster cluster = TestCluster.start(directory, 4);
                IncompressibleRoots roots = new IncompressibleRoots(cluster)) {
            roots.addRoots(3 * DISK_MEBIBYTES);

            cluster.run("cluster", "wait").requireSuccess();
            assertThat(roots.getShareOfNode("n4")).isStrictlyBetween(0.0, 0.5);
            roots.verifyRoots();
        }
    }
}
