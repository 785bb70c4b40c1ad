package io.arcstore.cli.data;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.BulkWriters;
import io.arcstore.model.Topology;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Separates the writes of a process from those before and after it. Until its call has timed out, a write can still reach a node and
 * overwrite a later one. So a process outlives its writes, and begins them only after those of a killed predecessor have expired.
 */
final class WriteBarrier {
    private static final long MAX_SILENT_WAIT_SECONDS = 1;

    private final Semaphore permits = new Semaphore(Integer.MAX_VALUE, /* fair= */ true);
    private final CompletableFuture<Boolean> predecessorExpiry = new CompletableFuture<Boolean>()
            .completeOnTimeout(true, BulkWriters.WRITE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);

    private WriteBarrier() {}

    /** Returns a barrier that delays the exit of the process, also after SIGINT or SIGTERM. */
    static WriteBarrier registerForShutdown() {
        WriteBarrier barrier = new WriteBarrier();
        Runtime.getRuntime().addShutdownHook(new Thread(barrier::blockAndAwaitWrites));
        return barrier;
    }

    /** Asks the nodes to expire earlier writes. Unless all of them do, those writes expire by their timeout. */
    void expirePredecessors(ArcstoreClient client, Topology topology) {
        var _ = BulkWriters.expireWrites(client, topology).thenAccept(hasExpired -> {
            if (hasExpired) {
                predecessorExpiry.complete(true);
            }
        });
    }

    void awaitPredecessorExpiry() {
        if (!predecessorExpiry
                .copy()
                .completeOnTimeout(false, MAX_SILENT_WAIT_SECONDS, TimeUnit.SECONDS)
                .join()) {
            System.err.println("Waiting until the writes of any killed import or restore have expired.");
            predecessorExpiry.join();
        }
    }

    /** Blocks forever after {@link #blockAndAwaitWrites} has been called. */
    <T> CompletableFuture<T> startWrite(Supplier<CompletableFuture<T>> write) {
        permits.acquireUninterruptibly();
        return CompletableFuture.completedFuture(write)
                .thenCompose(Supplier::get)
                .whenComplete((_, _) -> permits.release());
    }

    private void blockAndAwaitWrites() {
        permits.acquireUninterruptibly(Integer.MAX_VALUE);
    }
}
