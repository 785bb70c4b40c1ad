package io.arcstore.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.CommandResult;
import io.arcstore.cli.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A copy of a cluster directory has the addresses and the token of its original. */
class CopiedClusterIT {
    @TempDir
    private Path directory;

    @Test
    void commandOnACopyDoesNotReachTheRunningOriginal() throws Exception {
        try (TestCluster original = TestCluster.start(directory.resolve("original"), 1)) {
            original.run("put", "users/1", "1").requireSuccess();
            // With the node paused, no file disappears during the copy.
            original.signalNode("n1", "STOP");
            copyOriginal();
            original.signalNode("n1", "CONT");
            String originalPath = original.getNode("n1").dataDirectory();

            runOnCopy("cluster", "start").requireFailure(1, originalPath);
            runOnCopy("cluster", "start-node", "n1").requireFailure(1, originalPath);
            runOnCopy("cluster", "add").requireFailure(1, originalPath);
            runOnCopy("delete", "users/1").requireFailure(1, originalPath);
            runOnCopy("token", "create", "x", "--role=read").requireFailure(1, originalPath);
            runOnCopy("cluster", "stop").requireSuccess();

            assertThat(original.run("get", "users/1").requireSuccess()).startsWith("1");
        }
    }

    @Test
    void copyOfAStoppedClusterRunsAndIsNotReachedThroughTheOriginal() throws Exception {
        try (TestCluster original = TestCluster.start(directory.resolve("original"), 1)) {
            original.run("put", "users/1", "1").requireSuccess();
            original.run("cluster", "stop").requireSuccess();
            copyOriginal();
            try {
                runOnCopy("cluster", "start").requireSuccess();

                original.run("delete", "users/1").requireFailure(1, "copy/nodes/n1");

                assertThat(runOnCopy("get", "users/1").requireSuccess()).startsWith("1");
            } finally {
                runOnCopy("cluster", "stop");
            }
        }
    }

    private void copyOriginal() throws IOException, InterruptedException {
        ProcessBuilder copy = new ProcessBuilder("cp", "-a", "original", "copy").directory(directory.toFile());
        assertThat(copy.start().waitFor()).isZero();
    }

    private CommandResult runOnCopy(String... arguments) {
        List<String> allArguments = Stream.concat(
                        Stream.of(arguments), Stream.of("--directory=" + directory.resolve("copy")))
                .toList();
        return CommandResult.run(Map.of(), allArguments);
    }
}
