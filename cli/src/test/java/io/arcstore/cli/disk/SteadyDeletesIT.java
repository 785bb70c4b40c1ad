package io.arcstore.cli.disk;

import io.arcstore.cli.TestCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SteadyDeletesIT {
    private static final int ROOT_COUNT = 100;

    /** 1.5 times the documents, and 5 MiB for the metadata and the log. */
    private static final long MAX_BYTES = 80 << 20;

    @TempDir
    Path directory;

    @Test
    void spaceIsReclaimedAlthoughNoArcShrinksAndTheNodeRestarts() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, 1);
                IncompressibleRoots roots = new IncompressibleRoots(cluster)) {
            roots.addRoots(ROOT_COUNT);
            for (int round = 0; round < 2 * ROOT_COUNT; round++) {
                roots.addRoots(1);
                roots.deleteOldestRoots(1);
            }
            cluster.signalNode("n1", "TERM");
            cluster.run("cluster", "start").requireSuccess();

            TestCluster.waitUntil(
                    "the files take at most " + MAX_BYTES + " bytes",
                    () -> ErasureIT.listFiles(directory.toFile())
                                    .filter(file -> !file.getName().equals("ballast"))
                                    .mapToLong(File::length)
                                    .sum()
                            <= MAX_BYTES);
            roots.verifyRoots();
        }
    }
}
