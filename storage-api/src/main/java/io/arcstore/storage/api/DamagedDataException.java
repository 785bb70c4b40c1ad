package io.arcstore.storage.api;

import java.util.Optional;
import java.util.function.Function;

/** The answer to a read depends on positions that the store cannot read, or has marked as damaged. The store keeps running. */
public final class DamagedDataException extends RuntimeException {
    public DamagedDataException(String message) {
        super(message, null, false, false);
    }

    /** Returns a read task that yields the result of {@code task}, or nothing if that meets damage. */
    public static <T> Function<StoreView, Optional<T>> catchIn(Function<StoreView, T> task) {
        return view -> {
            try {
                return Optional.of(task.apply(view));
            } catch (DamagedDataException damage) {
                return Optional.empty();
            }
        };
    }
}
