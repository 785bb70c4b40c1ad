package io.arcstore.bench;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The closed loop of the load and of the final pass: bounded concurrency, retries and progress lines. */
record BulkRunner(PrintWriter progress) {
    static final int MAX_IN_FLIGHT_COUNT = 256;
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);

    /**
     * Runs {@code task} for all {@code items} and returns their count.
     *
     * @throws BenchException after the first task that fails
     */
    <T> long runAll(String phase, Iterator<T> items, Function<T, CompletableFuture<?>> task)
            throws InterruptedException {
        return runAll(phase, items, MAX_IN_FLIGHT_COUNT, task);
    }

    <T> long runAll(String phase, Iterator<T> items, int maxInFlightCount, Function<T, CompletableFuture<?>> task)
            throws InterruptedException {
        var permits = new Semaphore(maxInFlightCount);
        var firstFailure = new AtomicReference<@Nullable Throwable>();
        long startNanos = System.nanoTime();
        long printedNanos = startNanos;
        long itemCount = 0;
        for (; items.hasNext() && firstFailure.get() == null; itemCount++) {
            permits.acquire();
            var _ = task.apply(items.next()).whenComplete((_, failure) -> {
                firstFailure.compareAndSet(null, failure);
                permits.release();
            });
            if (System.nanoTime() - printedNanos > PROGRESS_INTERVAL.toNanos()) {
                printedNanos = System.nanoTime();
                progress.printf("%s: %,d%n", phase, itemCount);
            }
        }
        permits.acquire(maxInFlightCount);
        Throwable failure = firstFailure.get();
        if (failure != null) {
            throw new BenchException(phase + " failed: " + Problems.unwrap(failure));
        }
        progress.printf("%s: %,d in %.1f s%n", phase, itemCount, (System.nanoTime() - startNanos) / 1e9);
        return itemCount;
    }

    /** Repeats the idempotent {@code call} until it succeeds or {@link CallRetrier#TIMEOUT} has passed. */
    static <T> CompletableFuture<T> retryCall(Supplier<CompletableFuture<T>> call) {
        return new CallRetrier(System::nanoTime).retryCall(call);
    }
}
