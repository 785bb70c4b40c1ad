package io.arcstore.bench.heavy;

import io.arcstore.bench.workload.Dataset;
import io.arcstore.bench.workload.Documents;
import io.arcstore.bench.workload.Keys;
import io.arcstore.bench.workload.Root;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.routing.Operation;
import io.arcstore.routing.Subring;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The marketplace's pages in open loop, and one cart write for five of them. Latency counts from the scheduled time. */
final class ShopperLoad {
    private static final int SHOPPER_COUNT = 5000;
    private static final int PAGES_PER_WRITE = 5;
    private static final List<Subring> PAGE = List.of(
            Subring.ofDocument(Keys.toPath(Keys.PROFILE)),
            Subring.ofDocument(Keys.toPath(Keys.BILLING)),
            Subring.of("orders").withDescendingOrder().withLimit(Keys.PAGE_ORDER_COUNT));

    private final Documents documents = new Documents(new Dataset(1, SHOPPER_COUNT, 0, false, false));
    private final long[] pageBytes = new long[SHOPPER_COUNT];

    ShopperLoad(ArcstoreClient client) {
        IntStream.range(0, SHOPPER_COUNT).parallel().forEach(index -> storePage(client, index));
    }

    /** Returns when every request has ended. A page that is shorter than its documents counts as failed. */
    void sendRequests(Target target, int pageRate, double seconds, Outcomes pages, Outcomes writes) {
        Random random = new Random(1);
        long startNanos = System.nanoTime();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (long count = 0; count < pageRate * seconds; count++) {
                long scheduledNanos = startNanos + TimeUnit.SECONDS.toNanos(count) / pageRate;
                LockSupport.parkNanos(scheduledNanos - System.nanoTime());
                int readerIndex = random.nextInt(SHOPPER_COUNT);
                executor.execute(() -> pages.recordRequest(scheduledNanos, () -> readPage(target, readerIndex)));
                if (count % PAGES_PER_WRITE == 0) {
                    int writerIndex = random.nextInt(SHOPPER_COUNT);
                    Operation put = createPut(writerIndex, Keys.CART);
                    executor.execute(() -> writes.recordRequest(
                            scheduledNanos, () -> target.putDocument(put.coordinate(), put.json())));
                }
            }
        }
    }

    private void readPage(Target target, int index) throws IOException {
        if (target.readSubrings(getRoot(index), PAGE) < pageBytes[index]) {
            throw new IOException("a page is incomplete");
        }
    }

    private void storePage(ArcstoreClient client, int index) {
        List<Operation> puts = LongStream.concat(
                        LongStream.of(Keys.PROFILE, Keys.BILLING), LongStream.rangeClosed(1, Keys.PAGE_ORDER_COUNT))
                .mapToObj(key -> createPut(index, key))
                .toList();
        pageBytes[index] = puts.stream().mapToLong(put -> put.json().length).sum();
        client.batch(puts);
    }

    private Operation createPut(int index, long key) {
        return Operation.put(
                getRoot(index) + "/" + Keys.toPath(key), documents.createDocument(new Root(false, index), key, 0));
    }

    private static String getRoot(int index) {
        return "bench_heavy_shoppers/" + index;
    }
}
