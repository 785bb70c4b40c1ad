package io.arcstore.node.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Arc;
import io.arcstore.model.Coordinate;
import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.Limits;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.Stripe;
import io.arcstore.model.json.FieldPredicate;
import io.arcstore.model.json.JsonDocuments;
import io.arcstore.node.change.Change;
import io.arcstore.node.change.TransactionRow;
import io.arcstore.protocol.IntentOverlay;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanFilter;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.protocol.ScanResult;
import io.arcstore.protocol.Selection;
import io.arcstore.protocol.VisibleIntent;
import io.arcstore.protocol.write.PartAddress;
import io.arcstore.protocol.write.TransactionAttempt;
import io.arcstore.routing.PartitionAccess;
import io.arcstore.routing.PartitionInterval;
import io.arcstore.routing.ReadAttempt;
import io.arcstore.routing.RecentPrimaries;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares reads of partitions with random intents to scans of one map, to which the visible intents have been applied. */
class IntentOverlayTest {
    private static final int ORDER_COUNT = 24;
    private static final long STORED_VERSION = 1;
    private static final long INTENT_VERSION = 2;
    private static final Position ORDERS = encodePath("orders");
    private static final Position STOCK = encodePath("stock");
    private static final List<Arc> PARTITIONS = createPartitions();
    private static final Arc PRIMARY = PARTITIONS.getLast();
    private static final List<byte[]> SMALL_VALUES = List.of(createValue(0, 0), createValue(1, 0));
    private static final List<byte[]> LARGE_VALUES =
            List.of(createValue(0, 0), createValue(1, 1 << 20), createValue(1, 3 << 20));
    private static final Selection FILTER = Selection.ALL.withWhere(
            List.of(new FieldPredicate("/value", FieldPredicate.Operator.EQ, "1".getBytes(UTF_8))));

    enum Mode {
        PARALLEL,
        SEQUENTIAL,
        /** Results and overlays reach the byte limit of a reply. */
        LARGE
    }

    @ParameterizedTest
    @EnumSource
    void readEqualsTheScansOfTheVisibleState(Mode mode) {
        int remainderCount = 0;
        int deferredCount = 0;
        for (int seed = 0; seed < 3000; seed++) {
            Root root = new Root(new Random(seed), mode);
            List<Scan> scans =
                    Stream.generate(root::createScan).limit(1 + seed % 3).toList();
            long reservedBytes = mode == Mode.PARALLEL ? 1 << 20 : ReadAttempt.SEQUENTIAL_BYTES;

            new ReadAttempt(root, PARTITIONS, new RecentPrimaries(), reservedBytes, root).start(scans, seed % 2 == 0);

            assertThat(describeResults(root.snapshot))
                    .as("seed %d", seed)
                    .isEqualTo(describeResults(runScans(scans, root.visible, ScanLimit.FULL_REPLY)));
            remainderCount += root.remainderCount;
            deferredCount += root.deferredCount;
        }
        assertThat(remainderCount).as("the overlays with a remainder").isGreaterThan(100);
        assertThat(deferredCount > 0).as("whether puts were deferred").isEqualTo(mode == Mode.PARALLEL);
    }

    private static final class Root implements PartitionAccess, ReadAttempt.Listener {
        final Random random;
        final Mode mode;
        final NavigableMap<Position, StoredDocument> stored = new TreeMap<>();
        final NavigableMap<Position, StoredDocument> visible = new TreeMap<>();
        final Map<Arc, List<TransactionRow.Intent>> intentsByPartition = new HashMap<>();
        final List<VisibleIntent> visibleIntents = new ArrayList<>();
        List<ScanResult> snapshot = List.of();
        int remainderCount;
        int deferredCount;

        Root(Random random, Mode mode) {
            this.random = random;
            this.mode = mode;
            for (int orderId = 0; orderId < ORDER_COUNT; orderId++) {
                for (Position position : selectPositions(orderId)) {
                    stored.put(position, new StoredDocument(position, STORED_VERSION, selectValue()));
                }
            }
            visible.putAll(stored);
            int transactionCount = 1 + random.nextInt(4);
            List<List<Change.DocumentChange>> transactions = Stream.<List<Change.DocumentChange>>generate(
                            ArrayList::new)
                    .limit(transactionCount)
                    .toList();
            if (random.nextInt(5) == 0) {
                transactions.getFirst().add(new Change.DeleteSubtree(ORDERS));
                transactionCount = 1;
            }
            int changedPercent = random.nextInt(100);
            for (int orderId = 0; orderId < ORDER_COUNT; orderId++) {
                if (random.nextInt(100) < changedPercent) {
                    addChanges(orderId, transactions.get(random.nextInt(transactionCount)));
                }
            }
            transactions.forEach(this::prepareTransaction);
        }

        Scan createScan() {
            Scan scan = new Scan(
                    new Interval(encodeOrder(random.nextInt(10)), encodeOrder(random.nextInt(8, ORDER_COUNT + 1))),
                    random.nextBoolean(),
                    random.nextBoolean() ? random.nextInt(4) : random.nextInt(40),
                    random.nextBoolean() ? 4 : Limits.MAX_COORDINATE_SEGMENTS);
            return switch (mode == Mode.LARGE ? 0 : random.nextInt(4)) {
                case 1 -> scan.withSelection(FILTER.withFields(List.of("/value")));
                case 2 -> scan.withSelection(FILTER.withOutput(Selection.Output.COUNT));
                default -> scan;
            };
        }

        private List<Position> selectPositions(int orderId) {
            return Stream.of("", "/items/1", "/items/2")
                    .filter(_ -> random.nextBoolean())
                    .map(suffix -> encodePath("orders/" + orderId + suffix))
                    .toList();
        }

        private byte[] selectValue() {
            List<byte[]> values = mode == Mode.LARGE ? LARGE_VALUES : SMALL_VALUES;
            return values.get(random.nextInt(values.size()));
        }

        private void addChanges(int orderId, List<Change.DocumentChange> changes) {
            if (random.nextInt(4) == 0) {
                changes.addFirst(new Change.DeleteSubtree(encodeOrder(orderId)));
            }
            for (Position position : selectPositions(orderId)) {
                if (mode != Mode.LARGE
                        && stored.containsKey(position)
                        && random.nextInt(3) == 0
                        && changes.stream()
                                .noneMatch(change -> change.getInterval().contains(position))) {
                    changes.add(new Change.Patch(position, STORED_VERSION, selectValue()));
                    continue;
                }
                changes.add(
                        random.nextBoolean() ? new Change.Put(position, selectValue()) : new Change.Delete(position));
            }
        }

        private void prepareTransaction(List<Change.DocumentChange> changes) {
            boolean isVisible = random.nextInt(3) > 0;
            for (Arc partition : PARTITIONS) {
                long intentId = random.nextLong();
                intentsByPartition
                        .computeIfAbsent(partition, _ -> new ArrayList<>())
                        .add(new TransactionRow.Intent(
                                intentId,
                                new TransactionAttempt(1, STOCK, 1),
                                PartAddress.ofPosition(ORDERS),
                                STOCK,
                                1,
                                changes.stream()
                                        .filter(change -> partition.extent().overlaps(change.getInterval()))
                                        .map(Change.class::cast)
                                        .toList(),
                                List.of(),
                                null,
                                /* isInsertOnly= */ false));
                if (isVisible) {
                    visibleIntents.add(new VisibleIntent(intentId, INTENT_VERSION));
                }
            }
            for (Change.DocumentChange change : isVisible ? changes : List.<Change.DocumentChange>of()) {
                visible.keySet().removeIf(change.getInterval()::contains);
                if (change instanceof Change.Put(Position position, byte[] json, long _)) {
                    visible.put(position, new StoredDocument(position, INTENT_VERSION, json));
                } else if (change instanceof Change.Patch(Position position, long _, byte[] mergePatch, long _)) {
                    byte[] json =
                            JsonDocuments.applyMergePatch(stored.get(position).json(), mergePatch);
                    visible.put(position, new StoredDocument(position, INTENT_VERSION, json));
                }
            }
        }

        @Override
        public void scanPartition(Arc partition, List<Scan> scans, ScanLimit limit, Consumer<Response> callback) {
            NavigableMap<Position, StoredDocument> documents = new TreeMap<>(stored);
            documents.keySet().removeIf(position -> !partition.extent().contains(position));
            IntentPatches patches = new IntentPatches(scans, intentsByPartition.get(partition));
            ScanLimit baseLimit = ScanLimit.stopAfter(Math.min(limit.stopBytes(), 1 + random.nextInt(600)));
            ScanReport report = ScanReport.create(
                    scans,
                    runScans(scans, documents, limit),
                    limit,
                    patches.applyToBases(runScans(patches.listBaseScans(), documents, baseLimit))
                            .replacePatches(intentsByPartition.get(partition)),
                    partition.equals(PRIMARY) ? visibleIntents : List.of(),
                    _ -> PRIMARY);
            if (report.intents() != null) {
                report.intents().overlays().forEach(overlay -> checkOverlay(overlay, scans.get(overlay.scanIndex())));
            }
            assertThat(report.countBytes()).isLessThanOrEqualTo(ScanLimit.FULL_REPLY.maxBytes());
            callback.accept(Response.PartitionResult.ofScans(1, List.of(), report.results(), null, report.intents()));
        }

        /** The token of a reader may permit nothing but {@code scan}. */
        private void checkOverlay(IntentOverlay overlay, Scan scan) {
            remainderCount += overlay.needsRemainder() ? 1 : 0;
            assertThat(scan.interval().encloses(overlay.coveredInterval())).isTrue();
            for (IntentOverlay.Intent intent : overlay.intents()) {
                assertThat(intent.deletes()).allMatch(scan.interval()::encloses);
                assertThat(intent.deferredPuts())
                        .allMatch(put -> scan.interval().contains(put.position()));
                assertThat(intent.puts()).allMatch(put -> scan.interval().contains(put.position()));
            }
        }

        @Override
        public void readPartition(Arc partition, List<Scan> scans, ScanLimit limit, Consumer<Response> callback) {
            scanPartition(partition, scans, limit, callback);
        }

        @Override
        public void readVersion(Arc partition, List<PutReference> puts, Consumer<Response> callback) {
            List<ScanResult> results = new ArrayList<>();
            for (PutReference put : puts) {
                assertThat(intentsByPartition.get(partition)).anyMatch(intent -> intent.id() == put.intentId());
                results.add(new ScanResult(List.of(visible.get(put.position())), false));
            }
            deferredCount += puts.size();
            callback.accept(new Response.PartitionResult(1, List.of(), results, null));
        }

        @Override
        public boolean wasEmpty(PartitionInterval key) {
            return false;
        }

        @Override
        public void recordScan(Arc partition, PartitionInterval key, boolean isEmpty) {}

        @Override
        public void onSnapshot(List<ScanResult> results, List<String> nodes) {
            snapshot = results;
        }

        @Override
        public void onConflict() {
            throw new AssertionError("no partition has changed");
        }

        @Override
        public void onRefusal(Response.ErrorResponse errorResponse) {
            throw new AssertionError(errorResponse);
        }
    }

    private static List<ScanResult> runScans(
            List<Scan> scans, NavigableMap<Position, StoredDocument> documents, ScanLimit limit) {
        List<ScanResult> results = new ArrayList<>();
        long remainingBytes = limit.stopBytes();
        for (Scan scan : scans) {
            ScanFilter filter = scan.createFilter();
            List<StoredDocument> selected = (scan.isDescending() ? documents.reversed() : documents)
                    .values().stream()
                            .filter(document -> scan.interval().contains(document.position()))
                            .map(filter::apply)
                            .filter(Objects::nonNull)
                            .toList();
            int count = 0;
            while (count < Math.min(scan.limit(), selected.size()) && remainingBytes > 0) {
                remainingBytes -= ScanLimit.getReplyBytes(selected.get(count++));
            }
            boolean hasMore = count < selected.size();
            results.add(
                    scan.countsDocuments()
                            ? ScanResult.ofCount(
                                    scan,
                                    count,
                                    count == 0 ? null : selected.get(count - 1).position(),
                                    hasMore)
                            : new ScanResult(selected.subList(0, count), hasMore));
        }
        return results;
    }

    private static List<String> describeResults(List<ScanResult> results) {
        return results.stream()
                .map(result -> "%s, count %d, hasMore %b, %s"
                        .formatted(
                                result.documents().stream()
                                        .map(document -> PositionCodec.decodePath(document.position()) + " v"
                                                + document.version() + " " + document.json().length + " bytes")
                                        .toList(),
                                result.count(),
                                result.hasMore(),
                                result.suspension()))
                .toList();
    }

    /** Two ranges of orders, two stripes of orders, and the rest of the root. */
    private static List<Arc> createPartitions() {
        Interval striped = new Interval(encodeOrder(12), ORDERS.getSubtreeEnd());
        List<Extent> extents = List.of(
                new Extent(new Interval(Position.MIN, encodeOrder(6)), null),
                new Extent(new Interval(encodeOrder(6), striped.start()), null),
                new Extent(striped, new Stripe(0, 2, ORDERS.bytes().length)),
                new Extent(striped, new Stripe(1, 2, ORDERS.bytes().length)),
                new Extent(new Interval(striped.end(), Position.MAX), null));
        return IntStream.range(0, extents.size())
                .mapToObj(index -> Arc.createInitial(1 + index, extents.get(index), List.of("n1")))
                .toList();
    }

    private static byte[] createValue(int value, int paddingBytes) {
        return ("{\"value\":" + value + ",\"padding\":\"" + "x".repeat(paddingBytes) + "\"}").getBytes(UTF_8);
    }

    private static Position encodeOrder(int orderId) {
        return encodePath("orders/" + orderId);
    }

    private static Position encodePath(String path) {
        return PositionCodec.encode(Coordinate.parse("sellers/7/" + path), RootDepths.DEFAULT);
    }
}
