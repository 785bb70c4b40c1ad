package io.arcstore.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.CommandResult;
import io.arcstore.cli.TestCluster;
import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommandOutputIT {
    @TempDir
    private static Path directory;

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.start(directory.resolve("cluster"), 1);
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void tokenThatCannotBePrintedIsRevoked() {
        CommandResult.run(cluster.createBuilder(TestCluster.LAUNCHER, "token", "create", "shop", "--role=read")
                        .redirectOutput(new File("/dev/full")))
                .requireFailure(1, "cannot write to standard output");
        cluster.run("token", "create", "shop", "--role=read").requireSuccess();
    }

    @Test
    void tokenInItsOutputFileStaysValidIfTheConfirmationFails() {
        String file = directory.resolve("gateway.token").toString();
        CommandResult.run(cluster.createBuilder(
                                TestCluster.LAUNCHER, "token", "create", "writer", "--role=write", "--output", file)
                        .redirectOutput(new File("/dev/full")))
                .requireFailure(1, "cannot write to standard output");
        cluster.run("put", "users/5", "1", "--token-file", file).requireSuccess();
    }

    @Test
    void tokenIsRevokedWithAnAdminTokenFromAPipe() throws IOException {
        cluster.run("token", "create", "leaked", "--role=read").requireSuccess();
        ProcessBuilder builder =
                cluster.createBuilder(TestCluster.LAUNCHER, "token", "revoke", "leaked", "--token-file", "/dev/stdin");
        builder.command()
                .addAll(
                        0,
                        List.of(
                                "bash",
                                "-c",
                                "echo \"$0\" | \"$@\"",
                                cluster.getFile().token()));

        CommandResult.run(builder).requireSuccess();

        assertThat(cluster.run("token", "list").requireSuccess()).doesNotContain("leaked");
    }

    /** If descriptor 1 is closed, the JVM opens a file of the JDK in this way. */
    @Test
    void readOnlyStandardOutputKeepsItsPermissions() throws IOException {
        var permissions = PosixFilePermissions.fromString("rw-r--r--");
        Path file = Files.setPosixFilePermissions(Files.createFile(directory.resolve("modules")), permissions);
        ProcessBuilder builder =
                cluster.createBuilder(TestCluster.LAUNCHER, "token", "create", "reader", "--role=read");
        builder.command().addAll(0, List.of("bash", "-c", "exec \"$@\" 1<\"$0\"", file.toString()));

        CommandResult.run(builder).requireFailure(1, "standard output");

        assertThat(Files.getPosixFilePermissions(file)).isEqualTo(permissions);
    }

    @Test
    void eachJsonPageIsOneLine() {
        cluster.run("put", "users/1/orders/1", "[\n1]\n").requireSuccess();
        assertThat(cluster.run("read", "users/1", "--all", "--json").requireSuccess())
                .hasLineCount(1);
    }

    @Test
    void roundTripKeepsTheSpacesAroundADocument() throws IOException {
        cluster.run("put", "users/2", " [1]\t").requireSuccess();
        String lines =
                cluster.run("export", "users/2").requireSuccess() + "{\"coordinate\": \"users/3\", \"document\": [1] }";
        cluster.run(
                        "import",
                        Files.writeString(directory.resolve("spaces.jsonl"), lines)
                                .toString())
                .requireSuccess();
        assertThat(cluster.run("get", "users/2").requireSuccess()).isEqualTo(" [1]\t");
        assertThat(cluster.run("get", "users/3").requireSuccess()).isEqualTo("[1]");
    }

    @Test
    void backupAcceptsTheRootOfANewFileSystem() throws IOException {
        Files.createDirectories(directory.resolve("volume/lost+found"));
        cluster.run("backup", directory.resolve("volume").toString()).requireSuccess();
    }

    @Test
    void numericBoundMayExceedALong() throws Exception {
        cluster.run("put", "users/4/9223372036854775808", "1").requireSuccess();
        cluster.run("put", "users/4/9223372036854775809", "1").requireSuccess();
        try (HttpClient http =
                HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build()) {
            HttpRequest request = HttpRequest.newBuilder(
                            URI.create(cluster.getFile().gateway() + "/v1/read"))
                    .header("Authorization", "Bearer " + cluster.getFile().token())
                    .POST(
                            HttpRequest.BodyPublishers.ofString(
                                    "{\"coordinate\":\"users/4\",\"subrings\":[{\"path\":\"\",\"after\":9223372036854775808}]}"))
                    .build();
            assertThat(http.send(request, HttpResponse.BodyHandlers.ofString()).body())
                    .contains("9223372036854775809")
                    .doesNotContain("9223372036854775808");
        }
    }

    @Test
    void exportContinuesAfterAPageTimesOut() throws Exception {
        List<String> records = IntStream.range(0, 400)
                .mapToObj(index ->
                        "{\"coordinate\":\"sellers/1/%d\",\"document\":\"%s\"}".formatted(index, "x".repeat(100_000)))
                .toList();
        cluster.run(
                        "import",
                        Files.write(directory.resolve("large.jsonl"), records).toString())
                .requireSuccess();
        Process export = cluster.createBuilder(TestCluster.LAUNCHER, "export", "sellers/1")
                .start();
        try (BufferedReader output = export.inputReader();
                BufferedReader errors = export.errorReader()) {
            assertThat(output.readLine()).isEqualTo(records.getFirst());
            cluster.signalNode("n1", "STOP");
            var remainingLines =
                    CompletableFuture.supplyAsync(() -> output.lines().toList(), Thread::startVirtualThread);
            String firstError = errors.lines()
                    .filter(line -> line.contains("no result from"))
                    .findFirst()
                    .orElse("");
            cluster.signalNode("n1", "CONT");
            assertThat(firstError).startsWith("Retrying");
            assertThat(remainingLines.join().equals(records.subList(1, records.size())))
                    .isTrue();
            assertThat(export.waitFor()).isZero();
        } finally {
            export.destroyForcibly();
        }
    }
}
