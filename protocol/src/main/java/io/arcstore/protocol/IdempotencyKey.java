package io.arcstore.protocol;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import java.util.List;

/**
 * The digest of a key that an application gave to a write.
 *
 * @param keyHash covers the key and the position of the first mutation, which is the scope of a key
 * @param requestHash also covers all mutations, so that the reuse of a key for another request is detected
 */
public record IdempotencyKey(long keyHash, long requestHash) {
    public static final int MAX_CHARACTERS = 255;

    /** The format version from which keys expire by logged ticks, and the partitions of a transaction record them. */
    public static final int FORMAT_VERSION = 6;

    public static IdempotencyKey compute(String key, List<Mutation> mutations) {
        if (key.isEmpty() || key.length() > MAX_CHARACTERS) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    "the idempotency key has " + key.length() + " characters; expected 1 to " + MAX_CHARACTERS);
        }
        HashStream64 stream = Hashing.xxh3_64().hashStream();
        long keyHash = stream.putString(key)
                .putByteArray(mutations.get(0).position().bytes())
                .getAsLong();
        for (Mutation mutation : mutations) {
            stream.putString(mutation.kind().name())
                    .putByteArray(mutation.position().bytes())
                    .putByteArray(mutation.json())
                    .putLong(mutation.expectedVersion());
        }
        return new IdempotencyKey(keyHash, stream.getAsLong());
    }
}
