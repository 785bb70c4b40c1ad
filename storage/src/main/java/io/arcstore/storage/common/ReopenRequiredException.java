package io.arcstore.storage.common;

/** A store cannot continue until it is opened again. */
public final class ReopenRequiredException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ReopenRequiredException(String message) {
        super(message);
    }
}
