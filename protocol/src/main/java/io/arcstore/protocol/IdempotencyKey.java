package io.arcstore.protocol;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Position;
import io.arcstore.protocol.write.Statement;
import java.util.List;
import java.util.function.Function;

/**
 * The digest of a key that an application gave to a write.
 *
 * @param keyHash covers the key and the position of the first mutation, which is the scope of a key
 * @param requestHash also covers all mutations, so that the reuse of a key for another request is detected
 */
public record IdempotencyKey(long keyHash, long requestHash) {
    public static final int MAX_CHARACTERS = 255;

    public static IdempotencyKey compute(String key, List<Mutation> mutations) {
        HashStream64 stream = hashKey(key, mutations.get(0).position());
        long keyHash = stream.getAsLong();
        for (Mutation mutation : mutations) {
            stream.putString(mutation.kind().name())
                    .putByteArray(mutation.position().bytes())
                    .putByteArray(mutation.json())
                    .putLong(mutation.expectedVersion());
        }
        return new IdempotencyKey(keyHash, stream.getAsLong());
    }

    /** For a write that has no form as mutations. {@code encoder} yields the record encoding of a statement. */
    public static IdempotencyKey computeForStatements(
            String key, List<Statement> statements, Function<Statement, byte[]> encoder) {
        HashStream64 stream = hashKey(key, statements.get(0).position());
        long keyHash = stream.getAsLong();
        statements.forEach(statement -> stream.putByteArray(encoder.apply(statement)));
        return new IdempotencyKey(keyHash, stream.getAsLong());
    }

    private static HashStream64 hashKey(String key, Position firstPosition) {
        if (key.isEmpty() || key.length() > MAX_CHARACTERS) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    "the idempotency key has " + key.length() + " characters; expected 1 to " + MAX_CHARACTERS);
        }
        return Hashing.xxh3_64().hashStream().putString(key).putByteArray(firstPosition.bytes());
    }
}
