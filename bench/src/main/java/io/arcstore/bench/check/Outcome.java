package io.arcstore.bench.check;

/** What the client knows about a write. */
public enum Outcome {
    /** Never sent, or explicitly refused: it must not be visible. */
    NOT_APPLIED,
    IN_FLIGHT,
    /** Failed without a refusal: it may take effect at any later time, or never. */
    UNKNOWN,
    ACKNOWLEDGED
}
