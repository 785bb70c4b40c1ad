package io.arcstore.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.cli.CommandResult;
import io.arcstore.cli.TestCluster;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.BulkWriters;
import io.arcstore.model.IndexDefinition;
import io.arcstore.model.Limits;
import io.arcstore.model.RestoreRun;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.routing.Operation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restores parts of a backup directory into the live cluster that it was taken from. */
class PrefixRestoreIT {
    private static final String SELLER = "sellers/7";
    private static final int ORDER_COUNT = 10_000;
    private static final Instant EXPIRY_TIME = Instant.parse("2999-01-01T00:00:00Z");
    private static final IndexDefinition INDEX =
            new IndexDefinition("by_number", "users/*/orders/*", IndexDefinition.Scope.ROOT, false, List.of("/number"));

    @TempDir
    private static Path directory;

    private static TestCluster cluster;
    private static ArcstoreClient client;
    private static String backup;
    private static Map<String, String> backedUp;

    @BeforeAll
    static void takeBackup() throws IOException {
        cluster = TestCluster.startWithUnfinishedFeatures(directory.resolve("cluster"), 3);
        client = cluster.connect();
        cluster.run("split", SELLER + "/orders", "--stripes=2").requireSuccess();
        writeOrders(0, ORDER_COUNT, "\"backed up\"");
        for (String path : List.of(
                "sellers", SELLER + "/first", SELLER + "/total", "sellers/70/stock", "users/1/cart", "users/2/cart")) {
            client.put(path, "0".getBytes(UTF_8));
        }
        client.write(Operation.put("users/1/session", "0".getBytes(UTF_8)).withExpiresAt(EXPIRY_TIME));
        client.callController(
                        new ControllerRequest.CreateIndex(INDEX, 1, ControllerRequest.ANY_EPOCH), Duration.ofMinutes(1))
                .requireType(ControllerResponse.Committed.class);
        backup = directory.resolve("backup").toString();
        cluster.run("backup", backup).requireSuccess();
        backedUp = exportDocuments(client, null, false);
    }

    @AfterAll
    static void stopCluster() throws IOException {
        client.close();
        cluster.close();
    }

    @Test
    void splitSellerIsReplacedAtOnceAndNoOtherRootChanges() {
        writeOrders(ORDER_COUNT - 1500, ORDER_COUNT + 500, "\"damaged\"");
        client.batch(List.of(
                Operation.put(SELLER + "/first", "1".getBytes(UTF_8)),
                Operation.put(SELLER + "/total", "1".getBytes(UTF_8)),
                Operation.delete(SELLER + "/orders/3")));
        client.put("sellers/70/stock", "1".getBytes(UTF_8));
        Map<String, String> before = exportDocuments(client, null, true);

        cluster.run("restore", backup, "--prefix=" + SELLER).requireFailure(1, "'sellers/7' is not empty");
        assertThat(cluster.run("restore", backup, "--prefix=" + SELLER, "--exact", "--dry-run")
                        .requireSuccess())
                .contains("create 1, replace 1502 and delete 500; 8499 are equal");
        assertThat(cluster.run("restore", backup, "--prefix=" + SELLER, "--exact", "--dry-run", "--json")
                        .requireSuccess())
                .contains("\"non_atomic_root_count\":0");
        assertThat(exportDocuments(client, null, true)).isEqualTo(before);
        assertThat(cluster.run("restore", backup, "--prefix=" + SELLER, "--exact", "--json")
                        .requireSuccess())
                .contains("\"non_atomic_root_count\":0");

        assertThat(exportDocuments(client, SELLER, false)).isEqualTo(selectSubtree(backedUp, SELLER, SELLER));
        Set<Long> versions = new HashSet<>();
        client.export(SELLER, document -> versions.add(document.getVersion()));
        assertThat(versions).as("the versions of the documents of one write").hasSize(1);
        Map<String, String> after = exportDocuments(client, null, true);
        after.keySet().removeIf(path -> path.startsWith(SELLER + "/"));
        before.keySet().removeIf(path -> path.startsWith(SELLER + "/"));
        assertThat(after).isEqualTo(before);
    }

    @Test
    void prefixAboveTheRootIsRestoredInEachMode() {
        client.delete("users/1/session");
        client.put("users/3/cart", "1".getBytes(UTF_8));

        cluster.run("restore", backup, "--prefix=users").requireFailure(1, "'users' is not empty");
        cluster.run("restore", backup, "--prefix=users", "--into=copies").requireSuccess();
        assertThat(exportDocuments(client, "copies", false)).isEqualTo(selectSubtree(backedUp, "users", "copies"));

        cluster.run("restore", backup, "--prefix=users", "--overwrite").requireSuccess();
        assertThat(client.get("users/1/session").orElseThrow().findExpiresAt()).isEqualTo(EXPIRY_TIME);
        assertThat(client.get("users/3/cart")).isPresent();

        cluster.run("restore", backup, "--prefix=users", "--exact").requireSuccess();
        assertThat(exportDocuments(client, "users", false)).isEqualTo(selectSubtree(backedUp, "users", "users"));
    }

    @Test
    void rootsThatHoldEachOthersUniqueValuesAreRestored() {
        int personCount = 150;
        cluster.run("index", "create", "email", "--pattern=*/*/login", "--field=/email", "--scope=global", "--unique")
                .requireSuccess();
        IntStream.range(0, personCount).forEach(person -> client.write(createLogin("people/" + person, person)));
        Map<String, String> expected = exportDocuments(client, "people", false);
        String url = directory.resolve("archive").toUri().toString();
        cluster.run("archive", "start", url).requireSuccess();
        cluster.run("archive", "stop").requireSuccess();
        // A cycle of two roots, one of three, and a chain that exceeds the roots of one transaction.
        client.executeTransaction(List.of(createLogin("people/0", 1), createLogin("people/1", 0)));
        client.executeTransaction(
                List.of(createLogin("people/2", 3), createLogin("people/3", 4), createLogin("people/4", 2)));
        for (int person = personCount - 1; person >= 5; person--) {
            client.write(createLogin("people/" + person, person + 1));
        }
        client.write(createLogin("guests/1", 5));

        cluster.run("restore", url, "--prefix=people", "--exact")
                .requireFailure(
                        1, "all roots are restored except " + (personCount - 5) + " that a unique index refuses");
        assertThat(exportDocuments(client, "people/0", false))
                .isEqualTo(selectSubtree(expected, "people/0", "people/0"));

        client.delete("guests/1/login");
        cluster.run("restore", url, "--prefix=people", "--exact").requireSuccess();
        assertThat(exportDocuments(client, "people", false)).isEqualTo(expected);
    }

    @Test
    void rootAboveOneWriteIsNamedBeforeTheFirstWrite() {
        byte[] json = ("\"" + "a".repeat(Limits.MAX_DOCUMENT_BYTES - 2) + "\"").getBytes(UTF_8);
        IntStream.range(0, 4).forEach(index -> client.put("videos/1/" + index, json));
        String largeBackup = directory.resolve("large-backup").toString();
        cluster.run("backup", largeBackup).requireSuccess();
        client.deleteSubtree("videos/1");

        CommandResult result = cluster.run("restore", largeBackup, "--prefix=videos/1");

        result.requireSuccess();
        assertThat(result.errorOutput()).contains("is not atomic: videos/1. Nothing is written yet.");
        assertThat(exportDocuments(client, "videos/1", false)).hasSize(4);
        client.deleteSubtree("videos/1");
    }

    @Test
    void newClusterGetsExpiryTimesAndIndexes() throws IOException {
        try (TestCluster target = TestCluster.startWithUnfinishedFeatures(directory.resolve("target"), 1);
                ArcstoreClient targetClient = target.connect()) {
            target.run("restore", backup).requireSuccess();

            assertThat(exportDocuments(targetClient, null, false)).isEqualTo(backedUp);
            assertThat(targetClient
                            .fetchTopology()
                            .getCluster()
                            .getIndexCatalog()
                            .listDefinitions())
                    .containsExactly(INDEX);
        }
    }

    @Test
    void writeOfAnEndedRestoreIsRefused() throws IOException {
        try (ArcstoreClient writer = BulkWriters.openClient(cluster.getFile()
                .toClientOptions(cluster.getDirectory(), cluster.getFile().token()))) {
            RunRecord replaced = RunRecord.beginRun(writer, new RestoreRun(0, 1, "first", "late", 0, List.of()));
            RunRecord record = RunRecord.beginRun(writer, new RestoreRun(0, 2, "second", "late/1", 0, List.of()));
            List<Operation> put = List.of(Operation.put("late/1/a", "1".getBytes(UTF_8)));
            BulkWriters.writeRestoreBatch(writer, record.getId(), put).join();
            record.endRun();
            client.delete("late/1/a");

            assertThatThrownBy(replaced::endRun).hasMessageContaining("has replaced this one");
            assertThatThrownBy(BulkWriters.writeRestoreBatch(writer, record.getId(), put)::join)
                    .hasMessageContaining("the restore has ended");
            assertThat(client.get("late/1/a")).isEmpty();
        }
    }

    @Test
    void contradictoryOptionsAreRefused() {
        cluster.run("restore", backup, "--exact").requireFailure(2, "--exact needs --prefix");
        cluster.run("restore", backup, "--as-of=2026-01-01T00:00:00Z")
                .requireFailure(2, "a backup directory has one moment");
        cluster.run("restore", backup, "--prefix=sellers/", "--exact")
                .requireFailure(1, "--prefix", "ends with a slash");
    }

    /** Returns the text and the expiry time of each document, by coordinate. */
    static Map<String, String> exportDocuments(
            ArcstoreClient source, @Nullable String coordinate, boolean hasVersions) {
        Map<String, String> documents = new HashMap<>();
        source.export(
                coordinate,
                document -> documents.put(
                        document.getPath(),
                        new String(document.getJson(), UTF_8) + " " + document.findExpiresAt()
                                + (hasVersions ? " " + document.getVersion() : "")));
        return documents;
    }

    static Map<String, String> selectSubtree(Map<String, String> documents, String prefix, String target) {
        return documents.entrySet().stream()
                .filter(entry -> (entry.getKey() + "/").startsWith(prefix + "/"))
                .collect(Collectors.toMap(
                        entry -> target + entry.getKey().substring(prefix.length()), Map.Entry::getValue));
    }

    private static Operation createLogin(String root, int email) {
        return Operation.put(root + "/login", ("{\"email\":" + email + "}").getBytes(UTF_8));
    }

    private static void writeOrders(int start, int end, String json) {
        IntStream.range(start, end)
                .mapToObj(index -> Operation.put(SELLER + "/orders/" + index, json.getBytes(UTF_8)))
                .gather(Gatherers.windowFixed(Limits.MAX_BATCH_OPERATIONS))
                .forEach(client::batch);
    }
}
