package io.arcstore.storage;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Passes the callbacks of one store to the event loop, until the first failure or the closing of that store. */
final class CallbackDispatcher {
    private final Executor eventLoop;
    private final Consumer<Throwable> onFatalError;
    private final AtomicBoolean isStopped = new AtomicBoolean();

    CallbackDispatcher(Executor eventLoop, Consumer<Throwable> onFatalError) {
        this.eventLoop = eventLoop;
        this.onFatalError = onFatalError;
    }

    void dispatchCallback(Runnable callback) {
        if (!isStopped.get()) {
            eventLoop.execute(() -> {
                if (!isStopped.get()) {
                    callback.run();
                }
            });
        }
    }

    void reportFailure(Throwable failure) {
        if (!isStopped.getAndSet(true)) {
            onFatalError.accept(failure);
        }
    }

    void stop() {
        isStopped.set(true);
    }

    boolean isStopped() {
        return isStopped.get();
    }
}
