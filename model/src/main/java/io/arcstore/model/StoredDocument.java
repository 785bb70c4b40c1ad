package io.arcstore.model;

import io.arcstore.model.format.OptionalField;

/**
 * A document as the store holds it. Nobody modifies {@code json}, and equality compares it by identity.
 *
 * @param expiresAt see {@link ExpiryTimes}
 */
@SuppressWarnings("ArrayRecordComponent")
public record StoredDocument(
        Position position,
        long version,
        byte[] json,
        @OptionalField(1) long expiresAt) {
    public StoredDocument(Position position, long version, byte[] json) {
        this(position, version, json, ExpiryTimes.NEVER);
    }

    public StoredDocument withVersion(long newVersion) {
        return new StoredDocument(position, newVersion, json, expiresAt);
    }

    public StoredDocument withPosition(Position newPosition) {
        return new StoredDocument(newPosition, version, json, expiresAt);
    }

    public StoredDocument withJson(byte[] newJson) {
        return new StoredDocument(position, version, newJson, expiresAt);
    }

    /** Returns the logical size, as counted by {@link Usage}. */
    public int getByteCount() {
        return position.bytes().length + json.length;
    }
}
