package io.arcstore.model;

/**
 * A document in the form that is stored, and sent when an arc moves. Nobody modifies {@code payload}.
 *
 * @param dictionaryId the {@link CompressionDictionary} of {@code payload}, or {@link #PLAIN} if that is the JSON text
 * @param jsonBytes the length of the JSON text
 */
@SuppressWarnings("ArrayRecordComponent")
public record EncodedDocument(
        Position position, long version, int dictionaryId, int jsonBytes, byte[] payload, long expiresAt) {
    public static final int PLAIN = 0;

    public EncodedDocument(Position position, long version, int dictionaryId, int jsonBytes, byte[] payload) {
        this(position, version, dictionaryId, jsonBytes, payload, ExpiryTimes.NEVER);
    }

    public static EncodedDocument ofPlain(StoredDocument document) {
        return new EncodedDocument(
                document.position(),
                document.version(),
                PLAIN,
                document.json().length,
                document.json(),
                document.expiresAt());
    }

    /** Returns the logical size, as counted by {@link Usage}. */
    public int getByteCount() {
        return position.bytes().length + jsonBytes;
    }
}
