package io.arcstore.server.restore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.Coordinate;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Interval;
import io.arcstore.model.Limits;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RestoreRun;
import io.arcstore.model.RootDepths;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.index.CompiledIndex;
import io.arcstore.protocol.Mutation;
import io.arcstore.protocol.RestoreCounts;
import io.arcstore.protocol.RestoreTask;
import io.arcstore.protocol.RestoreTask.Mode;
import io.arcstore.protocol.RestoreTask.Phase;
import io.arcstore.routing.Document;
import io.arcstore.routing.ExportPage;
import io.arcstore.routing.Operation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Restores into a sorted map. Its restores have no run, so one write has at most 1,000 operations. */
class RangeRestorerTest {
    private static final int PAGE_LENGTH = 7;

    private final NavigableMap<Position, String> cluster = new TreeMap<>();
    private final List<List<Operation>> writes = new ArrayList<>();
    private int maxAcceptedOperations = Limits.MAX_BATCH_OPERATIONS;
    private String longKeyCoordinate = "";

    @ParameterizedTest
    @CsvSource({
        "a/1, a/1, EXACT", "a/1/1, a/1/1, EXACT", "a, a, EXACT", "a/1, b/2/1, EXACT", "a/1/1, a/11, EXACT",
        "a/1, a/1, OVERWRITE", "a, a, OVERWRITE", "a, b, OVERWRITE", "a, b/1/1, OVERWRITE", "a/1, b, OVERWRITE"
    })
    void prefixGetsTheDocumentsOfTheSourceWithOneWritePerRoot(String prefix, String target, Mode mode) {
        for (int seed = 0; seed < 50; seed++) {
            Random random = new Random(seed);
            Map<String, String> source = drawDocuments(random);
            Map<String, String> expected = drawDocuments(random);
            fillCluster(expected);
            if (mode == Mode.EXACT) {
                expected.keySet().removeIf(path -> isUnder(path, target));
            }
            source.forEach((path, json) -> {
                if (isUnder(path, prefix)) {
                    expected.put(target + path.substring(prefix.length()), json);
                }
            });

            RestoreCounts preview = restoreDocuments(source, prefix, target, mode, Phase.COMPARE);
            assertThat(writes).isEmpty();
            RestoreCounts counts = restoreDocuments(source, prefix, target, mode, Phase.WRITE);

            assertThat(cluster).as("seed %d", seed).isEqualTo(encodeDocuments(expected));
            assertThat(counts).isEqualTo(preview);
            assertThat(counts.nonAtomicRootCount()).isZero();
            assertThat(writes.stream().map(write -> findRoot(write.getFirst()))).doesNotHaveDuplicates();
            assertThat(writes)
                    .allSatisfy(write -> assertThat(write.stream()
                                    .map(RangeRestorerTest::findRoot)
                                    .distinct())
                            .hasSize(1));
        }
    }

    @Test
    void rootWithADifferenceIsReplacedWholeAndAnEqualOneIsSkipped() {
        fillCluster(Map.of("a/1/same", "1", "a/1/changed", "1", "a/1/extra", "1", "a/2/same", "1"));

        RestoreCounts counts = restoreDocuments(
                Map.of("a/1/same", "1", "a/1/changed", "2", "a/1/lost", "1", "a/2/same", "1"),
                "a",
                "a",
                Mode.EXACT,
                Phase.WRITE);

        assertThat(counts).isEqualTo(new RestoreCounts(4, 1, 1, 2, 1, 0, List.of()));
        assertThat(writes).hasSize(1);
        assertThat(writes.getFirst().stream().map(Operation::coordinate))
                .containsExactly("a/1", "a/1/changed", "a/1/lost", "a/1/same");
    }

    @Test
    void deletingMoreDocumentsThanOneWriteHoldsIsAtomic() {
        fillCluster(createOrders(0, 2500, "1"));

        RestoreCounts counts = restoreDocuments(createOrders(2400, 2450, "2"), "a/1", "a/1", Mode.EXACT, Phase.WRITE);

        assertThat(cluster).isEqualTo(encodeDocuments(createOrders(2400, 2450, "2")));
        assertThat(counts.deletedCount()).isEqualTo(2450);
        assertThat(writes).hasSize(1);
    }

    @Test
    void rootAboveOneWriteGetsOnlyItsDifferencesAndIsReported() {
        fillCluster(createOrders(0, 2500, "1"));

        RestoreCounts counts = restoreDocuments(createOrders(600, 3100, "1"), "a/1", "a/1", Mode.EXACT, Phase.WRITE);

        assertThat(cluster).isEqualTo(encodeDocuments(createOrders(600, 3100, "1")));
        assertThat(writes.stream().map(List::size)).containsExactly(1000, 200);
        assertThat(counts.nonAtomicRoots()).containsExactly("a/1");
    }

    @Test
    void rootThatTheClusterRefusesAsTooLargeIsDividedAndReported() {
        maxAcceptedOperations = 30;
        fillCluster(createOrders(0, 200, "1"));

        RestoreCounts counts = restoreDocuments(createOrders(50, 250, "1"), "a/1", "a/1", Mode.EXACT, Phase.WRITE);

        assertThat(cluster).isEqualTo(encodeDocuments(createOrders(50, 250, "1")));
        assertThat(writes.stream().mapToInt(List::size).sum()).isEqualTo(100);
        assertThat(counts.nonAtomicRoots()).containsExactly("a/1");
    }

    @Test
    void rootWithOneLongIndexKeyIsLeftUnchanged() {
        longKeyCoordinate = "a/1/orders/10";
        fillCluster(createOrders(0, 21, "1"));

        assertThatThrownBy(() -> restoreDocuments(createOrders(0, 21, "2"), "a/1", "a/1", Mode.EXACT, Phase.WRITE))
                .hasMessageContaining("has a key of more than");
        assertThat(cluster).isEqualTo(encodeDocuments(createOrders(0, 21, "1")));
    }

    @Test
    void exactRestoreOfSeveralRootsUnderAnotherCoordinateIsRefused() {
        assertThatThrownBy(() -> restoreDocuments(Map.of(), "a", "b", Mode.EXACT, Phase.WRITE))
                .hasMessageContaining("--into");
    }

    private RestoreCounts restoreDocuments(
            Map<String, String> source, String prefix, String target, Mode mode, Phase phase) {
        RestoreTask task =
                new RestoreTask(new RestoreTask.Selection(prefix, target, mode), phase, Interval.ALL, RestoreRun.NO_ID);
        Map<String, Position> startsByCursor = new HashMap<>();
        Function<String, CompletableFuture<ExportPage>> exporter = cursor -> {
            List<Document> page = cluster.tailMap(startsByCursor.getOrDefault(cursor, Position.MIN)).entrySet().stream()
                    .limit(PAGE_LENGTH)
                    .map(entry -> new Document(createDocument(entry)))
                    .toList();
            String next = null;
            if (!page.isEmpty()) {
                Position nextStart = page.getLast().stored().position().getSuccessor();
                next = ExportPage.createCursor(nextStart);
                startsByCursor.put(next, nextStart);
            }
            return CompletableFuture.completedFuture(new ExportPage(page, next));
        };
        RangeRestorer restorer = new RangeRestorer(task, RootDepths.DEFAULT, exporter, this::applyWrite);
        encodeDocuments(source).entrySet().forEach(entry -> restorer.addDocument(createDocument(entry)));
        return restorer.finishRange();
    }

    private CompletableFuture<Long> applyWrite(List<Operation> operations) {
        if (operations.size() > maxAcceptedOperations) {
            return CompletableFuture.failedFuture(new ArcstoreException(ErrorCode.TOO_LARGE, "too many operations"));
        }
        if (operations.stream().anyMatch(operation -> operation.coordinate().equals(longKeyCoordinate))) {
            return CompletableFuture.failedFuture(new ArcstoreException(
                    ErrorCode.TOO_LARGE, "'" + longKeyCoordinate + "' " + CompiledIndex.LONG_KEY_TEXT + "title'"));
        }
        writes.add(operations);
        for (Operation operation : operations) {
            Position position = encodePath(operation.coordinate());
            if (operation.kind() == Mutation.Kind.PUT) {
                cluster.put(position, new String(operation.json(), UTF_8));
            } else {
                cluster.subMap(
                                position,
                                operation.kind() == Mutation.Kind.DELETE
                                        ? position.getSuccessor()
                                        : position.getSubtreeEnd())
                        .clear();
            }
        }
        return CompletableFuture.completedFuture(1L);
    }

    private void fillCluster(Map<String, String> documents) {
        writes.clear();
        cluster.clear();
        cluster.putAll(encodeDocuments(documents));
    }

    private static Map<String, String> drawDocuments(Random random) {
        Map<String, String> documents = new HashMap<>();
        for (int count = random.nextInt(60); count > 0; count--) {
            StringBuilder path = new StringBuilder(List.of("a", "ab", "b").get(random.nextInt(3)));
            for (int depth = random.nextInt(4); depth > 0; depth--) {
                path.append(List.of("/1", "/11", "/2").get(random.nextInt(3)));
            }
            documents.put(path.toString(), Integer.toString(random.nextInt(2)));
        }
        return documents;
    }

    private static Map<String, String> createOrders(int start, int end, String json) {
        return IntStream.range(start, end).boxed().collect(Collectors.toMap(index -> "a/1/orders/" + index, _ -> json));
    }

    private static NavigableMap<Position, String> encodeDocuments(Map<String, String> documents) {
        NavigableMap<Position, String> encoded = new TreeMap<>();
        documents.forEach((path, json) -> encoded.put(encodePath(path), json));
        return encoded;
    }

    private static StoredDocument createDocument(Map.Entry<Position, String> entry) {
        return new StoredDocument(entry.getKey(), 1, entry.getValue().getBytes(UTF_8));
    }

    private static Position encodePath(String path) {
        return PositionCodec.encode(Coordinate.parse(path), RootDepths.DEFAULT);
    }

    private static Coordinate findRoot(Operation operation) {
        return RootDepths.DEFAULT.getRoot(Coordinate.parse(operation.coordinate()));
    }

    private static boolean isUnder(String path, String ancestor) {
        return (path + "/").startsWith(ancestor + "/");
    }
}
