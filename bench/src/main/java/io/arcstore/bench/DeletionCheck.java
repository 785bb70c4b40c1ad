package io.arcstore.bench;

import io.arcstore.bench.check.WrongAnswerException;
import io.arcstore.bench.workload.Keys;
import io.arcstore.bench.workload.Root;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.routing.Subring;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** Deletes the top seller's newest orders and then the rest, and measures the read latency and the disk space. */
record DeletionCheck(ArcstoreClient client, String seller, Marketplace marketplace, BulkRunner runner) {
    private static final int MAX_DELETED_COUNT = 1_000_000;
    private static final int READ_COUNT = 1000;
    private static final Duration WARMUP = Duration.ofSeconds(5);
    private static final Duration RECLAIM_TIMEOUT = Duration.ofMinutes(2);
    /** The wait for disk space ends when no more than this fraction of the growth remains. */
    private static final double RECLAIMED_FRACTION = 0.1;

    private static final List<Subring> LAST_ORDERS =
            List.of(Subring.of("orders").withDescendingOrder().withLimit(Keys.PAGE_ORDER_COUNT));

    GiantSellerReport.Deletion deleteOrders(LongSupplier diskBytes, long initialDiskBytes) throws InterruptedException {
        long[] ids = marketplace.checker().getAcknowledgedOrderIds(Root.TOP_SELLER);
        int deletedCount = Math.min(MAX_DELETED_COUNT, ids.length / 2);
        Report.Latency before = measureAfterWarmup(ids, 0);
        int nodeCountBefore = countContactedNodes();
        long grownDiskBytes = diskBytes.getAsLong();
        runner.runAll(
                "deleted orders",
                Arrays.stream(ids, 0, deletedCount).iterator(),
                id -> BulkRunner.retryCall(() -> client.deleteAsync(seller + "/" + Keys.toPath(id))));
        Report.Latency first = measureLastOrders(ids, deletedCount);
        Report.Latency after = measureAfterWarmup(ids, deletedCount);

        int nodeCountAfter = countContactedNodes();

        long startNanos = System.nanoTime();
        client.deleteSubtree(seller + "/orders");
        double deleteMillis = (System.nanoTime() - startNanos) / 1e6;
        Report.Latency empty = measureAfterWarmup(ids, ids.length);
        Instant deadline = Instant.now().plus(RECLAIM_TIMEOUT);
        while (diskBytes.getAsLong() - initialDiskBytes > RECLAIMED_FRACTION * (grownDiskBytes - initialDiskBytes)
                && Instant.now().isBefore(deadline)) {
            runner.progress().printf("waiting for disk space: %,d bytes in use%n", diskBytes.getAsLong());
            Thread.sleep(Duration.ofSeconds(10));
        }
        return new GiantSellerReport.Deletion(
                deletedCount,
                before,
                first,
                after,
                empty,
                nodeCountBefore,
                nodeCountAfter,
                deleteMillis,
                initialDiskBytes,
                grownDiskBytes,
                diskBytes.getAsLong());
    }

    /** Returns the median number of nodes that take part in a read of the last orders. */
    private int countContactedNodes() {
        return IntStream.generate(() -> client.read(seller, LAST_ORDERS).nodes().size())
                .limit(READ_COUNT)
                .sorted()
                .toArray()[READ_COUNT / 2];
    }

    private Report.Latency measureAfterWarmup(long[] ids, int firstIndex) {
        for (Instant end = Instant.now().plus(WARMUP); Instant.now().isBefore(end); ) {
            measureLastOrders(ids, firstIndex);
        }
        return measureLastOrders(ids, firstIndex);
    }

    /** Reads the last orders, one read at a time, and expects those of {@code ids} from {@code firstIndex}. */
    private Report.Latency measureLastOrders(long[] ids, int firstIndex) {
        long[] expectedIds =
                Arrays.copyOfRange(ids, firstIndex, Math.min(ids.length, firstIndex + Keys.PAGE_ORDER_COUNT));
        var latencies = new Latencies();
        for (int index = 0; index < READ_COUNT; index++) {
            latencies.recordScheduled();
            long startNanos = System.nanoTime();
            long[] actualIds = CursorCheck.getOrderIds(
                    client.read(seller, LAST_ORDERS).subrings().getFirst());
            latencies.recordSuccess(System.nanoTime() - startNanos);
            marketplace.problems().runCheck(() -> {
                int mismatchIndex = Arrays.mismatch(expectedIds, actualIds);
                if (mismatchIndex >= 0) {
                    throw mismatchIndex < actualIds.length
                            ? new WrongAnswerException(
                                    Root.TOP_SELLER, actualIds[mismatchIndex], "is not expected among the last orders")
                            : new WrongAnswerException(Root.TOP_SELLER, expectedIds[mismatchIndex], "is missing");
                }
            });
        }
        return latencies.summarize();
    }
}
