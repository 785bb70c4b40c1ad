package io.arcstore.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Runs the callbacks of a store on the test thread, and records its fatal error. */
public final class TestEventLoop implements Executor {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private final BlockingQueue<Runnable> callbacks = new LinkedBlockingQueue<>();
    private volatile Throwable fatalError;

    @Override
    public void execute(Runnable callback) {
        callbacks.add(callback);
    }

    public void recordFatalError(Throwable error) {
        fatalError = error;
    }

    public Throwable awaitFatalError() {
        runUntil(() -> fatalError != null);
        return fatalError;
    }

    public void runQueuedCallbacks() {
        runUntil(callbacks::isEmpty);
    }

    public void runUntil(BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            if (fatalError != null && callbacks.isEmpty() && !condition.getAsBoolean()) {
                throw new AssertionError("the store failed", fatalError);
            }
            assertThat(deadlineNanos - System.nanoTime())
                    .as("nanoseconds left of the timeout")
                    .isPositive();
            try {
                Runnable callback = callbacks.poll(5, TimeUnit.MILLISECONDS);
                if (callback != null) {
                    callback.run();
                }
            } catch (InterruptedException exception) {
                throw new AssertionError(exception);
            }
        }
    }
}
