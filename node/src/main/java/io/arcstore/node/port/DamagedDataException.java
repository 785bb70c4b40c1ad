package io.arcstore.node.port;

/** The answer to a read depends on positions that the store cannot read, or has marked as damaged. The store keeps running. */
public final class DamagedDataException extends RuntimeException {
    public DamagedDataException(String message) {
        super(message, null, false, false);
    }
}
