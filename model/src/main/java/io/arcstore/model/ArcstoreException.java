package io.arcstore.model;

/** A refused or failed request. The message names the cause. */
public class ArcstoreException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ErrorCode code;

    public ArcstoreException(ErrorCode code, String message) {
        super(message);
        this.code = code;
    }

    public ErrorCode getCode() {
        return code;
    }
}
