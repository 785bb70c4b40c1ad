package io.arcstore.storage.documents;

import static io.arcstore.storage.documents.BenchmarkStore.encodePath;

import io.arcstore.model.Interval;
import io.arcstore.model.Limits;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.node.store.ScanExecutor;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanResult;
import io.arcstore.storage.ProcessCounters;
import io.arcstore.storage.api.StoreOperation.DeleteDocument;
import io.arcstore.storage.api.StoreView;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * Writes orders, carts and profiles to random shoppers, so that the documents of a shopper are spread over time, and then
 * reads and checks pages from the disk, the page cache and the block cache. Arguments: an empty directory, a file of sample
 * documents, and the number of shoppers. See journal/storage-documents.md.
 */
final class PageBenchmark {
    private static final int WRITES_PER_SHOPPER = 20;
    private static final int MEASURED_ROUND_COUNT = 4;
    private static final int COLD_WRITE_COUNT = 10_000;
    private static final int PAGES_PER_READ_TASK = 500;

    private final BenchmarkStore store;
    private final int[] orderCounts;
    private final Map<String, Double> results = new LinkedHashMap<>();
    private final Random random = new Random(2);

    /** The counters of a reader thread, which blocks only for the disk. */
    private record ReadCost(long cpuNanos, long diskReadCount, long diskBytes) {
        static ReadCost readCounters() {
            return new ReadCost(
                    ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime(),
                    ProcessCounters.readField("/proc/thread-self/status", "voluntary_ctxt_switches"),
                    ProcessCounters.readField("/proc/thread-self/io", "read_bytes"));
        }

        ReadCost subtract(ReadCost other) {
            return new ReadCost(
                    cpuNanos - other.cpuNanos, diskReadCount - other.diskReadCount, diskBytes - other.diskBytes);
        }
    }

    private PageBenchmark(BenchmarkStore store, int shopperCount) {
        this.store = store;
        orderCounts = new int[shopperCount];
    }

    public static void main(String[] arguments) throws Exception {
        int shopperCount = Integer.parseInt(arguments[2]);
        try (BenchmarkStore store = new BenchmarkStore(Path.of(arguments[0]), Path.of(arguments[1]))) {
            new PageBenchmark(store, shopperCount).runRounds();
        }
    }

    /** The cost of a page follows the compaction cycle, so pages are read after each of the last rounds of writes. */
    private void runRounds() throws Exception {
        for (int shopper = 0; shopper < orderCounts.length; shopper++) {
            store.putDocument(encodeChild(shopper, "profile"));
            store.putDocument(encodeChild(shopper, "billing"));
        }
        store.writeBatch();
        if (!Boolean.getBoolean("plainValues")) {
            store.trainDictionary();
        }
        double writeCount = (double) WRITES_PER_SHOPPER * orderCounts.length;
        ProcessCounters counters = new ProcessCounters();
        for (int round = 2; round < WRITES_PER_SHOPPER; round++) {
            addWrites(orderCounts.length);
            results.put("writer_us", counters.sumCpuNanos("arcstore-store") / 1e3 / writeCount);
            if (round >= WRITES_PER_SHOPPER - MEASURED_ROUND_COUNT) {
                store.awaitCompactions();
                measureRound();
            }
        }
        results.put("flush_us", counters.sumCpuNanos("rocksdb:high") / 1e3 / writeCount);
        results.put("compaction_us", counters.sumCpuNanos("rocksdb:low") / 1e3 / writeCount);
        store.evictPageCache();
        long startNanos = System.nanoTime();
        addWrites(COLD_WRITE_COUNT);
        results.put("cold_write_wall_us", (System.nanoTime() - startNanos) / 1e3 / COLD_WRITE_COUNT);
        store.flushMemtables();
        store.awaitCompactions();
        results.put("disk_percent", 100 * store.measureDiskRatio());
        results.forEach((name, value) -> System.out.printf("%s=%.2f ", name, value));
        System.out.println();
    }

    private void addWrites(int writeCount) {
        for (int index = 0; index < writeCount; index++) {
            int shopper = random.nextInt(orderCounts.length);
            switch (random.nextInt(10)) {
                case 0 -> store.putDocument(encodeChild(shopper, "profile"));
                case 1, 2 -> store.putDocument(encodeChild(shopper, "cart"));
                case 3 ->
                    store.addOperation(new DeleteDocument(BenchmarkStore.ARC_ID, 0, encodeChild(shopper, "cart")));
                default -> store.putDocument(encodeOrder(shopper, ++orderCounts[shopper]));
            }
        }
        store.writeBatch();
    }

    private void measureRound() throws Exception {
        measurePages(500, 3000);
        addSample("block_cache_us", measurePages(500, 2000).cpuNanos() / 2e6);
        measurePages(orderCounts.length, 10_000);
        addSample("page_cache_us", measurePages(orderCounts.length, 10_000).cpuNanos() / 1e7);
        store.evictPageCache();
        ReadCost cold = measurePages(orderCounts.length, 1000);
        addSample("cold_us", cold.cpuNanos() / 1e6);
        addSample("disk_reads", cold.diskReadCount() / 1e3);
        addSample("disk_kb", cold.diskBytes() / 1e6);
        addSample("stored_mb", store.sumTableBytes() / 1e6);
        store.fillPageCache();
    }

    private void addSample(String name, double value) {
        results.merge(name, value / MEASURED_ROUND_COUNT, Double::sum);
    }

    /** Returns the total cost of {@code pageCount} pages of the first {@code shopperCount} shoppers. */
    private ReadCost measurePages(int shopperCount, int pageCount) {
        List<ReadCost> costs = new ArrayList<>();
        for (int index = 0; index < pageCount; index += PAGES_PER_READ_TASK) {
            List<Integer> shoppers =
                    random.ints(PAGES_PER_READ_TASK, 0, shopperCount).boxed().toList();
            costs.add(store.readResult(view -> readPages(view, shoppers)));
        }
        return new ReadCost(
                costs.stream().mapToLong(ReadCost::cpuNanos).sum(),
                costs.stream().mapToLong(ReadCost::diskReadCount).sum(),
                costs.stream().mapToLong(ReadCost::diskBytes).sum());
    }

    private ReadCost readPages(StoreView view, List<Integer> shoppers) {
        List<List<Scan>> requests =
                shoppers.stream().map(PageBenchmark::createPageScans).toList();
        ReadCost start = ReadCost.readCounters();
        List<List<ScanResult>> pages = requests.stream()
                .map(scans -> ScanExecutor.runScans(view, 0, scans, Limits.MAX_REPLY_BYTES))
                .toList();
        ReadCost cost = ReadCost.readCounters().subtract(start);
        for (int index = 0; index < pages.size(); index++) {
            verifyPage(shoppers.get(index), pages.get(index));
        }
        return cost;
    }

    private void verifyPage(int shopper, List<ScanResult> page) {
        List<Position> expected = new ArrayList<>();
        for (int order = orderCounts[shopper]; order > Math.max(0, orderCounts[shopper] - 10); order--) {
            expected.add(encodeOrder(shopper, order));
        }
        expected.add(encodeChild(shopper, "profile"));
        expected.add(encodeChild(shopper, "billing"));
        List<Position> actual = page.stream()
                .flatMap(result -> result.documents().stream())
                .map(StoredDocument::position)
                .toList();
        if (!actual.equals(expected)) {
            throw new AssertionError("the page of shopper " + shopper + " is " + actual + "; expected " + expected);
        }
    }

    private static List<Scan> createPageScans(int shopper) {
        Interval orders = Interval.ofDescendants(encodeChild(shopper, "orders"));
        return List.of(
                new Scan(orders, true, 10, Limits.MAX_COORDINATE_SEGMENTS),
                Scan.ofDocument(encodeChild(shopper, "profile")),
                Scan.ofDocument(encodeChild(shopper, "billing")));
    }

    private static Position encodeOrder(int shopper, int order) {
        return encodeChild(shopper, "orders/" + order);
    }

    private static Position encodeChild(int shopper, String relativePath) {
        return encodePath("users/" + shopper + "/" + relativePath);
    }
}
