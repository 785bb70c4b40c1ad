package io.arcstore.cli.backup;

import static io.arcstore.cli.backup.PrefixRestoreIT.exportDocuments;
import static io.arcstore.cli.backup.PrefixRestoreIT.selectSubtree;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.archive.format.Archive;
import io.arcstore.archive.format.RestorePoint;
import io.arcstore.cli.CommandResult;
import io.arcstore.cli.TestCluster;
import io.arcstore.cli.admin.ControllerCalls;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.Arc;
import io.arcstore.model.ArchiveLocation;
import io.arcstore.model.Coordinate;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RestoreRun;
import io.arcstore.model.RootDepths;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.RestoreTask;
import io.arcstore.routing.Operation;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restores an encrypted archive of three nodes. They have one replica of each arc, so a stopped node holds a restore in the middle. */
class ArchiveRestoreIT {
    private static final String SELLER = "sellers/7";
    private static final int USER_COUNT = 200;

    @TempDir
    private static Path directory;

    private static TestCluster cluster;
    private static ArcstoreClient client;
    private static Path archiveDirectory;
    private static Path keyFile;
    private static Instant moment;
    private static Map<String, String> documentsAtMoment;

    @BeforeAll
    static void writeArchive() throws IOException, InterruptedException {
        cluster = TestCluster.startWithUnfinishedFeatures(directory.resolve("cluster"), 3, "--replication-factor=1");
        client = cluster.connect();
        archiveDirectory = directory.resolve("archive");
        keyFile = Files.writeString(directory.resolve("key"), "AAECAwQFBgcICQoLDA0ODxAREhMUFRYXGBkaGxwdHh8=");
        writeGeneration(1);
        cluster.run("split", SELLER + "/orders", "--stripes=2").requireSuccess();
        writeGeneration(2);
        cluster.run("archive", "start", archiveDirectory.toUri().toString(), "--key-file=" + keyFile)
                .requireSuccess();
        client.deleteSubtree(SELLER + "/orders");
        writeGeneration(3);
        client.write(Operation.put("users/1/session", "0".getBytes(UTF_8))
                .withExpiresAt(Instant.parse("2999-01-01T00:00:00Z")));
        documentsAtMoment = exportDocuments(client, null, false);
        moment = Instant.now();
        // A commit time has the resolution of a millisecond.
        Thread.sleep(2);
        client.deleteSubtree("users/1");
        writeGeneration(4);
        long lastMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
        try (Archive archive = Archive.openArchive(
                ArchiveLocation.parse(archiveDirectory.toUri().toString(), Files.readString(keyFile), Map.of()))) {
            TestCluster.waitUntil(
                    "the archive has the last write",
                    () -> Uncheck.get(() -> archive.planRestore(null)).timeMicros() > lastMicros);
        }
        cluster.run("archive", "stop").requireSuccess();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        client.close();
        cluster.close();
    }

    @Test
    void smallerClusterGetsTheMomentOnlyFromAnIntactArchive() throws IOException {
        try (TestCluster target = TestCluster.startWithUnfinishedFeatures(directory.resolve("target"), 1);
                ArcstoreClient targetClient = target.connect()) {
            String url = archiveDirectory.toUri().toString();
            target.run("restore", url).requireFailure(1, "give --key-file");
            Path otherKey = Files.writeString(
                    directory.resolve("other-key"),
                    "B" + Files.readString(keyFile).substring(1));
            target.run("restore", url, "--key-file=" + otherKey).requireFailure(1, "another key");
            target.run("restore", url, "--key-file=" + keyFile, "--as-of=2001-01-01T00:00:00Z")
                    .requireFailure(1, "cannot restore 2001-01-01");
            checkDamageIsNamed(target);
            assertThat(exportDocuments(targetClient, null, false)).isEmpty();

            target.run(createArguments()).requireSuccess();

            assertThat(exportDocuments(targetClient, null, false)).isEqualTo(documentsAtMoment);
            assertThat(targetClient.fetchTopology().getCluster().restores()).isEmpty();
            assertThat(targetClient.get("users/1/session").orElseThrow().getVersion())
                    .isGreaterThan(client.get(SELLER + "/stock").orElseThrow().getVersion());
            target.run(createArguments()).requireFailure(1, "the cluster is not empty");
        }
    }

    @Test
    void sellerIsRestoredExactlyIntoTheLiveCluster() {
        Map<String, String> users = exportDocuments(client, "users", true);

        cluster.run(createArguments("--prefix=" + SELLER, "--exact")).requireSuccess();
        cluster.run(createArguments("--prefix=" + SELLER + "/orders/3001", "--into=orders/3001"))
                .requireSuccess();

        assertThat(exportDocuments(client, SELLER, false)).isEqualTo(selectSubtree(documentsAtMoment, SELLER, SELLER));
        assertThat(exportDocuments(client, "orders", false)).containsOnlyKeys("orders/3001");
        assertThat(exportDocuments(client, "users", true)).isEqualTo(users);
    }

    /** The write stands for one of an interrupted restore, whose tasks go on until the next run begins. */
    @Test
    void targetThatIsWrittenAfterItsFirstCheckIsRefused() throws IOException {
        ArcstoreClient racingClient = (ArcstoreClient) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ArcstoreClient.class}, (_, method, arguments) -> {
                    try {
                        Object result = method.invoke(client, arguments);
                        if (method.getName().equals("export")) {
                            client.put("late/7/stray", "1".getBytes(UTF_8));
                        }
                        return result;
                    } catch (InvocationTargetException failure) {
                        throw failure.getCause();
                    }
                });
        ArchiveLocation location =
                ArchiveLocation.parse(archiveDirectory.toUri().toString(), Files.readString(keyFile), Map.of());
        try (Archive archive = Archive.openArchive(location)) {
            RestoreJob job = new RestoreJob(
                    racingClient,
                    new ArchiveRestoreSource(client, archive, location, null, 1),
                    new RestoreTask.Selection(SELLER, "late/7", RestoreTask.Mode.EMPTY),
                    /* restarts= */ false,
                    _ -> _ -> {});

            assertThatThrownBy(() -> job.runRestore(/* isDryRun= */ false)).hasMessageContaining("is not empty");
        }
        assertThat(exportDocuments(client, "late/7", false)).containsOnlyKeys("late/7/stray");
        assertThat(ControllerCalls.fetchLatestTopology(client).getCluster().restores())
                .isEmpty();
    }

    @Test
    void restoreSurvivesTheKillOfItsCommandAndOfAllNodes() throws IOException, InterruptedException {
        String[] arguments = createArguments("--prefix=users", "--into=copies", "--overwrite", "--json");
        Map<String, String> expected = selectSubtree(documentsAtMoment, "users", "copies");
        List<String> nodeIds = new ArrayList<>(List.of("n1", "n2", "n3"));
        List<String> controllerOwners =
                client.fetchTopology().getPlacement(Arc.CONTROLLER_ID).getTargetOwners();
        nodeIds.sort(Comparator.comparing(controllerOwners::contains));
        cluster.signalNode(nodeIds.getFirst(), "KILL");
        Process killed = cluster.createBuilder(TestCluster.LAUNCHER, arguments).start();
        RestoreRun killedRun = awaitRun(RestoreRun.NO_ID);
        killed.destroyForcibly().waitFor();
        Interval lowerHalf = new Interval(Position.MIN, Position.fromHash(Long.MIN_VALUE));
        client.callController(
                        new ControllerRequest.RecordRestoreProgress(killedRun.id(), List.of(lowerHalf)),
                        Duration.ofMinutes(1))
                .requireType(ControllerResponse.Committed.class);

        CompletableFuture<CommandResult> resumed =
                CompletableFuture.supplyAsync(() -> cluster.run(arguments), Thread::startVirtualThread);
        awaitRun(killedRun.id());
        for (String nodeId : nodeIds) {
            if (!nodeId.equals(nodeIds.getFirst())) {
                cluster.signalNode(nodeId, "KILL");
            }
        }
        for (String nodeId : nodeIds.reversed()) {
            cluster.run("cluster", "start-node", nodeId).requireSuccess();
        }

        Map<String, String> upperHalf = new HashMap<>(documentsAtMoment);
        upperHalf
                .keySet()
                .removeIf(path -> lowerHalf.contains(PositionCodec.encode(Coordinate.parse(path), RootDepths.DEFAULT)));
        Map<String, String> remaining = selectSubtree(upperHalf, "users", "copies");
        assertThat(resumed.join().requireSuccess())
                .contains("\"is_resumed\":true", "\"restored_count\":" + remaining.size() + ",");
        assertThat(exportDocuments(client, "copies", false)).containsAllEntriesOf(remaining);
        assertThat(cluster.run(arguments).requireSuccess()).contains("\"is_resumed\":false");
        assertThat(exportDocuments(client, "copies", false)).isEqualTo(expected);
    }

    private static RestoreRun awaitRun(long previousId) {
        AtomicReference<RestoreRun> found = new AtomicReference<>();
        TestCluster.waitUntil("a restore has begun", () -> {
            client.fetchTopology().getCluster().restores().stream()
                    .filter(run -> run.id() > previousId)
                    .forEach(found::set);
            return found.get() != null;
        });
        return found.get();
    }

    private static void checkDamageIsNamed(TestCluster target) throws IOException {
        RestorePoint point;
        try (Archive archive = Archive.openArchive(
                ArchiveLocation.parse(archiveDirectory.toUri().toString(), Files.readString(keyFile), Map.of()))) {
            point = archive.planRestore(ChronoUnit.MICROS.between(Instant.EPOCH, moment));
        }
        String baseName = point.baseFiles().stream()
                .filter(file -> file.recordCount() > 0)
                .toList()
                .getLast()
                .name();
        Path baseFile = archiveDirectory.resolve(baseName);
        byte[] content = Files.readAllBytes(baseFile);
        content[20] ^= 1;
        Files.write(baseFile, content);
        target.run(createArguments()).requireFailure(1, baseName, "is damaged");
        content[20] ^= 1;
        Files.write(baseFile, content);

        String changeName = point.changeFiles().getLast().name();
        Path moved = Files.move(archiveDirectory.resolve(changeName), directory.resolve("moved"));
        target.run(createArguments()).requireFailure(1, changeName, "is missing");
        CommandResult.run(Map.of(), List.of(createArguments("--verify-only"))).requireFailure(1, changeName);
        Files.move(moved, archiveDirectory.resolve(changeName));
    }

    private static String[] createArguments(String... options) {
        return Stream.concat(
                        Stream.of(
                                "restore",
                                archiveDirectory.toUri().toString(),
                                "--key-file=" + keyFile,
                                "--as-of=" + moment),
                        Stream.of(options))
                .toArray(String[]::new);
    }

    private static void writeGeneration(int generation) {
        byte[] json = Integer.toString(generation).getBytes(UTF_8);
        IntStream.range(0, USER_COUNT)
                .mapToObj(index -> List.of(
                        Operation.put("users/" + index + "/orders/" + generation, json),
                        Operation.put(SELLER + "/orders/" + (1000 * generation + index), json),
                        Operation.put(SELLER + "/stock", json)))
                .gather(Gatherers.windowFixed(50))
                .forEach(group -> client.executeTransaction(
                        group.stream().flatMap(List::stream).toList()));
    }
}
