package io.arcstore.server.gateway;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Placement;
import io.arcstore.model.Topology;
import io.arcstore.protocol.wire.ReplyBytes;
import io.arcstore.server.health.ClusterHealth;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Bounds the heap of concurrent status queries, each of which holds a report of every replica in the cluster. It is thread-safe. */
final class StatusQueryBudget {
    private static final int PERMIT_BYTES = 1 << 10;
    private static final int HEAP_BYTES_PER_ENCODED_BYTE = 4;

    /** The counters and the traffic history in the report of a node. */
    private static final long NODE_REPORT_BYTES = 32 << 10;

    private final int permitCount;
    private final Semaphore permits;
    private final Duration maxWait;

    StatusQueryBudget(long limitBytes, Duration maxWait) {
        this.permitCount = Math.clamp(limitBytes / PERMIT_BYTES, 1, Integer.MAX_VALUE);
        this.permits = new Semaphore(permitCount, true);
        this.maxWait = maxWait;
    }

    static StatusQueryBudget createDefault() {
        return new StatusQueryBudget(Runtime.getRuntime().maxMemory() / 16, Duration.ofSeconds(5));
    }

    /**
     * Yields the result of {@code renderer}, which must not refer to the status. It runs on a virtual thread, because with hundreds of nodes it
     * would delay the pages of an event loop. A query that exceeds the limit runs alone.
     */
    <T> CompletableFuture<T> queryStatus(ArcstoreClient client, Function<ClusterHealth, T> renderer) {
        return client.fetchTopologyAsync()
                .thenApplyAsync(
                        topology -> {
                            int neededCount = Math.clamp(estimateHeapBytes(topology) / PERMIT_BYTES, 1, permitCount);
                            acquirePermits(neededCount);
                            try {
                                return renderer.apply(ClusterHealth.compute(
                                        client.getStatusAsync().join()));
                            } finally {
                                permits.release(neededCount);
                            }
                        },
                        Thread::startVirtualThread);
    }

    private void acquirePermits(int neededCount) {
        try {
            if (permits.tryAcquire(neededCount, maxWait.toNanos(), TimeUnit.NANOSECONDS)) {
                return;
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        throw new ArcstoreException(
                ErrorCode.OVERLOADED,
                "the server had no memory for another status query within " + maxWait.toMillis() + " ms; retry later");
    }

    private static long estimateHeapBytes(Topology topology) {
        long arcBytes =
                ReplyBytes.estimateArcs(topology.getPlacements().stream().map(Placement::arc));
        return HEAP_BYTES_PER_ENCODED_BYTE * arcBytes * topology.getSettings().replicationFactor()
                + NODE_REPORT_BYTES * topology.getCluster().members().size();
    }
}
