package io.arcstore.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.protocol.Scan;
import io.arcstore.storage.api.StoreOperation;
import io.arcstore.storage.api.StoreView;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OverlayViewTest {
    private static final Position ORDERS = RootCacheTest.encodePath("");

    @Test
    void scansEqualThoseOfAStoreThatHasWrittenEveryChange() {
        for (int seed = 0; seed < 2000; seed++) {
            Random random = new Random(seed);
            int writtenBatchCount = random.nextInt(4);
            NavigableMap<Position, StoredDocument> written = new TreeMap<>();
            NavigableMap<Position, StoredDocument> expected = new TreeMap<>();
            List<RootChanges> batches = new ArrayList<>();
            for (int batchNumber = 1; batchNumber <= 4; batchNumber++) {
                RootChanges changes = null;
                for (int count = random.nextInt(15); count >= 0; count--) {
                    changes = RootChanges.append(changes, batchNumber, applyRandomChange(random, expected));
                }
                batches.addFirst(changes);
                if (batchNumber == writtenBatchCount) {
                    written.putAll(expected);
                }
            }
            StoreView overlay = OverlayView.create(new MapView(written), writtenBatchCount, 0, batches);
            List<Scan> scans = Stream.generate(
                            () -> RootCacheTest.chooseScan(random, RootCacheTest.choosePosition(random)))
                    .limit(20)
                    .toList();
            assertThat(ScanExecutor.runScans(overlay, 0, scans, Long.MAX_VALUE))
                    .as("seed %d", seed)
                    .isEqualTo(ScanExecutor.runScans(new MapView(expected), 0, scans, Long.MAX_VALUE));
        }
    }

    @Test
    void changeOfAWrittenBatchDoesNotHideALaterOne() {
        StoredDocument later = new StoredDocument(ORDERS, 2, new byte[0]);
        RootChanges earlier = RootChanges.append(null, 1, new StoreOperation.DeleteDocument(1, 0, ORDERS));
        StoreView stored = new MapView(new TreeMap<>(Map.of(ORDERS, later)));
        assertThat(OverlayView.create(stored, 1, 0, List.of(earlier)).findDocument(0, ORDERS))
                .isEqualTo(later);
    }

    private static StoreOperation.DocumentChange applyRandomChange(
            Random random, NavigableMap<Position, StoredDocument> documents) {
        Position position = RootCacheTest.choosePosition(random);
        return switch (random.nextInt(10)) {
            case 0 -> new StoreOperation.DeleteInterval(2, 1, Interval.ofSubtree(ORDERS));
            case 1 -> {
                documents.remove(position);
                yield new StoreOperation.DeleteDocument(1, 0, position);
            }
            case 2 -> {
                Interval interval = Interval.ofSubtree(random.nextInt(8) == 0 ? ORDERS : position);
                documents.subMap(interval.start(), interval.end()).clear();
                yield new StoreOperation.DeleteInterval(1, 0, interval);
            }
            default -> {
                documents.put(position, new StoredDocument(position, random.nextLong(), new byte[0]));
                yield new StoreOperation.PutDocument(1, 0, documents.get(position));
            }
        };
    }
}
