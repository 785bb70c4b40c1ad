package io.arcstore.storage.documents;

import static io.arcstore.storage.documents.BenchmarkStore.ARC_ID;
import static io.arcstore.storage.documents.BenchmarkStore.encodePath;

import io.arcstore.model.Interval;
import io.arcstore.model.Limits;
import io.arcstore.model.Position;
import io.arcstore.node.store.ScanExecutor;
import io.arcstore.protocol.Scan;
import io.arcstore.storage.ProcessCounters;
import io.arcstore.storage.api.StoreOperation.DeleteDocument;
import io.arcstore.storage.api.StoreOperation.DeleteInterval;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/**
 * Deletes a million of a seller's 1.2 million orders beside writes to shoppers, and follows the latency of the first and
 * last 10 orders and the disk space. Arguments: an empty directory, a file of sample documents, and {@code oldest},
 * {@code newest} or {@code recursive}. See journal/storage-deletions.md.
 */
final class DeletionBenchmark {
    private static final int ORDER_COUNT = 1_200_000;
    private static final int DELETED_COUNT = 1_000_000;
    private static final Interval ORDERS = Interval.ofDescendants(encodePath("sellers/7/orders"));

    private DeletionBenchmark() {}

    public static void main(String[] arguments) throws Exception {
        try (BenchmarkStore store = new BenchmarkStore(Path.of(arguments[0]), Path.of(arguments[1]))) {
            for (int order = 0; order < ORDER_COUNT; order++) {
                store.putDocument(encodeOrder(order));
                addShopperWrite(store, order);
            }
            // Links the deletion path, so that the first scan does not measure the JVM.
            for (int index = 0; index < 2 * EmptyIntervalTracker.DELETIONS_PER_PROBE; index++) {
                store.addOperation(new DeleteDocument(ARC_ID, 0, encodePath("users/0/orders/" + index)));
                store.writeBatch();
            }
            store.writeBatch();
            store.awaitCompactions();
            printState(store, "before", 10_001);
            ProcessCounters counters = new ProcessCounters();
            long startCpuNanos = counters.sumCpuNanos("rocksdb");
            long startNanos = System.nanoTime();
            deleteOrders(store, arguments[2]);
            System.out.printf("deletion_s=%.1f%n", (System.nanoTime() - startNanos) / 1e9);
            for (int seconds = 0; seconds <= 20; seconds += 2) {
                printState(store, "after_" + seconds + "_s", seconds == 0 ? 1 : 9);
                Thread.sleep(2000);
            }
            System.out.printf("background_cpu_s=%.1f%n", (counters.sumCpuNanos("rocksdb") - startCpuNanos) / 1e9);
        }
    }

    private static void deleteOrders(BenchmarkStore store, String mode) {
        if (mode.equals("recursive")) {
            Interval deleted = new Interval(encodeOrder(ORDER_COUNT - DELETED_COUNT), ORDERS.end());
            store.addOperation(new DeleteInterval(ARC_ID, 0, deleted));
        } else {
            for (int index = 0; index < DELETED_COUNT; index++) {
                int order = mode.equals("oldest") ? index : ORDER_COUNT - 1 - index;
                store.addOperation(new DeleteDocument(ARC_ID, 0, encodeOrder(order)));
                addShopperWrite(store, index);
            }
        }
        store.writeBatch();
    }

    private static void addShopperWrite(BenchmarkStore store, int index) {
        if (index % 10 == 0) {
            store.putDocument(encodePath("users/" + index + "/profile"));
        }
    }

    private static void printState(BenchmarkStore store, String label, int scanCount) {
        System.out.printf(
                "%s first_10_us=%d last_10_us=%d stored_mb=%d%n",
                label,
                measureMedianNanos(store, false, scanCount) / 1000,
                measureMedianNanos(store, true, scanCount) / 1000,
                store.sumTableBytes() / 1_000_000);
    }

    private static long measureMedianNanos(BenchmarkStore store, boolean isDescending, int scanCount) {
        List<Scan> scans = List.of(new Scan(ORDERS, isDescending, 10, Limits.MAX_COORDINATE_SEGMENTS));
        long[] latencyNanos = new long[scanCount];
        Arrays.setAll(
                latencyNanos,
                _ -> store.readResult(view -> {
                    long startNanos = System.nanoTime();
                    var documents = ScanExecutor.runScans(view, 0, scans, Limits.MAX_REPLY_BYTES)
                            .getFirst()
                            .documents();
                    if (documents.size() != 10) {
                        throw new AssertionError("the scan returned " + documents.size() + " documents; expected 10");
                    }
                    return System.nanoTime() - startNanos;
                }));
        Arrays.sort(latencyNanos);
        return latencyNanos[scanCount / 2];
    }

    private static Position encodeOrder(int order) {
        return encodePath("sellers/7/orders/" + order);
    }
}
