package io.arcstore.storage.documents;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.CompressionDictionary;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.storage.api.DamageModel;
import io.arcstore.storage.api.StoreOperation;
import io.arcstore.storage.api.StoreOperation.AddDictionary;
import io.arcstore.storage.api.StoreOperation.DeleteDocument;
import io.arcstore.storage.api.StoreOperation.DeleteInterval;
import io.arcstore.storage.api.StoreOperation.MarkDamaged;
import io.arcstore.storage.api.StoreOperation.PutDocument;
import io.arcstore.storage.encoding.StoredUsage;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares the store with a sorted map, under random workloads that exceed its internal limits: those on the number of roots, on
 * the documents of a root and on the size of a document, in every combination that is small enough. The batches of a workload
 * hold from one root to all, and so exceed the limits on a batch. {@code -Darcstore.modelSeed=N} selects other workloads.
 */
class StoreLimitsModelTest {
    private static final int[] ROOT_COUNT_LIMITS = {
        4, EmptyIntervalTracker.MAX_TRACKED_ROOTS, ReclamationPolicy.MAX_TRACKED_RUNS, ReclamationPolicy.MAX_DUE_RANGES
    };
    private static final int[] CHILD_COUNT_LIMITS = {
        4,
        PrefetchedRange.MAX_DOCUMENT_COUNT,
        EmptyIntervalTracker.DELETIONS_PER_PROBE,
        RocksCursor.MAX_UNREPORTED_TOMBSTONES,
        BatchTranslator.MAX_POINT_DELETES_PER_INTERVAL,
        ReclamationPolicy.MIN_RUN_DELETIONS
    };
    private static final int[] DOCUMENT_BYTE_LIMITS = {
        64, RocksCursor.BUFFER_BYTES, StoredUsage.MIN_LARGE_BYTES, StoreWriter.LARGE_DOCUMENT_BYTES
    };
    private static final long MAX_WORKLOAD_DOCUMENTS = 2 * UsageTable.MIN_SAMPLED_DOCUMENTS;
    private static final long MAX_WORKLOAD_BYTES = 16 << 20;

    private static final byte[] TEXT = "{\"status\":\"paid\"}".repeat(1 << 16).getBytes(UTF_8);

    @TempDir
    Path directory;

    private final DamageModel model = new DamageModel();
    private ModelledStore fixture;
    private Random random;
    private Workload workload;
    private long lastVersion;

    record Workload(int rootCountLimit, int childCountLimit, int documentByteLimit, long seed) {}

    static List<Workload> listWorkloads() {
        Random seeds = new Random(Long.getLong("arcstore.modelSeed", 1));
        List<Workload> workloads = new ArrayList<>();
        for (int rootCount : ROOT_COUNT_LIMITS) {
            for (int childCount : CHILD_COUNT_LIMITS) {
                for (int documentBytes : DOCUMENT_BYTE_LIMITS) {
                    long documentCount = (long) rootCount * childCount;
                    if (documentCount <= MAX_WORKLOAD_DOCUMENTS
                            && documentCount * documentBytes <= MAX_WORKLOAD_BYTES) {
                        workloads.add(new Workload(rootCount, childCount, documentBytes, seeds.nextLong()));
                    }
                }
            }
        }
        return workloads;
    }

    @AfterEach
    void closeStore() {
        fixture.close();
    }

    @ParameterizedTest
    @MethodSource("listWorkloads")
    void readsMatchASortedMapBeyondTheLimits(Workload selected) {
        workload = selected;
        random = new Random(workload.seed());
        fixture = new ModelledStore(directory);
        List<List<Position>> roots = IntStream.rangeClosed(0, workload.rootCountLimit() * 5 / 4)
                .mapToObj(root -> IntStream.range(0, drawAround(workload.childCountLimit()))
                        .mapToObj(child -> ModelledStore.encodeChild(root, child))
                        .toList())
                .toList();
        Function<List<Position>, List<StoreOperation>> rootDeletion =
                children -> List.of(new DeleteInterval(0, 0, toInterval(children)));
        List<Runnable> removals = new ArrayList<>(List.of(
                // Only this batch is sure to exceed the limit on the point deletes of a batch.
                () -> changeRoots(roots, rootDeletion),
                () -> changeEachRoot(roots, rootDeletion),
                () -> changeEachRoot(roots, rootDeletion.compose(this::drawSublist)),
                () -> changeEachRoot(roots, this::drawPointDeletions),
                () -> changeEachRoot(
                        roots, children -> List.of(new MarkDamaged(0, toInterval(drawSublist(children)))))));
        Collections.shuffle(removals, random);

        for (var removal : removals) {
            changeEachRoot(roots, this::createPuts);
            removal.run();
            changeEachRoot(roots, children -> createPuts(drawSublist(drawSublist(children))));
            runMaintenance(roots.get(random.nextInt(roots.size())));
            roots.forEach(this::verifyRoot);
        }
    }

    /** Divides the roots into batches of random sizes. */
    private void changeEachRoot(List<List<Position>> roots, Function<List<Position>, List<StoreOperation>> change) {
        int maxRootsPerBatch = random.nextBoolean() ? 1 : 2 * roots.size();
        for (int start = 0; start < roots.size(); ) {
            int end = Math.min(roots.size(), start + 1 + random.nextInt(maxRootsPerBatch));
            changeRoots(roots.subList(start, end), change);
            start = end;
        }
    }

    private void changeRoots(List<List<Position>> roots, Function<List<Position>, List<StoreOperation>> change) {
        writeBatch(roots.stream().map(change).flatMap(List::stream).toList());
        roots.forEach(this::verifyRoot);
    }

    private List<StoreOperation> drawPointDeletions(List<Position> children) {
        return (random.nextBoolean() ? children : drawSublist(children))
                .stream()
                        .<StoreOperation>map(child -> new DeleteDocument(0, 0, child))
                        .toList();
    }

    private void runMaintenance(List<Position> children) {
        switch (random.nextInt(4)) {
            case 0 -> fixture.flushStore();
            case 1 -> {
                fixture.flushStore();
                fixture.restartStore();
            }
            case 2 -> importChildren(children);
            default -> {
                int generation = fixture.getStore().listDictionaries().size() + 1;
                fixture.writeBatch(List.of(new AddDictionary(
                        CompressionDictionary.create(generation, Arrays.copyOf(TEXT, 1000 + generation)))));
            }
        }
    }

    private void importChildren(List<Position> children) {
        writeBatch(List.of(new DeleteInterval(0, 0, toInterval(children))));
        List<StoredDocument> documents =
                children.stream().map(this::createDocument).toList();
        fixture.commitImport(0, documents);
        documents.forEach(document -> model.applyOperation(new PutDocument(0, 0, document)));
    }

    private void writeBatch(List<StoreOperation> batch) {
        batch.forEach(model::applyOperation);
        fixture.writeBatch(batch);
    }

    private void verifyRoot(List<Position> children) {
        Interval interval = toInterval(random.nextInt(4) == 0 ? drawSublist(children) : children);
        Position position = children.get(random.nextInt(children.size()));
        boolean isDescending = random.nextBoolean();
        boolean isPrefetched = random.nextBoolean();
        record Answers(List<Long> versions, long version, String text) {}

        Answers actual = fixture.readView(view -> {
            if (isPrefetched) {
                view.prefetchInterval(0, toInterval(children));
            }
            long version = DamageModel.findVersion(view, 0, position);
            return new Answers(
                    DamageModel.scanVersions(view, 0, interval, isDescending, null),
                    version,
                    version < 0 ? "" : new String(view.findDocument(0, position).json(), UTF_8));
        });

        assertThat(actual.versions())
                .as("the versions in %s", interval)
                .isEqualTo(model.predictScan(interval, isDescending));
        assertThat(actual.version()).as("the version at %s", position).isEqualTo(model.predictLookup(position));
        if (actual.version() >= 0) {
            assertThat(actual.text())
                    .isEqualTo(new String(model.documents().get(position).json(), UTF_8));
        }
    }

    private List<StoreOperation> createPuts(List<Position> positions) {
        return positions.stream()
                .<StoreOperation>map(position -> new PutDocument(0, 0, createDocument(position)))
                .toList();
    }

    private StoredDocument createDocument(Position position) {
        byte[] json = Arrays.copyOf(TEXT, drawAround(workload.documentByteLimit()));
        json[random.nextInt(json.length)] = '#';
        return new StoredDocument(position, ++lastVersion, json);
    }

    /** Returns a value next to {@code limit} in one case of eight, and otherwise one up to a quarter above it. */
    private int drawAround(int limit) {
        return random.nextInt(8) == 0 ? limit - 1 + random.nextInt(3) : limit + 1 + random.nextInt(limit / 4);
    }

    private List<Position> drawSublist(List<Position> positions) {
        int start = random.nextInt(positions.size());
        return positions.subList(start, random.nextInt(start, positions.size()) + 1);
    }

    private static Interval toInterval(List<Position> positions) {
        return new Interval(positions.getFirst(), positions.getLast().getSuccessor());
    }
}
