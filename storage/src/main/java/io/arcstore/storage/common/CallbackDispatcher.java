package io.arcstore.storage.common;

import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Passes the callbacks of one store to the event loop, until the first failure or the closing of that store. */
public final class CallbackDispatcher {
    private final Executor eventLoop;
    private final Consumer<Throwable> onFatalError;
    private final AtomicBoolean isStopped = new AtomicBoolean();
    private final CountDownLatch stopSignal = new CountDownLatch(1);

    public CallbackDispatcher(Executor eventLoop, Consumer<Throwable> onFatalError) {
        this.eventLoop = eventLoop;
        this.onFatalError = onFatalError;
    }

    public void dispatchCallback(Runnable callback) {
        if (!isStopped.get()) {
            eventLoop.execute(() -> {
                if (!isStopped.get()) {
                    callback.run();
                }
            });
        }
    }

    public void reportFailure(Throwable failure) {
        if (!isStopped.getAndSet(true)) {
            onFatalError.accept(failure);
        }
    }

    public void stop() {
        isStopped.set(true);
        stopSignal.countDown();
    }

    /** Blocks a background task for {@code durationNanos}, and ends it if the store stops. */
    public void pauseUnlessStopped(long durationNanos) throws InterruptedException {
        var _ = stopSignal.await(durationNanos, TimeUnit.NANOSECONDS);
        checkNotStopped();
    }

    public void checkNotStopped() {
        if (isStopped()) {
            throw new CancellationException("the store is closing");
        }
    }

    public boolean isStopped() {
        return isStopped.get();
    }
}
