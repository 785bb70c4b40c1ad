package io.arcstore.cli.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.CommandResult;
import io.arcstore.cli.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrivateFilesIT {
    @TempDir
    private Path directory;

    @Test
    void onlyCertificatesAreAccessibleToOtherUsers() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory.resolve("parent/cluster"), 1, "--tls")) {
            cluster.run("put", "users/1", "1").requireSuccess();
            cluster.run("backup", directory.resolve("backups/monday").toString())
                    .requireSuccess();
            cluster.run("export", "--output=" + directory.resolve("export.jsonl"))
                    .requireSuccess();
            cluster.run("cluster", "stop").requireSuccess();
            assertThat(findSharedPaths(directory))
                    .isNotEmpty()
                    .allMatch(path -> path.toString().endsWith(".crt"));
        }
    }

    @Test
    void createdTokenIsPrivateInAnOutputFileAndInARedirection() throws Exception {
        try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"), 1)) {
            Path outputFile = createSharedFile("output.token");
            Path redirectedFile = createSharedFile("redirected.token");
            cluster.run("token", "create", "first", "--role=read", "--output=" + directory.resolve("absent/x"))
                    .requireFailure(1, "absent");

            assertThat(cluster.run("token", "create", "first", "--role=read", "--output=" + outputFile)
                            .requireSuccess())
                    .doesNotContain("arc_");
            assertThat(cluster.createBuilder(TestCluster.LAUNCHER, "token", "create", "second", "--role=read")
                            .redirectOutput(redirectedFile.toFile())
                            .start()
                            .waitFor())
                    .isZero();
            cluster.run("token", "create", "first", "--role=read", "--output=" + outputFile)
                    .requireFailure(1, "already exists");

            for (Path file : List.of(outputFile, redirectedFile)) {
                assertThat(findSharedPaths(file)).isEmpty();
                cluster.run("status", "--token-file=" + file).requireSuccess();
            }
        }
    }

    @Test
    void startMakesExistingDataAndLogsPrivate() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"), 1)) {
            cluster.run("put", "users/1", "1").requireSuccess();
            cluster.run("cluster", "stop").requireSuccess();
            // Behind a link, only the node itself reaches its data directory.
            Path link = directory.resolve("cluster/nodes/n1");
            Path dataDirectory = Files.move(link, directory.resolve("volume"));
            Files.createSymbolicLink(link, dataDirectory);
            List<Path> trees = List.of(dataDirectory, directory.resolve("cluster/logs"));
            for (Path tree : trees) {
                for (Path path : listTree(tree)) {
                    Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwxr-xr-x"));
                }
            }

            cluster.run("cluster", "start").requireSuccess();
            assertThat(cluster.run("get", "users/1").requireSuccess()).startsWith("1");
            cluster.run("cluster", "stop").requireSuccess();
            assertThat(trees)
                    .allSatisfy(tree -> assertThat(findSharedPaths(tree)).isEmpty());
        }
    }

    @Test
    void missingCertificateDoesNotReplaceTheKeyAndTheRootToken() throws IOException {
        List<String> arguments = List.of("certificates", "create", "--output=" + directory, "--nodes=db1");
        CommandResult.run(Map.of(), arguments).requireSuccess();
        String key = Files.readString(directory.resolve("ca.key"));
        String token = Files.readString(directory.resolve("root.token"));
        Files.delete(directory.resolve("ca.crt"));

        CommandResult.run(Map.of(), arguments).requireFailure(1, "ca.crt is missing");
        assertThat(directory.resolve("ca.key")).hasContent(key);
        assertThat(directory.resolve("root.token")).hasContent(token);
    }

    private Path createSharedFile(String name) throws IOException {
        return Files.setPosixFilePermissions(
                Files.createFile(directory.resolve(name)), PosixFilePermissions.fromString("rw-r--r--"));
    }

    private static List<Path> findSharedPaths(Path tree) throws IOException {
        List<Path> shared = new ArrayList<>();
        for (Path path : listTree(tree)) {
            if (!PosixFilePermissions.toString(Files.getPosixFilePermissions(path))
                    .endsWith("------")) {
                shared.add(path);
            }
        }
        return shared;
    }

    private static List<Path> listTree(Path tree) throws IOException {
        try (Stream<Path> paths = Files.walk(tree)) {
            return paths.toList();
        }
    }
}
