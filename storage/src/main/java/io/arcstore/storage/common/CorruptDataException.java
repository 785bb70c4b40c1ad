package io.arcstore.storage.common;

import org.jspecify.annotations.Nullable;

/** Data that was once durable is damaged or missing. See {@code DataDirectory.quarantine} for the way out. */
public final class CorruptDataException extends RuntimeException {
    public CorruptDataException(String message) {
        this(message, null);
    }

    public CorruptDataException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
