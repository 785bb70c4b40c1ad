package io.arcstore.storage;

import org.jspecify.annotations.Nullable;

/** Data that was once durable is damaged or missing. See {@link DataDirectory#quarantine} for the way out. */
public final class CorruptDataException extends RuntimeException {
    CorruptDataException(String message) {
        this(message, null);
    }

    CorruptDataException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
