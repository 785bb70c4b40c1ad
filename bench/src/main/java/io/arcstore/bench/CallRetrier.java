package io.arcstore.bench;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Repeats idempotent calls until none of them has succeeded for {@link #TIMEOUT}. In a closed loop, the calls to a saturated arc
 * accumulate until they slow the others, so a load fails only without any progress.
 */
final class CallRetrier {
    static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final Executor RETRY_DELAY = CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS);

    private final LongSupplier clock;
    private volatile long lastSuccessNanos;

    CallRetrier(LongSupplier clock) {
        this.clock = clock;
        this.lastSuccessNanos = clock.getAsLong();
    }

    <T> CompletableFuture<T> retryCall(Supplier<CompletableFuture<T>> call) {
        return retryCall(call, clock.getAsLong());
    }

    private <T> CompletableFuture<T> retryCall(Supplier<CompletableFuture<T>> call, long startNanos) {
        return call.get()
                .orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                .thenApply(result -> {
                    lastSuccessNanos = clock.getAsLong();
                    return result;
                })
                .exceptionallyComposeAsync(
                        failure -> clock.getAsLong() - Math.max(startNanos, lastSuccessNanos) > TIMEOUT.toNanos()
                                ? CompletableFuture.failedFuture(failure)
                                : retryCall(call, startNanos),
                        RETRY_DELAY);
    }
}
