package io.arcstore.storage.api;

import java.util.function.Consumer;
import java.util.function.Function;

/** A fixed state of the store, for reading a whole arc. Its reads yield to other reads and bypass the block cache. */
public interface StoreSnapshot extends StoreReader {
    /** Returns how many calls of {@link #readConcurrently} can run at once. */
    default int getConcurrency() {
        return 1;
    }

    /** Like {@link #read}, but in any order with other reads. Call {@link #close} only after {@code callback} has run. */
    default <T> void readConcurrently(Function<StoreView, T> task, Consumer<T> callback) {
        read(task, callback);
    }

    /** Releases the snapshot once the reads already started have finished. */
    void close();
}
