package io.arcstore.cli.data;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Separates the writes of a process from those before and after it. Until its call has timed out, a write can still reach a node and
 * overwrite a later one. So a process outlives its writes, and begins them only after those of a killed predecessor have expired.
 */
final class WriteBarrier {
    private final Semaphore permits = new Semaphore(Integer.MAX_VALUE, /* fair= */ true);
    private final CompletableFuture<Boolean> predecessorExpiry;

    private WriteBarrier(Duration writeTimeout) {
        predecessorExpiry =
                new CompletableFuture<Boolean>().completeOnTimeout(true, writeTimeout.toNanos(), TimeUnit.NANOSECONDS);
    }

    /** Returns a barrier that delays the exit of the process, also after SIGINT or SIGTERM. */
    static WriteBarrier registerForShutdown(Duration writeTimeout) {
        WriteBarrier barrier = new WriteBarrier(writeTimeout);
        Runtime.getRuntime().addShutdownHook(new Thread(barrier::blockAndAwaitWrites));
        return barrier;
    }

    /** Blocks until {@code writeTimeout} has passed since the creation of this barrier. */
    void awaitPredecessorExpiry() {
        if (!predecessorExpiry.isDone()) {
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
