package io.arcstore.bench;

/** A run that cannot produce a result. The message is meant for the user. */
public final class BenchException extends RuntimeException {
    private static final long serialVersionUID = 1;

    BenchException(String message) {
        super(message);
    }
}
