package io.arcstore.model;

/** A document as the store holds it. Nobody modifies {@code json}, and equality compares it by identity. */
@SuppressWarnings("ArrayRecordComponent")
public record StoredDocument(Position position, long version, byte[] json) {
    /** Returns the logical size, as counted by {@link Usage}. */
    public int getByteCount() {
        return position.bytes().length + json.length;
    }
}
