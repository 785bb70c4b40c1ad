package io.arcstore.node.change;

/**
 * The replicated state of the {@link ExpiryRows} of an arc. An arc has none until it stores a document with an expiry time. The children
 * of a split inherit it.
 *
 * @param auditSecond when the last complete audit of the rows began
 * @param auditVersion the last version of the arc at that time
 * @param lossIndex the log index at which rows may have been lost, or 0 if an audit has restored them since
 */
public record ExpiryState(long auditSecond, long auditVersion, long lossIndex) {
    /** Of an arc that is created again from the documents of a discarded replica. */
    public static final ExpiryState UNKNOWN = new ExpiryState(0, 0, 1);

    public boolean lacksRows() {
        return lossIndex != 0;
    }

    public ExpiryState withLoss(long index) {
        return new ExpiryState(auditSecond, auditVersion, index);
    }

    /** {@code audit} has the second, the version and the loss index from the start of an audit that has ended. */
    public ExpiryState withAudit(ExpiryState audit) {
        return new ExpiryState(audit.auditSecond, audit.auditVersion, lossIndex == audit.lossIndex ? 0 : lossIndex);
    }
}
