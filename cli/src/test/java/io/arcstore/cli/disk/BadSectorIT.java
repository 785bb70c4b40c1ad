package io.arcstore.cli.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real EIO in the files of a node that has no peer to repair it. */
class BadSectorIT {
    @TempDir
    Path directory;

    @Test
    void unreadablePagesLoseNothingAndALostIdentityIsNamed() throws IOException {
        try (var disk = BadSectorFileSystem.mount(directory.resolve("nodes/n1"), directory.resolve("image"));
                TestCluster cluster = TestCluster.start(directory, 1);
                IncompressibleRoots roots = new IncompressibleRoots(cluster)) {
            roots.addRoots(6);

            for (double fraction : List.of(0.0, 1.0)) {
                cluster.run("cluster", "stop").requireSuccess();
                breakSectors(disk, "{identity,stores/documents/*}", fraction);
                cluster.run("cluster", "start").requireSuccess();
                assertIntact(cluster, roots);
            }
            assertThat(cluster.readLog("n1")).contains("identity", "CURRENT", "MANIFEST", "restored from parity");

            cluster.run("cluster", "stop").requireSuccess();
            breakSectors(disk, "{identity.copy,stores/documents/copies/*}", 0);
            cluster.run("cluster", "start").requireSuccess();
            assertIntact(cluster, roots);

            // A running node could restore a sector before breakSector has checked that it is unreadable.
            cluster.signalNode("n1", "STOP");
            try {
                breakSectors(disk, "stores/documents/{*.sst,MANIFEST-*}", 0.5);
            } finally {
                cluster.signalNode("n1", "CONT");
            }
            assertIntact(cluster, roots);
            assertThat(cluster.readLog("n1")).doesNotContain("salvaging", "quarantine");

            cluster.run("cluster", "stop").requireSuccess();
            breakSectors(disk, "identity*", 0);
            cluster.run("cluster", "start").requireFailure(1, "'identity.copy'", "unreadable");
        }
    }

    @Test
    void unreadableBlocksOfTheLogAreRestoredFromItsParity() throws IOException {
        try (var disk = BadSectorFileSystem.mount(directory.resolve("nodes/n1"), directory.resolve("image"));
                TestCluster cluster = TestCluster.start(directory, 1)) {
            for (int number = 0; number < 5; number++) {
                cluster.run("put", "users/" + number, "\"text-" + number + "\"").requireSuccess();
            }
            cluster.signalNode("n1", "KILL");
            for (Path file : listFiles(disk, "stores/log/*.segment")) {
                int offset = Files.readString(file, ISO_8859_1).indexOf("text-4");
                if (offset >= 0) {
                    disk.breakSector(file, offset);
                }
            }
            breakSectors(disk, "stores/log/{manifest,*.segment}", 0);

            cluster.run("cluster", "start").requireSuccess();

            assertThat(cluster.run("export").requireSuccess().lines()).hasSize(5);
            assertThat(cluster.readLog("n1"))
                    .contains(".segment is unreadable at offset", "Reconstructed the invalid blocks")
                    .doesNotContain("Log records are lost");
        }
    }

    private static void assertIntact(TestCluster cluster, IncompressibleRoots roots) {
        roots.verifyRoots();
        assertThat(cluster.run("export").requireSuccess().lines())
                .hasSize(IncompressibleRoots.DOCUMENTS_PER_ROOT * roots.getRootCount());
        assertThat(cluster.run("cluster", "scrub").requireSuccess()).contains("Every replica is intact.");
    }

    /** Breaks one sector of each file that matches {@code glob}, at {@code fraction} of its size. */
    private static void breakSectors(BadSectorFileSystem disk, String glob, double fraction) throws IOException {
        List<Path> files = listFiles(disk, glob);
        assertThat(files).as(glob).isNotEmpty();
        for (Path file : files) {
            disk.breakSector(file, (long) (fraction * (double) (Files.size(file) - 1)));
        }
    }

    private static List<Path> listFiles(BadSectorFileSystem disk, String glob) throws IOException {
        PathMatcher matcher = disk.path().getFileSystem().getPathMatcher("glob:" + glob);
        try (Stream<Path> paths = Files.walk(disk.path())) {
            return paths.filter(path -> matcher.matches(disk.path().relativize(path)))
                    .filter(path -> Files.isRegularFile(path) && path.toFile().length() > 0)
                    .toList();
        }
    }
}
