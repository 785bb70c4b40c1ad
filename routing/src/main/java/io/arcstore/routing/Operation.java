package io.arcstore.routing;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.Mutation;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A write of one coordinate, with an optional condition. The values are validated when it is sent, and the caller must
 * not modify {@code json} until the write completes.
 *
 * @param expectedVersion a version, {@link Mutation#ABSENT} or {@link Mutation#ANY_VERSION}
 */
@SuppressWarnings("ArrayRecordComponent")
public record Operation(
        Mutation.Kind kind,
        String coordinate,
        byte[] json,
        long expectedVersion,
        @Nullable String idempotencyKey) {
    private static final byte[] NO_JSON = {};

    public Operation {
        Objects.requireNonNull(kind, "kind");
        Objects.requireNonNull(coordinate, "coordinate");
        Objects.requireNonNull(json, "json");
    }

    public static Operation put(String coordinate, byte[] json) {
        return new Operation(Mutation.Kind.PUT, coordinate, json, Mutation.ANY_VERSION, null);
    }

    /** Applies a JSON Merge Patch (RFC 7396), which must be an object. It fails with NOT_FOUND if the document is absent. */
    public static Operation patch(String coordinate, byte[] mergePatch) {
        return new Operation(Mutation.Kind.PATCH, coordinate, mergePatch, Mutation.ANY_VERSION, null);
    }

    /** Deletes one document, and succeeds if it is absent. */
    public static Operation delete(String coordinate) {
        return new Operation(Mutation.Kind.DELETE, coordinate, NO_JSON, Mutation.ANY_VERSION, null);
    }

    /** Deletes a document and all its descendants. A condition applies to the document itself. */
    public static Operation deleteSubtree(String coordinate) {
        return new Operation(Mutation.Kind.DELETE_SUBTREE, coordinate, NO_JSON, Mutation.ANY_VERSION, null);
    }

    /** Changes nothing, and guards the other operations of a batch. It fails with INVALID_REQUEST without a condition. */
    public static Operation check(String coordinate) {
        return new Operation(Mutation.Kind.CHECK, coordinate, NO_JSON, Mutation.ANY_VERSION, null);
    }

    /** Requires the document to have {@code version}. Throws INVALID_REQUEST unless the version is positive. */
    public Operation ifVersion(long version) {
        if (version <= 0) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST, "expected version is " + version + "; a version is positive");
        }
        return new Operation(kind, coordinate, json, version, idempotencyKey);
    }

    /** Requires the document to be absent. */
    public Operation ifAbsent() {
        return new Operation(kind, coordinate, json, Mutation.ABSENT, idempotencyKey);
    }

    /**
     * Makes the batch that starts with this operation safe to repeat, through any client. For 10 minutes after it has
     * succeeded, the same batch with the same {@code key} returns the same version and has no effect, and a different
     * batch that starts at this coordinate with that key fails with INVALID_REQUEST.
     */
    public Operation withIdempotencyKey(@Nullable String key) {
        return new Operation(kind, coordinate, json, expectedVersion, key);
    }
}
