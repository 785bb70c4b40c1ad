package io.arcstore.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Coordinate;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.model.StoredDocument;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanResult;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.storage.api.StoreOperation;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RootCacheTest {
    private static final Keyspace KEYSPACE = new Keyspace(1, 0, 1);
    private static final Position ORDERS = encodePath("");
    private static final long ROOT_HASH = ORDERS.getRootHash();
    private static final Codec<ScanResult> CODEC = Codec.of(ScanResult.class);

    private final NavigableMap<Position, StoredDocument> stored = new TreeMap<>();
    private RootCache cache = new RootCache(1 << 20);
    private long lastVersion;

    @Test
    void hitsEqualTheStoreUnderConcurrentFillsAndWrites() {
        int hitCount = 0;
        for (int seed = 0; seed < 500; seed++) {
            Random random = new Random(seed);
            cache = new RootCache(seed % 2 == 0 ? 1 << 20 : 1500);
            List<Runnable> pendingFills = new ArrayList<>();
            for (int step = 0; step < 100; step++) {
                Position position = choosePosition(random);
                Scan scan = chooseScan(random, position);
                switch (random.nextInt(8)) {
                    case 0 ->
                        applyDeletion(Interval.ofDocument(position), new StoreOperation.DeleteDocument(1, 0, position));
                    case 1 ->
                        applyDeletion(
                                Interval.ofSubtree(position),
                                new StoreOperation.DeleteInterval(1, 0, Interval.ofSubtree(position)));
                    case 2, 3 -> pendingFills.add(startFill(scan));
                    default -> putDocument(position);
                }
                if (!pendingFills.isEmpty() && random.nextInt(3) == 0) {
                    pendingFills.remove(random.nextInt(pendingFills.size())).run();
                }
                List<ScanResult> cached = random.nextBoolean() ? cache.scan(KEYSPACE, ROOT_HASH, List.of(scan)) : null;
                if (cached != null) {
                    hitCount += cached.getFirst().documents().isEmpty() ? 0 : 1;
                    assertThat(CODEC.encode(cached.getFirst()))
                            .as("seed %d", seed)
                            .isEqualTo(CODEC.encode(computeExpected(scan)));
                }
            }
        }
        assertThat(hitCount).isGreaterThan(1000);
    }

    @Test
    void lastOrdersStayCachedWhileOrdersArrive() {
        Scan scan = new Scan(Interval.ofDescendants(ORDERS), true, 10, 4);
        IntStream.range(0, 20).forEach(orderId -> putDocument(encodePath("/" + orderId)));
        startFill(scan).run();

        for (int orderId = 20; orderId < 5000; orderId++) {
            putDocument(encodePath("/" + orderId));
            List<StoredDocument> page =
                    cache.scan(KEYSPACE, ROOT_HASH, List.of(scan)).getFirst().documents();
            assertThat(page).hasSize(10);
            assertThat(page.getFirst().version()).isEqualTo(lastVersion);
        }
    }

    /** Reads the whole interval now, or its upper end for a descending scan, and delivers that when the result is run. */
    private Runnable startFill(Scan scan) {
        ScanResult last = computeExpected(new Scan(scan.interval(), true, scan.limit() + 1, 32));
        Interval known = scan.isDescending() && last.hasMore()
                ? new Interval(
                        last.documents().getLast().position(), scan.interval().end())
                : scan.interval();
        List<StoredDocument> documents =
                computeExpected(new Scan(known, false, Integer.MAX_VALUE, 32)).documents();
        var filler = cache.startFill(KEYSPACE, ROOT_HASH);
        return () -> filler.accept(RootEditor.packIntervals(
                known.isEmpty() ? List.of() : List.of(new ScanExecutor.KnownInterval(known, documents))));
    }

    private ScanResult computeExpected(Scan scan) {
        List<StoredDocument> selected = (scan.isDescending() ? stored.descendingMap() : stored)
                .values().stream()
                        .filter(document -> scan.interval().contains(document.position()))
                        .filter(document -> PositionCodec.decode(document.position())
                                        .segments()
                                        .size()
                                <= scan.maxSegmentCount())
                        .toList();
        return new ScanResult(
                selected.subList(0, Math.min(scan.limit(), selected.size())), selected.size() > scan.limit());
    }

    private void putDocument(Position position) {
        StoredDocument document = new StoredDocument(position, ++lastVersion, new byte[(int) (lastVersion % 7)]);
        stored.put(position, document);
        cache.apply(KEYSPACE, ROOT_HASH, new StoreOperation.PutDocument(1, 0, document));
    }

    private void applyDeletion(Interval interval, StoreOperation.DocumentChange deletion) {
        stored.subMap(interval.start(), interval.end()).clear();
        cache.apply(KEYSPACE, ROOT_HASH, deletion);
    }

    static Scan chooseScan(Random random, Position position) {
        return new Scan(
                random.nextInt(4) == 0
                        ? Interval.ofDocument(position)
                        : new Interval(
                                position, random.nextBoolean() ? ORDERS.getSubtreeEnd() : choosePosition(random)),
                random.nextBoolean(),
                random.nextInt(6),
                random.nextBoolean() ? 4 : 32);
    }

    static Position choosePosition(Random random) {
        return encodePath("/" + random.nextInt(15) + (random.nextInt(4) == 0 ? "/items" : ""));
    }

    static Position encodePath(String suffix) {
        return PositionCodec.encode(Coordinate.parse("users/1/orders" + suffix), RootDepths.DEFAULT);
    }
}
