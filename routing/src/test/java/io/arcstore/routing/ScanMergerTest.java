package io.arcstore.routing;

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
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.protocol.ScanResult;
import io.arcstore.protocol.wire.ReplyBytes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScanMergerTest {
    private static final RootDepths DEPTHS = RootDepths.DEFAULT;
    private static final Position ORDERS = encodePath("sellers/7/orders");

    @Test
    void mergedResultIsAPrefixOfTheUnsplitResult() {
        for (int seed = 0; seed < 3000; seed++) {
            Random random = new Random(seed);
            List<StoredDocument> documents = createOrders(random.ints(random.nextInt(40), 0, 100));
            Scan scan = new Scan(
                    new Interval(encodeOrder(random.nextInt(50)), encodeOrder(random.nextInt(50, 101))),
                    random.nextBoolean(),
                    random.nextInt(25),
                    32);
            boolean isTruncating = seed % 3 == 0;
            ScanMerger merger = new ScanMerger(scan, createPartitions());

            readPartitions(merger, documents, () -> isTruncating ? random.nextInt(6) : Integer.MAX_VALUE);

            ScanResult actual = merger.createResult(Long.MAX_VALUE);
            int maxCount = isTruncating ? actual.documents().size() : Integer.MAX_VALUE;
            assertThat(actual).as("seed %d", seed).isEqualTo(runScan(scan, documents.stream(), maxCount));
        }
    }

    @Test
    void lastOrdersAreReadFromTheStripesOnly() {
        ScanMerger merger = new ScanMerger(new Scan(Interval.ofDescendants(ORDERS), true, 10, 32), createPartitions());

        List<Arc> readPartitions =
                readPartitions(merger, createOrders(IntStream.range(0, 100)), () -> Integer.MAX_VALUE);

        assertThat(readPartitions)
                .extracting(partition -> partition.extent().getKeyPrefix())
                .containsExactlyInAnyOrder(1, 2, 3);
    }

    @Test
    void stripeWithMoreThanItsShareIsReadAgain() {
        Arc stripe = createPartitions().get(3);
        List<StoredDocument> documents = createOrders(IntStream.range(0, 2000)
                .filter(id -> id % 20 == 0 || stripe.extent().contains(encodeOrder(id))));
        for (boolean isDescending : List.of(true, false)) {
            Scan scan = new Scan(Interval.ofDescendants(ORDERS), isDescending, 300, 32);
            ScanMerger merger = new ScanMerger(scan, createPartitions());
            assertThat(merger.clipScan(stripe).limit()).isLessThan(150);

            List<Arc> readPartitions = readPartitions(merger, documents, () -> Integer.MAX_VALUE);

            assertThat(readPartitions).filteredOn(stripe::equals).hasSize(2);
            assertThat(merger.createResult(Long.MAX_VALUE))
                    .isEqualTo(runScan(scan, documents.stream(), Integer.MAX_VALUE));
        }
    }

    @Test
    void trimmingAfterEachPartitionKeepsTheResultOfTheByteLimit() {
        for (int seed = 0; seed < 3000; seed++) {
            Random random = new Random(seed);
            List<StoredDocument> documents = createOrders(random.ints(random.nextInt(60), 0, 100));
            Scan scan = new Scan(Interval.ofDescendants(ORDERS), random.nextBoolean(), random.nextInt(50), 32);
            long maxBytes = random.nextInt(4000);
            ScanMerger untrimmed = new ScanMerger(scan, createPartitions());
            readPartitions(untrimmed, documents, () -> Integer.MAX_VALUE);
            ScanMerger trimmed = new ScanMerger(scan, createPartitions());

            readPartitions(trimmed, documents, () -> {
                trimmed.trimDocuments(maxBytes);
                return Integer.MAX_VALUE;
            });

            ScanResult actual = trimmed.createResult(maxBytes);
            assertThat(actual)
                    .as("seed %d", seed)
                    .isEqualTo(untrimmed.createResult(maxBytes))
                    .isEqualTo(
                            runScan(scan, documents.stream(), actual.documents().size()));
        }
    }

    @Test
    void largeReadOfSeveralScansEqualsTheUnsplitResult() {
        byte[] largeJson = new byte[Limits.MAX_DOCUMENT_BYTES - 1000];
        for (int seed = 0; seed < 3000; seed++) {
            Random random = new Random(seed);
            List<StoredDocument> documents = createOrders(random.ints(60, 0, 100)).stream()
                    .map(order -> random.nextInt(4) == 0 ? new StoredDocument(order.position(), 1, largeJson) : order)
                    .toList();
            List<Scan> scans = Stream.generate(() -> new Scan(
                            new Interval(encodeOrder(random.nextInt(70)), encodeOrder(random.nextInt(70, 101))),
                            random.nextBoolean(),
                            random.nextInt(12),
                            32))
                    .limit(3)
                    .toList();
            LargeRead read = new LargeRead(documents, new ArrayList<>(), new ArrayList<>());

            new ReadAttempt(read, createPartitions(), new RecentPrimaries(), ReadAttempt.SEQUENTIAL_BYTES, read)
                    .start(scans, false);

            assertThat(describeResults(read.results()))
                    .as("seed %d", seed)
                    .isEqualTo(describeResults(runScans(scans, documents, ScanLimit.FULL_REPLY)));
        }
    }

    @ParameterizedTest
    @CsvSource({"false, 1, 4000000", "true, 1, 4000000", "false, 10000, 20000", "true, 10000, 20000"})
    void laterStripesOfALargeReadReturnNothingBeyondTheEndOfItsPage(
            boolean isDescending, int limit, int documentBytes) {
        byte[] json = new byte[documentBytes];
        List<StoredDocument> documents = IntStream.range(0, 10_000)
                .mapToObj(id -> new StoredDocument(encodeOrder(id), 1, json))
                .toList();
        List<Arc> stripes = IntStream.range(0, 16)
                .mapToObj(index -> Arc.createInitial(
                        1 + index,
                        new Extent(Interval.ofDescendants(ORDERS), new Stripe(index, 16, ORDERS.bytes().length)),
                        List.of("n1")))
                .toList();
        List<Scan> scans = List.of(new Scan(Interval.ofDescendants(ORDERS), isDescending, limit, 32));
        LargeRead read = new LargeRead(documents, new ArrayList<>(), new ArrayList<>());

        new ReadAttempt(read, stripes, new RecentPrimaries(), ReadAttempt.SEQUENTIAL_BYTES, read).start(scans, false);

        assertThat(describeResults(read.results()))
                .isEqualTo(describeResults(runScans(scans, documents, ScanLimit.FULL_REPLY)));
        assertThat(ReplyBytes.sumResults(read.partitionResults()))
                .isLessThan(8 * ReplyBytes.sumResults(read.results()));
    }

    /** Serves an attempt from {@code documents}, and collects its {@code results} and those of its partitions. */
    private record LargeRead(
            List<StoredDocument> documents, List<ScanResult> results, List<ScanResult> partitionResults)
            implements PartitionAccess, ReadAttempt.Listener {
        @Override
        public void scanPartition(Arc partition, List<Scan> scans, ScanLimit limit, Consumer<Response> callback) {
            List<StoredDocument> held = documents.stream()
                    .filter(document -> partition.extent().contains(document.position()))
                    .toList();
            List<ScanResult> scanResults = runScans(scans, held, limit);
            partitionResults.addAll(scanResults);
            callback.accept(new Response.PartitionResult(1, List.of(), scanResults, null));
        }

        @Override
        public void readPartition(Arc partition, List<Scan> scans, ScanLimit limit, Consumer<Response> callback) {
            scanPartition(partition, scans, limit, callback);
        }

        @Override
        public void readVersion(Arc partition, List<PutReference> puts, Consumer<Response> callback) {
            scanPartition(partition, List.of(), ScanLimit.FULL_REPLY, callback);
        }

        @Override
        public boolean wasEmpty(PartitionInterval key) {
            return false;
        }

        @Override
        public void recordScan(Arc partition, PartitionInterval key, boolean isEmpty) {}

        @Override
        public void onSnapshot(List<ScanResult> snapshot, List<String> nodes) {
            results.addAll(snapshot);
        }

        @Override
        public void onConflict() {
            throw new AssertionError("the read conflicts without a write");
        }

        @Override
        public void onRefusal(Response.ErrorResponse errorResponse) {
            throw new AssertionError(errorResponse);
        }
    }

    private static List<ScanResult> runScans(List<Scan> scans, List<StoredDocument> documents, ScanLimit limit) {
        List<ScanResult> results = new ArrayList<>();
        long remainingBytes = limit.stopBytes();
        for (Scan scan : scans) {
            List<StoredDocument> selected =
                    runScan(scan, documents.stream(), Integer.MAX_VALUE).documents();
            int count = 0;
            while (count < selected.size() && remainingBytes > 0) {
                remainingBytes -= ScanLimit.getReplyBytes(selected.get(count++));
            }
            results.add(runScan(scan, documents.stream(), count));
        }
        return results;
    }

    private static List<String> describeResults(List<ScanResult> results) {
        return results.stream()
                .map(result -> result.documents().stream()
                                .map(document -> PositionCodec.decodeLastSegment(document.position()))
                                .toList()
                        + (result.hasMore() ? " and more" : ""))
                .toList();
    }

    private static List<Arc> readPartitions(
            ScanMerger merger, List<StoredDocument> documents, Supplier<Integer> maxCounts) {
        List<Arc> readPartitions = new ArrayList<>();
        for (List<Arc> next = merger.takeNextPartitions(ignored -> false);
                !next.isEmpty();
                next = merger.takeNextPartitions(ignored -> false)) {
            for (Arc partition : next) {
                Stream<StoredDocument> held =
                        documents.stream().filter(document -> partition.extent().contains(document.position()));
                merger.addResult(partition, runScan(merger.clipScan(partition), held, maxCounts.get()));
            }
            readPartitions.addAll(next);
        }
        return readPartitions;
    }

    private static ScanResult runScan(Scan scan, Stream<StoredDocument> documents, int maxCount) {
        List<StoredDocument> selected = documents
                .filter(document -> scan.interval().contains(document.position()))
                .collect(Collectors.toCollection(ArrayList::new));
        if (scan.isDescending()) {
            Collections.reverse(selected);
        }
        int count = Math.min(selected.size(), Math.min(scan.limit(), maxCount));
        return new ScanResult(selected.subList(0, count), count < selected.size());
    }

    /** Three ranges, then three stripes, of which one is split by range. */
    private static List<Arc> createPartitions() {
        Position end = ORDERS.getSubtreeEnd();
        int length = ORDERS.bytes().length;
        List<Extent> extents = List.of(
                new Extent(new Interval(Position.MIN, encodeOrder(20)), null),
                new Extent(new Interval(encodeOrder(20), encodeOrder(25)), null),
                new Extent(new Interval(encodeOrder(25), encodeOrder(60)), null),
                new Extent(new Interval(encodeOrder(60), end), new Stripe(0, 3, length)),
                new Extent(new Interval(encodeOrder(60), end), new Stripe(1, 3, length)),
                new Extent(new Interval(encodeOrder(60), encodeOrder(80)), new Stripe(2, 3, length)),
                new Extent(new Interval(encodeOrder(80), end), new Stripe(2, 3, length)));
        return extents.stream()
                .map(extent -> Arc.createInitial(1 + extents.indexOf(extent), extent, List.of("n1")))
                .toList();
    }

    private static List<StoredDocument> createOrders(IntStream orderIds) {
        return orderIds.distinct()
                .sorted()
                .mapToObj(orderId -> new StoredDocument(encodeOrder(orderId), 1, new byte[1]))
                .toList();
    }

    private static Position encodeOrder(int orderId) {
        return encodePath("sellers/7/orders/" + orderId);
    }

    private static Position encodePath(String path) {
        return PositionCodec.encode(Coordinate.parse(path), DEPTHS);
    }
}
