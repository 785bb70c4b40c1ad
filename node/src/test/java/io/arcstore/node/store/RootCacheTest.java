package io.arcstore.node.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.ZstdCompressCtx;
import io.arcstore.model.Coordinate;
import io.arcstore.model.EncodedDocument;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.compression.CompressedJson;
import io.arcstore.model.compression.Decompressor;
import io.arcstore.model.compression.DictionarySet;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanResult;
import io.arcstore.protocol.Selection;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.protocol.wire.ReplyBytes;
import io.arcstore.storage.api.StoreOperation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
                List<ScanResult> cached = random.nextBoolean()
                        ? cache.scan(KEYSPACE, ROOT_HASH, List.of(scan), DictionarySet.EMPTY)
                        : null;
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

    @ParameterizedTest
    @CsvSource({"64,1", "1024,1", "2,16384", "2,262144"})
    void hitsEqualTheStoreBeyondTheLimitsOfACachedRoot(int changeCountLimit, int documentByteLimit) {
        Random random = new Random(1);
        int hitCount = 0;
        for (int round = 0; round < 500; round++) {
            Scan scan = chooseScan(random, choosePosition(random));
            List<Runnable> steps = new ArrayList<>(List.of(startFill(scan)));
            for (int count = random.nextInt(3 * changeCountLimit); count > 0; count--) {
                int byteCount = random.nextInt(4) == 0 ? random.nextInt(2 * documentByteLimit) : 1;
                steps.add(() -> putDocument(choosePosition(random), byteCount));
            }
            Collections.shuffle(steps, random);
            steps.forEach(Runnable::run);

            List<ScanResult> cached = cache.scan(KEYSPACE, ROOT_HASH, List.of(scan), DictionarySet.EMPTY);
            if (cached != null) {
                hitCount += cached.getFirst().documents().isEmpty() ? 0 : 1;
                assertThat(CODEC.encode(cached.getFirst()))
                        .as("round %d", round)
                        .isEqualTo(CODEC.encode(computeExpected(scan)));
            }
        }
        assertThat(hitCount).isGreaterThan(20);
    }

    @Test
    void lastOrdersStayCachedWhileOrdersArrive() {
        Scan scan = new Scan(Interval.ofDescendants(ORDERS), true, 10, 4);
        IntStream.range(0, 20).forEach(orderId -> putDocument(encodePath("/" + orderId)));
        startFill(scan).run();

        for (int orderId = 20; orderId < 5000; orderId++) {
            putDocument(encodePath("/" + orderId));
            List<StoredDocument> page = cache.scan(KEYSPACE, ROOT_HASH, List.of(scan), DictionarySet.EMPTY)
                    .getFirst()
                    .documents();
            assertThat(page).hasSize(10);
            assertThat(page.getFirst().version()).isEqualTo(lastVersion);
        }
    }

    @Test
    void compressedDocumentIsAHitOnlyWithItsDictionary() {
        byte[] dictionary = "{\"title\":\"a title that many documents share\"}".getBytes(UTF_8);
        byte[] json = ("{\"list\":[" + "1,".repeat(500) + "1]}").getBytes(UTF_8);
        Decompressor decompressor = new Decompressor(dictionary);
        DictionarySet dictionaries = new DictionarySet(List.of(decompressor));
        Position position = encodePath("/1");
        try (ZstdCompressCtx context = new ZstdCompressCtx().setMagicless(true).loadDict(dictionary)) {
            stored.put(
                    position,
                    CompressedJson.wrapDocument(new EncodedDocument(
                            position, 1, decompressor.getId(), json.length, context.compress(json))));
        }
        Scan scan = new Scan(Interval.ofDescendants(ORDERS), false, 10, 4);
        Scan projection = scan.withSelection(Selection.ALL.withFields(List.of("/list")));
        startFill(scan).run();

        for (List<Scan> scans : List.of(List.of(scan), List.of(projection))) {
            List<ScanResult> results = cache.scan(KEYSPACE, ROOT_HASH, scans, dictionaries);
            assertThat(CODEC.decode(CODEC.encode(results.getFirst()))
                            .documents()
                            .getFirst()
                            .json())
                    .isEqualTo(json);
            assertThat(ReplyBytes.sumResults(results)).isGreaterThan(json.length);
            assertThat(cache.scan(KEYSPACE, ROOT_HASH, scans, DictionarySet.EMPTY))
                    .isNull();
        }

        stored.put(position, new StoredDocument(position, 1, json));
        startFill(scan).run();
        assertThat(cache.scan(KEYSPACE, ROOT_HASH, List.of(scan), DictionarySet.EMPTY))
                .isNotNull();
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
        putDocument(position, (int) ((lastVersion + 1) % 7));
    }

    private void putDocument(Position position, int byteCount) {
        StoredDocument document = new StoredDocument(position, ++lastVersion, new byte[byteCount]);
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
