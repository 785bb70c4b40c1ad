package io.arcstore.protocol.wire;

/** The input is truncated, exceeds a limit, or is not an encoding of the expected type. */
public final class MalformedMessageException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public MalformedMessageException(String message) {
        super(message);
    }

    MalformedMessageException(String message, Throwable cause) {
        super(message, cause);
    }
}
