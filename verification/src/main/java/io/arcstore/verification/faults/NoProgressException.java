package io.arcstore.verification.faults;

/** The cluster did not reach a required state within its timeout, so the run cannot continue. */
final class NoProgressException extends RuntimeException {
    private static final long serialVersionUID = 1;

    NoProgressException(String message) {
        super(message);
    }
}
