package io.arcstore.model;

/** An amount of documents. {@code byteCount} is logical: the lengths of their positions and JSON texts. */
public record Usage(long documentCount, long byteCount) {
    public static final Usage ZERO = new Usage(0, 0);

    public Usage add(Usage other) {
        return new Usage(documentCount + other.documentCount, byteCount + other.byteCount);
    }
}
