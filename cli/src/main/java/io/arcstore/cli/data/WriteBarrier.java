package io.arcstore.cli.data;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Lets a process outlive its writes. Until its call has timed out, a write can still reach a node and overwrite a later one. */
final class WriteBarrier {
    private final Semaphore permits = new Semaphore(Integer.MAX_VALUE, /* fair= */ true);

    /** Returns a barrier that delays the exit of the process, also after SIGINT or SIGTERM. */
    static WriteBarrier registerForShutdown() {
        WriteBarrier barrier = new WriteBarrier();
        Runtime.getRuntime().addShutdownHook(new Thread(barrier::blockAndAwaitWrites));
        return barrier;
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
