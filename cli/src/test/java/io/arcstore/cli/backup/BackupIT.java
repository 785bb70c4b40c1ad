package io.arcstore.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.CommandResult;
import io.arcstore.cli.TestCluster;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.Limits;
import io.arcstore.routing.Operation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Backups of three nodes, restored into one. */
class BackupIT {
    private static final String LARGE_ROOT = "sellers/large";
    private static final String SPLIT_ROOT = "sellers/split";
    private static final List<String> ROOTS = Stream.concat(
                    Stream.of(LARGE_ROOT, SPLIT_ROOT), IntStream.range(0, 8).mapToObj(index -> "users/" + index))
            .toList();

    @TempDir
    private Path directory;

    private final Map<String, String> fixedDocuments = new HashMap<>();
    private final Map<String, Integer> acknowledgedCounts = new ConcurrentHashMap<>();
    private volatile boolean isStopping;

    @Test
    void backupIsConsistentPerRootUnderLoadAndIdenticalUnderDrain() throws IOException {
        try (TestCluster source = TestCluster.start(directory.resolve("source"), 3);
                TestCluster target = TestCluster.start(directory.resolve("target"), 1, "--replication-factor=1");
                ArcstoreClient sourceClient = source.connect();
                ArcstoreClient targetClient = target.connect()) {
            storeFixedDocuments(sourceClient);
            source.run("split", SPLIT_ROOT + "/orders", "--stripes=2").requireSuccess();
            assertThat(sourceClient.locate(SPLIT_ROOT).arcs()).hasSizeGreaterThan(2);

            String onlineBackup = directory.resolve("online").toString();
            Map<String, Integer> minimumCounts = writeBackupUnderLoad(onlineBackup, source, sourceClient);
            checkDamagedBackupIsRefused(onlineBackup, target, targetClient);
            target.run("restore", onlineBackup).requireSuccess();
            checkEachRootIsOfOneMoment(exportDocuments(targetClient), minimumCounts);

            String drainedBackup = directory.resolve("drained").toString();
            source.run("drain", "--all").requireSuccess();
            assertThat(source.run("backup", drainedBackup).requireSuccess())
                    .contains("one snapshot of the whole cluster");
            target.run("restore", drainedBackup).requireFailure(1, "the cluster is not empty");
            target.run("restore", drainedBackup, "--overwrite").requireSuccess();
            assertEqualDocuments(exportDocuments(targetClient), exportDocuments(sourceClient));
        }
    }

    private void storeFixedDocuments(ArcstoreClient client) {
        fixedDocuments.put("users", " {\r\n \"above_root\": 1.50 }\n");
        fixedDocuments.put("städte/東京/007", "\"😀\"");
        for (int index = 0; index <= Limits.MAX_REPLY_BYTES / Limits.MAX_DOCUMENT_BYTES; index++) {
            fixedDocuments.put(LARGE_ROOT + "/images/" + index, '"' + "x".repeat(Limits.MAX_DOCUMENT_BYTES - 2) + '"');
        }
        fixedDocuments.forEach((coordinate, json) -> client.put(coordinate, json.getBytes(UTF_8)));
    }

    /** Returns the number of batches of each root that were acknowledged before the backup began. */
    private Map<String, Integer> writeBackupUnderLoad(String backup, TestCluster source, ArcstoreClient client) {
        List<CompletableFuture<Void>> writers = ROOTS.stream()
                .map(root -> CompletableFuture.runAsync(() -> writeBatches(client, root), Thread::startVirtualThread))
                .toList();
        try {
            TestCluster.waitUntil("every root is written", () -> acknowledgedCounts.size() == ROOTS.size());
            Map<String, Integer> countsAtStart = Map.copyOf(acknowledgedCounts);
            assertThat(source.run("backup", backup).requireSuccess()).contains("consistent per root");
            return countsAtStart;
        } finally {
            isStopping = true;
            writers.forEach(CompletableFuture::join);
        }
    }

    private void writeBatches(ArcstoreClient client, String root) {
        for (int number = 1; !isStopping; number++) {
            client.batch(createBatch(root, number));
            acknowledgedCounts.put(root, number);
        }
    }

    /** Changes the first and the last document of the root, and adds one between them. */
    private static List<Operation> createBatch(String root, int number) {
        return Stream.of("/account", "/orders/" + number, "/total")
                .map(path -> Operation.put(root + path, Integer.toString(number).getBytes(UTF_8)))
                .toList();
    }

    private void checkEachRootIsOfOneMoment(Map<String, String> restored, Map<String, Integer> minimumCounts) {
        Map<String, String> expected = new HashMap<>(fixedDocuments);
        for (String root : ROOTS) {
            int batchCount = Integer.parseInt(restored.get(root + "/account"));
            assertThat(batchCount).isBetween(minimumCounts.get(root), acknowledgedCounts.get(root));
            for (int number = 1; number <= batchCount; number++) {
                createBatch(root, number).forEach(put -> expected.put(put.coordinate(), new String(put.json(), UTF_8)));
            }
        }
        assertEqualDocuments(restored, expected);
    }

    private static void checkDamagedBackupIsRefused(String backup, TestCluster target, ArcstoreClient client)
            throws IOException {
        BackupDirectory files = new BackupDirectory(Path.of(backup));
        Path lastPart = files.getPartFile(files.verifyBackup(1).partCount() - 1);
        byte[] content = Files.readAllBytes(lastPart);
        Files.write(lastPart, Arrays.copyOf(content, content.length - 1));
        target.run("restore", backup)
                .requireFailure(1, "is damaged", lastPart.getFileName().toString());
        assertThat(exportDocuments(client).keySet()).isEmpty();

        Files.write(lastPart, content);
        CommandResult.run(Map.of(), List.of("restore", "--verify-only", backup)).requireSuccess();
    }

    /** Names only the coordinates that differ, because some documents are very large. */
    private static void assertEqualDocuments(Map<String, String> actual, Map<String, String> expected) {
        assertThat(actual.keySet()).isEqualTo(expected.keySet());
        assertThat(expected.keySet())
                .allMatch(coordinate -> expected.get(coordinate).equals(actual.get(coordinate)));
    }

    private static Map<String, String> exportDocuments(ArcstoreClient client) {
        Map<String, String> documents = new HashMap<>();
        client.export(
                null,
                document -> documents.put(document.getCoordinate().toString(), new String(document.getJson(), UTF_8)));
        return documents;
    }
}
