package io.arcstore.storage.api;

import java.util.function.Consumer;
import java.util.function.Function;

/** Runs reads off the event loop. */
public interface StoreReader {
    /**
     * Runs {@code task} on a worker thread, then {@code callback} on the event loop. The view is one consistent
     * snapshot. For a store, it includes at least each batch whose callback has run.
     */
    <T> void read(Function<StoreView, T> task, Consumer<T> callback);
}
