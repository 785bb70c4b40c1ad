package io.arcstore.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.StoredDocument;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.protocol.ScanResult;
import io.arcstore.protocol.Selection;
import io.arcstore.storage.api.StoreSnapshot;
import io.arcstore.storage.api.StoreView;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SlicedScanTest {
    private static final Scan CHILDREN = new Scan(Interval.ofSubtree(RootCacheTest.encodePath("")), false, 10, 4);

    private final NavigableMap<Position, StoredDocument> documents = new TreeMap<>();
    private int maxSliceCount = Integer.MAX_VALUE;
    private int sliceCount;
    private int concurrentSliceCount;
    private int openSnapshotCount;

    @Test
    void slicesSelectExactlyTheDocumentsWithinTheDepth() {
        int scanCount = 2000;
        for (int seed = 0; seed < scanCount; seed++) {
            Random random = new Random(seed);
            List<Scan> scans = createDocumentsAndScans(random);
            assertThat(runSlices(scans, ScanLimit.FULL_REPLY, random.nextInt(20), () -> false))
                    .as("seed %d", seed)
                    .isEqualTo(new ScanOutcome.Results(
                            scans.stream().map(this::filterDocuments).toList()));
        }
        assertThat(sliceCount).isGreaterThan(2 * scanCount);
    }

    @Test
    void slicesShareTheByteLimits() {
        for (int seed = 0; seed < 2000; seed++) {
            Random random = new Random(seed);
            List<Scan> scans = createDocumentsAndScans(random);
            ScanLimit limit = new ScanLimit(random.nextInt(1000), random.nextInt(1000));
            assertThat(runSlices(scans, limit, random.nextInt(20), () -> false))
                    .as("seed %d", seed)
                    .isEqualTo(ScanExecutor.runScans(new MapView(documents), 0, scans, limit));
        }
    }

    @Test
    void scansEndAfterTheirLastSliceAndContinueAtTheirSuspensions() {
        maxSliceCount = 2;
        int suspensionCount = 0;
        for (int seed = 0; seed < 2000; seed++) {
            Random random = new Random(seed);
            List<Scan> scans = createDocumentsAndScans(random);
            sliceCount = 0;
            ScanOutcome outcome = runSlices(scans, ScanLimit.FULL_REPLY, random.nextInt(20), () -> false);
            assertThat(sliceCount).isLessThanOrEqualTo(2);
            for (int index = 0; index < scans.size(); index++) {
                Scan scan = scans.get(index);
                ScanResult result = ((ScanOutcome.Results) outcome).results().get(index);
                if (result.suspension() != null) {
                    suspensionCount++;
                    ScanResult rest = filterDocuments(
                            scan.continueAfter(result.suspension().boundary()));
                    List<StoredDocument> all = Stream.concat(result.documents().stream(), rest.documents().stream())
                            .toList();
                    result = new ScanResult(
                            all.stream().limit(scan.limit()).toList(), rest.hasMore() || all.size() > scan.limit());
                }
                assertThat(result).as("seed %d", seed).isEqualTo(filterDocuments(scan));
            }
        }
        assertThat(suspensionCount).isGreaterThan(100);
    }

    @Test
    void parallelCountsAndTheirContinuationsAddUpToTheSelectedDocuments() {
        int suspensionCount = 0;
        for (int seed = 0; seed < 2000; seed++) {
            Random random = new Random(seed);
            maxSliceCount = random.nextInt(3, 12);
            List<Scan> scans = createDocumentsAndScans(random).subList(0, 2).stream()
                    .map(scan -> scan.withLimit(Integer.MAX_VALUE)
                            .withSelection(Selection.ALL.withOutput(Selection.Output.COUNT)))
                    .toList();

            ScanOutcome outcome = runSlices(scans, ScanLimit.FULL_REPLY, random.nextInt(8), () -> false);

            for (int index = 0; index < scans.size(); index++) {
                Scan scan = scans.get(index);
                ScanResult result = ((ScanOutcome.Results) outcome).results().get(index);
                int remainingCount = 0;
                if (result.suspension() != null) {
                    suspensionCount++;
                    remainingCount = filterDocuments(
                                    scan.continueAfter(result.suspension().boundary()))
                            .documents()
                            .size();
                }
                assertThat(result.count() + remainingCount)
                        .as("seed %d", seed)
                        .isEqualTo(filterDocuments(scan).documents().size());
            }
        }
        assertThat(suspensionCount).isGreaterThan(100);
        assertThat(concurrentSliceCount).isGreaterThan(2000);
    }

    @Test
    void abandonedScanStopsAfterItsSlice() {
        for (int orderId = 0; orderId < 1000; orderId++) {
            addDocument("/" + orderId + "/detail");
        }
        assertThat(runSlices(List.of(CHILDREN), ScanLimit.FULL_REPLY, 10, () -> sliceCount == 3))
                .isInstanceOf(ScanOutcome.Suspended.class);
        assertThat(sliceCount).isEqualTo(3);
    }

    @Test
    void largeSubtreesOfSelectedDocumentsNeedNoSecondSlice() {
        for (int orderId = 0; orderId < 10; orderId++) {
            addDocument("/" + orderId);
            for (int itemId = 0; itemId < 100; itemId++) {
                addDocument("/" + orderId + "/" + itemId);
            }
        }
        runSlices(List.of(CHILDREN), ScanLimit.FULL_REPLY, 0, () -> false);
        assertThat(sliceCount).isEqualTo(1);
    }

    private List<Scan> createDocumentsAndScans(Random random) {
        documents.clear();
        for (int orderId = 0; orderId < 15; orderId++) {
            if (random.nextInt(4) == 0) {
                addDocument("/" + orderId);
            }
            for (int itemId = random.nextInt(12); itemId > 0; itemId--) {
                addDocument("/" + orderId + "/" + itemId);
            }
        }
        return Stream.generate(() -> RootCacheTest.chooseScan(random, RootCacheTest.choosePosition(random)))
                .limit(8)
                .toList();
    }

    private void addDocument(String suffix) {
        Position position = RootCacheTest.encodePath(suffix);
        documents.put(position, new StoredDocument(position, 1, new byte[0]));
    }

    private ScanResult filterDocuments(Scan scan) {
        List<StoredDocument> matches = (scan.isDescending() ? documents.descendingMap() : documents)
                .values().stream()
                        .filter(document -> scan.interval().contains(document.position())
                                && PositionCodec.truncate(document.position(), scan.maxSegmentCount())
                                        .equals(document.position()))
                        .toList();
        return new ScanResult(matches.stream().limit(scan.limit()).toList(), matches.size() > scan.limit());
    }

    private ScanOutcome runSlices(List<Scan> scans, ScanLimit limit, int stepCount, BooleanSupplier isAbandoned) {
        List<Optional<ScanOutcome>> outcomes = new ArrayList<>();
        List<Runnable> concurrentReads = new ArrayList<>();
        openSnapshotCount++;
        StoreSnapshot snapshot = new StoreSnapshot() {
            @Override
            public <T> void read(Function<StoreView, T> task, Consumer<T> callback) {
                sliceCount++;
                callback.accept(task.apply(new MapView(documents)));
            }

            @Override
            public <T> void readConcurrently(Function<StoreView, T> task, Consumer<T> callback) {
                concurrentSliceCount++;
                concurrentReads.add(() -> read(task, callback));
            }

            @Override
            public void close() {
                openSnapshotCount--;
            }
        };
        new SlicedScan(snapshot, 0, stepCount, 3, isAbandoned, outcomes::add).runScans(scans, limit, maxSliceCount);
        for (Random order = new Random(stepCount); !concurrentReads.isEmpty(); ) {
            assertThat(openSnapshotCount).isOne();
            concurrentReads.remove(order.nextInt(concurrentReads.size())).run();
        }
        assertThat(openSnapshotCount).isZero();
        assertThat(outcomes).hasSize(1);
        return outcomes.getFirst().orElseThrow();
    }
}
