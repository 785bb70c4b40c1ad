package io.arcstore.storage;

import static io.arcstore.storage.BenchmarkStore.encodePath;

import io.arcstore.model.Interval;
import io.arcstore.model.Limits;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.node.port.StoreOperation.DeleteDocument;
import io.arcstore.node.port.StoreView;
import io.arcstore.node.store.ScanExecutor;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanResult;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Writes orders, carts and profiles to random shoppers, so that the documents of a shopper are spread over time, and then
 * reads and checks pages from the disk, the page cache and the block cache. Arguments: an empty directory, a file of sample
 * documents, and the number of shoppers. See journal/storage-documents.md.
 */
final class PageBenchmark {
    private static final int WRITES_PER_SHOPPER = 20;
    private static final int PAGES_PER_READ_TASK = 500;
    private static final boolean IS_NEWEST_FIRST = Boolean.getBoolean("newestFirst");

    private final BenchmarkStore store;
    private final int[] orderCounts;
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
            PageBenchmark benchmark = new PageBenchmark(store, shopperCount);
            benchmark.measureWrites();
            benchmark.measurePages(500, 20_000);
            System.out.printf(
                    " block_cache_us=%.1f", benchmark.measurePages(500, 10_000).cpuNanos() / 1e7);
            System.out.printf(
                    " page_cache_us=%.1f",
                    benchmark.measurePages(shopperCount, 10_000).cpuNanos() / 1e7);
            store.evictPageCache();
            ReadCost cold = benchmark.measurePages(shopperCount, 2000);
            System.out.printf(
                    " cold_us=%.1f disk_reads=%.2f disk_kb=%.1f%n",
                    cold.cpuNanos() / 2e6, cold.diskReadCount() / 2e3, cold.diskBytes() / 2e6);
        }
    }

    private void measureWrites() throws Exception {
        for (int shopper = 0; shopper < orderCounts.length; shopper++) {
            store.putDocument(encodeChild(shopper, "profile"));
            store.putDocument(encodeChild(shopper, "billing"));
        }
        long writeCount = (long) WRITES_PER_SHOPPER * orderCounts.length;
        for (long index = 2L * orderCounts.length; index < writeCount; index++) {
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
        ProcessCounters counters = new ProcessCounters();
        long writerCpuNanos = counters.sumCpuNanos("arcstore");
        store.awaitCompactions();
        System.out.printf(
                "writer_us=%.1f flush_us=%.1f compaction_us=%.1f written_mb=%d stored_mb=%d",
                writerCpuNanos / 1e3 / writeCount,
                counters.sumCpuNanos("rocksdb:high") / 1e3 / writeCount,
                counters.sumCpuNanos("rocksdb:low") / 1e3 / writeCount,
                ProcessCounters.readField("/proc/self/io", "wchar") / 1_000_000,
                store.sumTableBytes() / 1_000_000);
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
        List<Position> expected = new ArrayList<>(List.of(encodeChild(shopper, "profile")));
        for (int order = orderCounts[shopper]; order > Math.max(0, orderCounts[shopper] - 10); order--) {
            expected.add(encodeOrder(shopper, order));
        }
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
                Scan.ofDocument(encodeChild(shopper, "profile")),
                new Scan(orders, !IS_NEWEST_FIRST, 10, Limits.MAX_COORDINATE_SEGMENTS),
                Scan.ofDocument(encodeChild(shopper, "billing")));
    }

    private static Position encodeOrder(int shopper, int order) {
        return encodeChild(shopper, "orders/" + (IS_NEWEST_FIRST ? 99 - order : order));
    }

    private static Position encodeChild(int shopper, String relativePath) {
        return encodePath("users/" + shopper + "/" + relativePath);
    }
}
