package io.arcstore.node.write;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ClusterVersion;
import io.arcstore.model.Coordinate;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Limits;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.model.json.JsonDocuments;
import io.arcstore.node.state.Outcome;
import io.arcstore.protocol.Mutation;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.wire.FormatVersions;
import java.util.List;
import java.util.Optional;

/** Checks everything about a write that does not depend on the state, so that no invalid entry reaches a log. */
final class WriteValidator {
    /** About 0.3 ms of parsing. */
    private static final int MAX_ON_LOOP_BYTES = 64 << 10;

    /** The check of one position takes as long as parsing this many bytes. */
    private static final int POSITION_COST_BYTES = 200;

    /** Releases below this format version refuse an unpaired surrogate in a member name, also in a restore. */
    private static final int SURROGATE_NAME_VERSION = 6;

    private WriteValidator() {}

    /** Returns whether validating {@code write} would delay the other requests of the event loop. */
    static boolean isLarge(Request.Write write) {
        long byteCount = 0;
        for (Mutation mutation : write.mutations()) {
            byteCount += POSITION_COST_BYTES + mutation.json().length;
        }
        // The decoded form of too many operations can be 20 times its frame, so it must not wait in a queue.
        return byteCount > MAX_ON_LOOP_BYTES && write.mutations().size() <= Limits.MAX_BATCH_OPERATIONS;
    }

    /** Returns an upper bound of the heap that validating {@code write} takes at one time. */
    static long getMaxHeapBytes(Request.Write write) {
        return JsonDocuments.getMaxValidationAllocationBytes(write.mutations().stream()
                .mapToInt(mutation -> mutation.json().length)
                .max()
                .orElse(0));
    }

    /** Returns a refusal that names the first problem. Runs on any thread. */
    static Optional<Outcome.Refused> findRefusal(Request.Write write, RootDepths rootDepths, ClusterVersion version) {
        try {
            validate(write, rootDepths);
            return findVersionRefusal(write, version);
        } catch (ArcstoreException invalid) {
            return Optional.of(new Outcome.Refused(invalid.getCode(), String.valueOf(invalid.getMessage()), true));
        }
    }

    /** The refusal is not final, because a leader that has learned of the finalization accepts the same write. */
    private static Optional<Outcome.Refused> findVersionRefusal(Request.Write write, ClusterVersion version) {
        if (version.enabled() >= SURROGATE_NAME_VERSION
                || write.mutations().stream()
                        .map(Mutation::json)
                        .noneMatch(JsonDocuments::hasUnpairedSurrogateInName)) {
            return Optional.empty();
        }
        return Optional.of(new Outcome.Refused(
                version.required() >= SURROGATE_NAME_VERSION ? ErrorCode.UNAVAILABLE : ErrorCode.INVALID_REQUEST,
                "a member name has an unpaired surrogate, so " + FormatVersions.describeUnsupported(write),
                false));
    }

    private static void validate(Request.Write write, RootDepths rootDepths) {
        List<Mutation> mutations = write.mutations();
        if (mutations.isEmpty() || mutations.size() > Limits.MAX_BATCH_OPERATIONS) {
            throw new ArcstoreException(
                    mutations.isEmpty() ? ErrorCode.INVALID_REQUEST : ErrorCode.TOO_LARGE,
                    "the write has " + mutations.size() + " operations; expected 1 to " + Limits.MAX_BATCH_OPERATIONS);
        }
        long byteCount = 0;
        for (Mutation mutation : mutations) {
            byteCount += mutation.json().length;
        }
        if (byteCount > Limits.MAX_BATCH_BYTES) {
            throw new ArcstoreException(
                    ErrorCode.TOO_LARGE,
                    "the write has " + byteCount + " bytes of documents; the limit is " + Limits.MAX_BATCH_BYTES);
        }
        for (int index = 0; index < mutations.size(); index++) {
            validateMutation(mutations.get(index), isExistenceTest(mutations, index), write.root(), rootDepths);
        }
    }

    /** A gateway tests that a document exists by the patch {@code 0}, whose result the next mutation discards. */
    private static boolean isExistenceTest(List<Mutation> mutations, int index) {
        byte[] json = mutations.get(index).json();
        if (json.length != 1 || json[0] != '0' || index + 1 == mutations.size()) {
            return false;
        }
        Mutation next = mutations.get(index + 1);
        return switch (next.kind()) {
            case PUT, DELETE, DELETE_SUBTREE ->
                next.position().equals(mutations.get(index).position());
            case PATCH, CHECK -> false;
        };
    }

    private static void validateMutation(
            Mutation mutation, boolean isExistenceTest, Position root, RootDepths rootDepths) {
        Position position = mutation.position();
        Coordinate coordinate = PositionCodec.decode(position);
        if (!PositionCodec.encode(coordinate, rootDepths).equals(position)) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_COORDINATE,
                    "position " + position + " is not the encoding of '" + coordinate + "'");
        }
        if (!PositionCodec.truncate(position, rootDepths.getDepth(coordinate)).equals(root)) {
            throw new ArcstoreException(ErrorCode.NOT_LOCAL, "'" + coordinate + "' is outside the root of the write");
        }
        if (mutation.kind() == Mutation.Kind.DELETE_SUBTREE && rootDepths.isAboveRoot(coordinate)) {
            throw new ArcstoreException(
                    ErrorCode.NOT_LOCAL, "'" + coordinate + "' is above the root depth, so its subtree spans roots");
        }
        if (mutation.expectedVersion() < Mutation.ANY_VERSION) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    "expectedVersion is " + mutation.expectedVersion() + "; expected -1 or more");
        }
        if (mutation.kind() == Mutation.Kind.PUT || mutation.kind() == Mutation.Kind.PATCH) {
            JsonDocuments.validate(mutation.json());
        } else if (mutation.json().length > 0) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST, "a " + mutation.kind() + " of '" + coordinate + "' takes no document");
        }
        if (mutation.kind() == Mutation.Kind.CHECK && mutation.expectedVersion() == Mutation.ANY_VERSION) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    "the check of '" + coordinate + "' has no condition, so it would guard nothing");
        }
        if (mutation.kind() == Mutation.Kind.PATCH && !isExistenceTest && !JsonDocuments.isObject(mutation.json())) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_DOCUMENT,
                    "the patch of '" + coordinate
                            + "' is not a JSON object, so it would replace the document; send a JSON Merge Patch"
                            + " (RFC 7396) that is encoded once, not a JSON Patch (RFC 6902), or use put");
        }
    }
}
