package io.arcstore.storage.encoding;

import io.arcstore.model.Position;
import io.arcstore.model.Usage;

/**
 * An amount of stored documents, or a change of one.
 *
 * @param byteCount as in {@link Usage}
 * @param savedBytes by how much their values are shorter than plain ones
 * @param largeCount the documents of at least {@link #MIN_LARGE_BYTES}
 */
public record StoredUsage(long documentCount, long byteCount, long savedBytes, long largeCount) {
    public static final StoredUsage ZERO = new StoredUsage(0, 0, 0, 0);
    public static final int MIN_LARGE_BYTES = 256 << 10;

    public static StoredUsage ofEstimate(Usage estimate) {
        return new StoredUsage(estimate.documentCount(), estimate.byteCount(), 0, 0);
    }

    static StoredUsage ofDocument(Position position, int jsonBytes, int valueBytes) {
        return new StoredUsage(
                1,
                position.bytes().length + (long) jsonBytes,
                (long) RecordCodec.VERSION_BYTES + jsonBytes - valueBytes,
                jsonBytes >= MIN_LARGE_BYTES ? 1 : 0);
    }

    public StoredUsage add(StoredUsage other) {
        return addMultiple(other, 1);
    }

    public StoredUsage subtract(StoredUsage other) {
        return addMultiple(other, -1);
    }

    public StoredUsage addMultiple(StoredUsage other, long factor) {
        return new StoredUsage(
                documentCount + factor * other.documentCount,
                byteCount + factor * other.byteCount,
                savedBytes + factor * other.savedBytes,
                largeCount + factor * other.largeCount);
    }

    /** An estimate can be negative, which the result is not. */
    public Usage toUsage() {
        return new Usage(Math.max(0, documentCount), Math.max(0, byteCount));
    }
}
