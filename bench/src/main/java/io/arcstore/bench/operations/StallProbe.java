package io.arcstore.bench.operations;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.Topology;
import io.arcstore.protocol.Request;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Measures how long the event loops of the nodes are blocked, as the longest round trip of a request that needs no work.
 * A page would understate it, because the client hedges to another owner.
 */
final class StallProbe implements AutoCloseable {
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final Thread thread;
    private volatile boolean isClosed;
    private volatile long maxRoundTripNanos;

    /** Starts probing through {@code client}, which must have no other traffic. */
    StallProbe(ArcstoreClient client) {
        Topology topology = client.fetchTopology();
        thread = Thread.ofPlatform().daemon().start(() -> probeNodes(client, topology));
    }

    /** Returns the result so far, which is complete after {@link #close}. */
    long getMaxRoundTripNanos() {
        return maxRoundTripNanos;
    }

    @Override
    public void close() throws InterruptedException {
        isClosed = true;
        thread.join();
    }

    private void probeNodes(ArcstoreClient client, Topology topology) {
        Request request = new Request.GetTopology(topology.getEpoch());
        long maxNanos = 0;
        do {
            long startNanos = System.nanoTime();
            topology.getCluster().members().stream()
                    .map(member -> client.callNodeAsync(member.id(), request, TIMEOUT))
                    .toList()
                    .forEach(CompletableFuture::join);
            maxNanos = Math.max(maxNanos, System.nanoTime() - startNanos);
            maxRoundTripNanos = maxNanos;
            LockSupport.parkNanos(INTERVAL_NANOS);
        } while (!isClosed);
    }
}
