package io.arcstore.cli.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import io.arcstore.cli.CommandResult;
import io.arcstore.cli.TestCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A single node whose whole cluster directory is on a small file system. Nothing restarts a node that has crashed. */
class FullDiskIT {
    private static final int DISK_MEBIBYTES = 256;

    @TempDir
    Path directory;

    @Test
    void growthIsRefusedAndDeletesFreeSpaceAcrossACrash() throws IOException {
        try (SmallFileSystem disk = SmallFileSystem.mount(directory, DISK_MEBIBYTES);
                TestCluster cluster = TestCluster.start(disk.path(), 1);
                IncompressibleRoots roots = new IncompressibleRoots(cluster)) {
            roots.addRoots(DISK_MEBIBYTES);
            roots.addUntilDiskFull();
            roots.verifyRoots();
            int fullCount = roots.getRootCount();

            roots.deleteOldestRoots(fullCount / 2);
            cluster.signalNode("n1", "KILL");
            cluster.run("cluster", "start").requireSuccess();

            roots.addRoots(fullCount / 3);
            roots.verifyRoots();
        }
    }

    @Test
    void nodeServesAndRestartsWhileAnotherProgramHoldsEveryFreeByte() throws IOException {
        try (SmallFileSystem disk = SmallFileSystem.mount(directory, DISK_MEBIBYTES);
                TestCluster cluster = TestCluster.start(disk.path(), 1);
                IncompressibleRoots roots = new IncompressibleRoots(cluster)) {
            roots.addRoots(200);

            disk.fillCompletely();
            roots.addUntilDiskFull();
            roots.verifyRoots();
            cluster.signalNode("n1", "KILL");
            disk.fillCompletely();
            cluster.run("cluster", "stop").requireSuccess();
            cluster.run("cluster", "start").requireSuccess();
            roots.verifyRoots();
            roots.deleteOldestRoots(10);

            disk.deleteFiller();
            roots.addRoots(50);
            roots.verifyRoots();
        }
    }

    @Test
    void sigtermExitsWithZeroWhileAStartWaitsForSpace(@TempDir Path logDirectory) throws Exception {
        try (SmallFileSystem disk = SmallFileSystem.mount(directory, DISK_MEBIBYTES);
                TestCluster cluster = TestCluster.start(disk.path(), 1)) {
            var node = cluster.getNode("n1");
            Path dataDirectory = cluster.getDirectory().resolve(node.dataDirectory());
            cluster.signalNode("n1", "KILL");
            Files.delete(dataDirectory.resolve("ballast"));
            disk.fillCompletely();
            File logFile = logDirectory.resolve("n1.log").toFile();
            Process process = CommandResult.createBuilder(
                            Map.of("ARCSTORE_TOKEN", cluster.getFile().token()),
                            List.of(
                                    "node",
                                    "run",
                                    "--id=n1",
                                    "--address=" + node.address(),
                                    "--memory=512m",
                                    "--data-directory=" + dataDirectory))
                    .redirectError(logFile)
                    .start();
            try {
                TestCluster.waitUntil(
                        "the start waits for space", () -> contentOf(logFile).contains("has no free byte"));

                process.destroy();

                TestCluster.waitUntil("the node exits", () -> !process.isAlive());
                assertThat(process.exitValue()).isZero();
            } finally {
                process.destroyForcibly().waitFor();
                disk.deleteFiller();
            }
        }
    }

    @Test
    void deletesFreeSpaceOnADiskThatAnotherProgramHasFilledDuringCompactions() throws IOException {
        try (SmallFileSystem disk = SmallFileSystem.mount(directory, DISK_MEBIBYTES);
                TestCluster cluster = TestCluster.start(disk.path(), 1);
                IncompressibleRoots roots = new IncompressibleRoots(cluster)) {
            roots.addRoots(250);
            CompletableFuture<Void> writes = CompletableFuture.runAsync(roots::addUntilDiskFull);
            do {
                disk.fillCompletely();
            } while (!writes.isDone());
            writes.join();

            roots.deleteOldestRoots(roots.getRootCount() - 20);

            roots.addRoots(20);
            roots.verifyRoots();
        }
    }

    @Test
    void deletesFreeSpaceOnADiskThatAnotherProgramHasFilled() throws IOException {
        try (SmallFileSystem disk = SmallFileSystem.mount(directory, DISK_MEBIBYTES);
                TestCluster cluster = TestCluster.start(disk.path(), 1);
                IncompressibleRoots roots = new IncompressibleRoots(cluster)) {
            roots.addRoots(250);
            disk.fillCompletely();
            roots.addUntilDiskFull();

            roots.deleteOldestRoots(roots.getRootCount() - 20);

            roots.addRoots(20);
            roots.verifyRoots();
        }
    }

    @Test
    void growthIsRefusedAndDeletesAndRestartsWorkWithoutAFreeInode() throws IOException {
        try (SmallFileSystem disk = SmallFileSystem.mount(directory, DISK_MEBIBYTES);
                TestCluster cluster = TestCluster.start(disk.path(), 1);
                IncompressibleRoots roots = new IncompressibleRoots(cluster)) {
            roots.addRoots(20);

            disk.limitInodes(0);
            roots.addUntilDiskFull();
            roots.deleteOldestRoots(5);
            cluster.signalNode("n1", "KILL");
            cluster.run("cluster", "start").requireSuccess();
            roots.deleteOldestRoots(5);

            disk.limitInodes(10_000);
            roots.addRoots(20);
            roots.verifyRoots();
        }
    }
}
