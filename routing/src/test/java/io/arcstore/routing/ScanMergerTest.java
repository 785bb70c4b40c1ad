package io.arcstore.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Arc;
import io.arcstore.model.Coordinate;
import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.Stripe;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanResult;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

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
