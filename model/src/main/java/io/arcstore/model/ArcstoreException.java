package io.arcstore.model;

import java.util.OptionalInt;

/** A refused or failed request. The message names the cause. */
public class ArcstoreException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ErrorCode code;
    private final int operationIndex;

    public ArcstoreException(ErrorCode code, String message) {
        this(code, message, OptionalInt.empty());
    }

    public ArcstoreException(ErrorCode code, String message, OptionalInt operationIndex) {
        super(message);
        this.code = code;
        this.operationIndex = operationIndex.orElse(-1);
    }

    public ErrorCode getCode() {
        return code;
    }

    /** Returns the index of the operation that has made its batch fail, if the cluster has named one. */
    public OptionalInt getOperationIndex() {
        return operationIndex < 0 ? OptionalInt.empty() : OptionalInt.of(operationIndex);
    }
}
