package io.arcstore.storage.api;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** What the contract tests need from an implementation. The test thread is the event loop. */
public abstract class StoreContract<S> {
    /** Crashes the store that it returned last, if there is one, and opens the same disk again. */
    protected abstract S restartStore();

    /** Runs the callbacks of the store until {@code condition} holds, and fails if it never does. */
    protected abstract void runUntil(BooleanSupplier condition);

    protected final <T> T awaitResult(Consumer<Consumer<T>> operation) {
        List<T> results = new ArrayList<>();
        operation.accept(results::add);
        runUntil(() -> !results.isEmpty());
        return results.getFirst();
    }

    protected final void awaitCallback(Consumer<Runnable> operation) {
        this.<Boolean>awaitResult(callback -> operation.accept(() -> callback.accept(true)));
    }
}
