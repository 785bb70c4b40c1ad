package io.arcstore.verification.faults;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.archive.format.Archive;
import io.arcstore.archive.format.Manifest;
import io.arcstore.archive.format.ObjectNames;
import io.arcstore.cli.CommandResult;
import io.arcstore.cli.TestCluster;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.options.ClusterFile;
import io.arcstore.model.ArchiveLocation;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ChangeRecord;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.protocol.ArchiveRequest;
import io.arcstore.protocol.ArchiveResponse;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.routing.Operation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Archives on real processes: the commands, both destinations, the secrets, and a killed coordinator. */
class ArchiveIT {
    private static final String KEY = "AAECAwQFBgcICQoLDA0ODxAREhMUFRYXGBkaGxwdHh8=";
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(60);

    @TempDir
    private static Path directory;

    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private static ArcstoreClient client;

    private static String keyOption;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.start(directory.resolve("cluster"), 3);
        client = cluster.connect();
        keyOption = "--key-file=" + Files.writeString(directory.resolve("key"), KEY + "\n");
        writeOrders("initial");
        cluster.run("split", "sellers/1", "--pieces=3").requireSuccess();
        cluster.run("split", "sellers/2/orders", "--stripes=3").requireSuccess();
        for (int order = 0; order < 20; order++) {
            client.put("sellers/2/orders/later-" + order, "\"in a stripe\"".getBytes(UTF_8));
        }
    }

    @Test
    void directoryRestoresEachMomentThroughAnOutageAndAKilledCoordinator() throws Exception {
        Path archiveDirectory = directory.resolve("archive");
        String url = "file://" + archiveDirectory;
        cluster.run("archive", "start", url, "--retention=1s").requireFailure(1, "the retention is 1 s");
        assertThat(archiveDirectory).doesNotExist();
        assertThat(cluster.run("archive", "start", url, keyOption, "--retention=30d", "--json")
                        .requireSuccess())
                .contains("\"restorable\":[{", "\"is_encrypted\":true");
        cluster.run("archive", "start", url + "2").requireFailure(1, "archive stop");

        try (Archive archive = Archive.openArchive(ArchiveLocation.parse(url, KEY, Map.of()))) {
            NavigableMap<Position, String> initialDocuments = exportDocuments();
            assertThat(replayMoment(archive, null)).isEqualTo(initialDocuments);
            long initialMicros = archive.planRestore(null).timeMicros();

            Path unmounted = Files.move(archiveDirectory, directory.resolve("unmounted"));
            writeOrders("during the outage");
            TestCluster.waitUntil(
                    "the metric reports the failure",
                    () -> Stream.of(
                                    "arcstore_archive_failing 1",
                                    "arcstore_archive_lag_seconds ",
                                    "arcstore_archive_base_age_seconds ")
                            .allMatch(readMetrics()::contains));
            TestCluster.waitUntil(
                    "the status names the failure",
                    () -> cluster.run("archive", "status").output().contains("holds no archive"));
            String coordinatorId = findCoordinator();
            cluster.stopNode(coordinatorId, "KILL");
            client.write(Operation.deleteSubtree("sellers/1"));
            Files.move(unmounted, archiveDirectory);

            // A node that joins gets its topology through a client connection, and still needs the key.
            cluster.run("cluster", "start").requireSuccess();
            cluster.run("cluster", "add").requireSuccess();
            assertThat(encodeTopology("n4", Request.GetTopology.FOR_NODE)).contains(KEY);
            assertThat(encodeTopology("n4", new Request.GetTopology(0)))
                    .contains(url)
                    .doesNotContain(KEY);

            waitUntilArchived(archive);
            assertThat(cluster.run("archive", "stop").requireSuccess()).contains("is stopped");
            assertThat(archive.findManifest().listRestorableRanges()).hasSize(1);
            assertThat(replayMoment(archive, initialMicros)).isEqualTo(initialDocuments);
            assertThat(replayMoment(archive, null)).isEqualTo(exportDocuments());
        }
        try (Stream<Path> files = Files.walk(archiveDirectory)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                assertThat(Files.readString(file, ISO_8859_1)).doesNotContain("sellers", "outage", "stripe");
            }
        }
        assertThat(cluster.run("archive", "status", "--json").requireSuccess()).contains("\"stopped\"");
        assertThat(cluster.run("archive", "start", url, keyOption).requireSuccess())
                .contains("Retention:  30d");
        cluster.run("archive", "stop").requireSuccess();
    }

    @Test
    void bucketGetsNewBasesAndLosesOldOnesAndNoSecretIsShown() throws Exception {
        try (MinioServer server = new MinioServer(directory.resolve("minio"))) {
            server.waitUntilReady();
            String url = "s3://" + MinioServer.BUCKET + "/cluster/1";
            Map<String, String> wrongEnvironment = new HashMap<>(server.getEnvironment());
            wrongEnvironment.put("AWS_SECRET_ACCESS_KEY", MinioServer.SECRET_ACCESS_KEY + "0");
            runWithEnvironment(wrongEnvironment, "archive", "start", url).requireFailure(1, "403");
            assertThat(cluster.run("archive", "status").requireSuccess()).contains("no archive");

            StringBuilder shown = new StringBuilder(runWithEnvironment(
                            server.getEnvironment(), "archive", "start", url, keyOption, "--retention=10s", "--json")
                    .requireSuccess());
            try (Archive archive = Archive.openArchive(ArchiveLocation.parse(url, KEY, server.getEnvironment()))) {
                writeOrders("in the bucket");
                waitUntilArchived(archive);
                shown.append(encodeTopology("n1", new Request.GetTopology(0)))
                        .append(cluster.run("status", "--json").requireSuccess())
                        .append(readMetrics());
                TestCluster.waitUntil("the first base is deleted", () -> {
                    try {
                        return archive.getStore()
                                .listNames(ObjectNames.formatBaseDirectory(1), "", 1)
                                .isEmpty();
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                });
                cluster.run("archive", "stop").requireSuccess();
                assertThat(replayMoment(archive, null)).isEqualTo(exportDocuments());
            }
            for (ClusterFile.Node node : cluster.getFile().nodes()) {
                shown.append(cluster.readLog(node.id()));
            }
            assertThat(shown)
                    .contains(url)
                    .doesNotContain(KEY, MinioServer.ACCESS_KEY_ID, MinioServer.SECRET_ACCESS_KEY);
        }
    }

    private static void writeOrders(String state) {
        byte[] json = ("{\"state\":\"" + state + "\"}").getBytes(UTF_8);
        IntStream.range(0, 300)
                .mapToObj(index -> client.writeAsync(Operation.put(
                        index % 3 == 0 ? "users/" + index : "sellers/" + index % 3 + "/orders/" + index, json)))
                .toList()
                .forEach(CompletableFuture::join);
        client.write(Operation.put("sessions/1", json).withTtl(Duration.ofDays(1)));
    }

    private static CommandResult runWithEnvironment(Map<String, String> environment, String... arguments) {
        ProcessBuilder builder = cluster.createBuilder(TestCluster.LAUNCHER, arguments);
        builder.environment().putAll(environment);
        return CommandResult.run(builder);
    }

    private static String findCoordinator() throws IOException {
        List<String> nodeIds =
                cluster.getFile().nodes().stream().map(ClusterFile.Node::id).toList();
        return Waits.retryUntilSuccess(
                "a coordinator",
                () -> nodeIds.stream()
                        .filter(nodeId -> client.callNode(nodeId, new ArchiveRequest.GetArchiveProgress(), CALL_TIMEOUT)
                                instanceof ArchiveResponse.Progress)
                        .findFirst()
                        .orElseThrow(() -> new ArcstoreException(ErrorCode.UNAVAILABLE, "no node answers as one")));
    }

    /** Uses a connection of its own, since one that has asked as a node stays one. */
    private static String encodeTopology(String nodeId, Request.GetTopology request) throws IOException {
        try (ArcstoreClient connection = cluster.connect()) {
            Response response = Waits.retryUntilSuccess(
                    "a topology",
                    () -> connection
                            .callNode(nodeId, request, CALL_TIMEOUT)
                            .requireType(Response.TopologyResult.class));
            return new String(Codec.of(Response.class).encode(response), ISO_8859_1);
        }
    }

    private static String readMetrics() {
        try (HttpClient http =
                HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build()) {
            StringBuilder metrics = new StringBuilder();
            for (ClusterFile.Node node : cluster.getFile().nodes()) {
                HttpRequest request = HttpRequest.newBuilder(URI.create("http://" + node.address() + "/metrics"))
                        .header("Authorization", "Bearer " + cluster.getFile().token())
                        .build();
                metrics.append(
                        http.send(request, HttpResponse.BodyHandlers.ofString()).body());
            }
            return metrics.toString();
        } catch (IOException | InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    private static void waitUntilArchived(Archive archive) {
        long nowMicros = (Instant.now().getEpochSecond() + 1) * ChangeRecord.MICROS_PER_SECOND - 1;
        TestCluster.waitUntil("the archive has the present", () -> {
            try {
                List<Manifest.TimeRange> ranges = archive.findManifest().listRestorableRanges();
                return ranges.getLast().lastMicros() >= nowMicros;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private static NavigableMap<Position, String> replayMoment(Archive archive, Long timeMicros) throws IOException {
        return ArchiveReplay.replayPoint(
                archive, archive.planRestore(timeMicros), Interval.ALL, ArchiveIT::describeDocument);
    }

    private static NavigableMap<Position, String> exportDocuments() {
        NavigableMap<Position, String> documents = new TreeMap<>();
        client.export(
                null, document -> documents.put(document.stored().position(), describeDocument(document.stored())));
        return documents;
    }

    private static String describeDocument(StoredDocument document) {
        return new String(document.json(), UTF_8) + "@" + document.version() + " until " + document.expiresAt();
    }
}
