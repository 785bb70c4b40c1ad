package io.arcstore.protocol.wire;

/** A declaration has no encoding. It is an error so that decoding never reports it as malformed input. */
final class UnsupportedTypeError extends LinkageError {
    private static final long serialVersionUID = 1;

    UnsupportedTypeError(String message) {
        super(message);
    }

    UnsupportedTypeError(String message, Throwable cause) {
        super(message, cause);
    }
}
