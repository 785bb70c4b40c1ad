package io.arcstore.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.CommandResult;
import io.arcstore.cli.TestCluster;
import io.arcstore.client.ArcstoreClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.nio.file.attribute.PosixFilePermission;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Accidents to the files of a stopped node that has no peer to repair it. */
class SingleNodeDamageIT {
    private static final int DOCUMENT_COUNT = 50;

    /** A table file ends with its format version (4 bytes) and a magic number (8 bytes). */
    private static final int FORMAT_VERSION_DISTANCE = 12;

    @TempDir
    Path directory;

    private TestCluster cluster;
    private Path dataDirectory;

    @BeforeEach
    void writeDocumentsAndStop() throws IOException {
        cluster = TestCluster.start(directory, 1);
        dataDirectory = Path.of(cluster.getNode("n1").dataDirectory());
        try (ArcstoreClient client = cluster.connect()) {
            for (int index = 0; index < DOCUMENT_COUNT; index++) {
                client.put("users/" + index, String.valueOf(index).getBytes(UTF_8));
            }
        }
        cluster.run("cluster", "stop").requireSuccess();
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void flippedBitsInEveryControlFileAndTableFooterLoseNothing() throws IOException {
        for (Path file : findFiles("{identity,stores/documents/*.sst,stores/documents/[CIMO][A-Z]*}")) {
            flipBit(file, FORMAT_VERSION_DISTANCE);
        }

        assertStartsWithEveryDocument();

        assertThat(cluster.readLog("n1")).contains("Damaged file", "identity", "CURRENT", "MANIFEST", ".sst");
    }

    @Test
    void deniedAccessAndANewerTableFormatRefuseTheStartAndLoseNothing() throws IOException {
        for (String glob : List.of("stores/documents", "stores/log", "stores/documents/*.sst")) {
            Path path = findFiles(glob).getFirst();
            Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(path);
            Files.setPosixFilePermissions(path, Set.of());
            assertThat(runFailingStart()).contains(path.toString()).containsIgnoringCase("permission");
            Files.setPosixFilePermissions(path, permissions);
        }
        Path table = findFiles("stores/documents/*.sst").getFirst();
        for (Path copy : findFiles("stores/documents/copies/" + table.getFileName() + "*")) {
            Files.delete(copy);
        }
        flipBit(table, FORMAT_VERSION_DISTANCE);
        assertThat(runFailingStart()).contains(table.toString(), "newer release");
        flipBit(table, FORMAT_VERSION_DISTANCE);

        assertStartsWithEveryDocument();
    }

    @Test
    void noEmptyClusterIsCreatedOverQuarantinedData() throws IOException {
        for (Path file : findFiles("stores/documents/**MANIFEST-*")) {
            Files.delete(file);
        }

        assertThat(runFailingStart()).contains("quarantine");

        CommandResult initialization = CommandResult.run(
                Map.of("ARCSTORE_TOKEN", cluster.getFile().token()),
                List.of("cluster", "init", "--seeds=" + cluster.getNode("n1").address()));
        initialization.requireFailure(1, findFiles("quarantine-*").getFirst().toString());
        assertThat(cluster.readLog("n1").split("Corrupt data", 2)[1]).doesNotContain("cluster init");
    }

    private void assertStartsWithEveryDocument() throws IOException {
        cluster.run("cluster", "start").requireSuccess();
        try (ArcstoreClient client = cluster.connect()) {
            for (int index = 0; index < DOCUMENT_COUNT; index++) {
                assertThat(client.get("users/" + index).orElseThrow().getJson())
                        .asString(UTF_8)
                        .isEqualTo(String.valueOf(index));
            }
        }
        assertThat(dataDirectory).isDirectoryNotContaining("glob:**/quarantine-*");
    }

    /** Runs {@code cluster start} without the right of root to ignore file modes, and returns its output. */
    private String runFailingStart() throws IOException {
        ProcessBuilder builder =
                CommandResult.createBuilder(Map.of(), List.of("cluster", "start", "--directory=" + directory));
        if (Files.getAttribute(directory, "unix:uid").equals(0)) {
            String capabilities = "-dac_override,-dac_read_search";
            builder.command().addAll(0, List.of("setpriv", "--bounding-set", capabilities, "--inh-caps", capabilities));
        }
        Process process = builder.redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.onExit().join().exitValue()).as(output).isNotZero();
        return output;
    }

    private List<Path> findFiles(String glob) throws IOException {
        PathMatcher matcher = dataDirectory.getFileSystem().getPathMatcher("glob:" + glob);
        try (Stream<Path> files = Files.walk(dataDirectory)) {
            return files.filter(file -> matcher.matches(dataDirectory.relativize(file)))
                    .toList();
        }
    }

    private static void flipBit(Path file, int distanceFromEnd) throws IOException {
        byte[] content = Files.readAllBytes(file);
        content[content.length - distanceFromEnd] ^= 0x40;
        Files.write(file, content);
    }
}
