package io.arcstore.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.TestCluster;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClientOptions;
import io.arcstore.client.options.ClusterFile;
import io.arcstore.routing.Operation;
import io.arcstore.routing.Page;
import io.arcstore.routing.Subring;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Writes and reads on a client with the default timeouts, of which none may fail. Each root holds a window of orders. A
 * write adds the next order and deletes the oldest, so a read shows any lost write or revived delete.
 */
final class CheckedTraffic implements AutoCloseable {
    static final int ORDERS_PER_ROOT = 10;

    private static final int TRAFFIC_THREAD_COUNT = Integer.getInteger("arcstore.traffic.threads", 2);
    private static final int BULK_THREAD_COUNT = 128;

    private final ArcstoreClient client;
    private final int[] firstOrderIds;
    private final LongAdder writeCount = new LongAdder();
    private final CompletableFuture<Void> traffic;
    private volatile boolean isStopped;

    /** Loads the roots and starts the traffic. */
    CheckedTraffic(TestCluster cluster, int rootCount) throws IOException {
        ClusterFile file = cluster.getFile();
        client = ArcstoreClient.connect(ClientOptions.of(file.seeds(), file.token()));
        firstOrderIds = new int[rootCount];
        visitRoots(root -> client.batch(
                listOrderIds(root).mapToObj(orderId -> createPut(root, orderId)).toList()));
        traffic = runThreads(TRAFFIC_THREAD_COUNT, this::sendRequests);
    }

    /** Stops the traffic and reads every root. Returns the share of those reads that touched exactly two nodes. */
    double stopAndVerify() {
        isStopped = true;
        traffic.join();
        assertThat(writeCount.sum()).isPositive();
        LongAdder twoNodeCount = new LongAdder();
        visitRoots(root -> twoNodeCount.add(checkRoot(root).nodes().size() == 2 ? 1 : 0));
        return twoNodeCount.doubleValue() / firstOrderIds.length;
    }

    long getWriteCount() {
        return writeCount.sum();
    }

    Page checkRoot(int root) {
        Page page = client.read("users/" + root, List.of(Subring.of("orders")));
        assertThat(page.subrings().getFirst().documents().stream()
                        .map(document -> new String(document.getJson(), UTF_8))
                        .toList())
                .isEqualTo(listOrderIds(root)
                        .mapToObj(orderId -> createJson(root, orderId))
                        .toList());
        return page;
    }

    @Override
    public void close() {
        isStopped = true;
        client.close();
    }

    private void sendRequests(int threadIndex) {
        Random random = new Random(threadIndex);
        while (!isStopped) {
            int root = random.nextInt(firstOrderIds.length / TRAFFIC_THREAD_COUNT) * TRAFFIC_THREAD_COUNT + threadIndex;
            int oldestId = firstOrderIds[root]++;
            client.batch(List.of(
                    createPut(root, oldestId + ORDERS_PER_ROOT),
                    Operation.delete("users/" + root + "/orders/" + oldestId)));
            writeCount.increment();
            checkRoot(root);
        }
    }

    private void visitRoots(IntConsumer visitor) {
        runThreads(BULK_THREAD_COUNT, threadIndex -> {
                    for (int root = threadIndex; root < firstOrderIds.length; root += BULK_THREAD_COUNT) {
                        visitor.accept(root);
                    }
                })
                .join();
    }

    private IntStream listOrderIds(int root) {
        return IntStream.range(firstOrderIds[root], firstOrderIds[root] + ORDERS_PER_ROOT);
    }

    private static CompletableFuture<Void> runThreads(int threadCount, IntConsumer task) {
        return CompletableFuture.allOf(IntStream.range(0, threadCount)
                .mapToObj(index -> CompletableFuture.runAsync(() -> task.accept(index), Thread::startVirtualThread))
                .toArray(CompletableFuture<?>[]::new));
    }

    private static Operation createPut(int root, int orderId) {
        return Operation.put(
                "users/" + root + "/orders/" + orderId,
                createJson(root, orderId).getBytes(UTF_8));
    }

    private static String createJson(int root, int orderId) {
        return "{\"user\":" + root + ",\"order\":" + orderId + ",\"note\":\"" + "x".repeat(100) + "\"}";
    }
}
