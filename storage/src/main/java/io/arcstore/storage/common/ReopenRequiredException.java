package io.arcstore.storage.common;

/** A store refuses every write until it is opened again, although its files are intact. */
public final class ReopenRequiredException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ReopenRequiredException(String message) {
        super(message);
    }
}
