package io.arcstore.protocol;

import org.jspecify.annotations.Nullable;

/**
 * Identifies a write across its attempts. {@code clientId} is random, and {@code sequence} never repeats with it.
 *
 * @param key also identifies the write across calls and clients
 */
public record RequestId(
        long clientId, long sequence, @Nullable IdempotencyKey key) {
    /** Creates the id of a write without an idempotency key. */
    public RequestId(long clientId, long sequence) {
        this(clientId, sequence, null);
    }

    public RequestId withKey(@Nullable IdempotencyKey newKey) {
        return new RequestId(clientId, sequence, newKey);
    }
}
