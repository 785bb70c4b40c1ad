package io.arcstore.routing;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.Coordinate;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Limits;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.protocol.IdempotencyKey;
import io.arcstore.protocol.Mutation;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The mutations of a write that is within the limits and inside one root. The nodes validate the JSON. */
record WritePlan(
        Position root, List<Mutation> mutations, @Nullable IdempotencyKey key) {
    static WritePlan compile(List<Operation> operations, RootDepths rootDepths) {
        validateSizes(operations);
        Coordinate root = rootDepths.getRoot(Coordinate.parse(operations.get(0).coordinate()));
        List<Mutation> mutations = new ArrayList<>(operations.size());
        for (Operation operation : operations) {
            Coordinate coordinate = Coordinate.parseStrictly(operation.coordinate());
            Coordinate ownRoot = rootDepths.getRoot(coordinate);
            if (!ownRoot.equals(root)) {
                throw new ArcstoreException(
                        ErrorCode.NOT_LOCAL,
                        "a batch is atomic within one root, but this one has the roots '" + root + "' and '" + ownRoot
                                + "'");
            }
            if (operation.kind() == Mutation.Kind.DELETE_SUBTREE && rootDepths.isAboveRoot(coordinate)) {
                throw new ArcstoreException(
                        ErrorCode.NOT_LOCAL,
                        "cannot delete '" + coordinate + "' recursively: it is above the root depth "
                                + rootDepths.getDepth(coordinate));
            }
            mutations.add(new Mutation(
                    operation.kind(),
                    PositionCodec.encode(coordinate, rootDepths),
                    operation.json(),
                    operation.expectedVersion()));
        }
        return new WritePlan(
                PositionCodec.truncate(
                        mutations.get(0).position(), root.segments().size()),
                mutations,
                computeKey(operations, mutations));
    }

    private static @Nullable IdempotencyKey computeKey(List<Operation> operations, List<Mutation> mutations) {
        for (int index = 1; index < operations.size(); index++) {
            if (operations.get(index).idempotencyKey() != null) {
                throw new ArcstoreException(
                        ErrorCode.INVALID_REQUEST,
                        "operation " + index + " has an idempotency key; only operation 0 can have one");
            }
        }
        String key = operations.get(0).idempotencyKey();
        return key == null ? null : IdempotencyKey.compute(key, mutations);
    }

    private static void validateSizes(List<Operation> operations) {
        if (operations.isEmpty()) {
            throw new ArcstoreException(ErrorCode.INVALID_REQUEST, "the batch has no operations");
        }
        requireAtMost(operations.size(), Limits.MAX_BATCH_OPERATIONS, "the batch", "operations");
        long byteCount = 0;
        for (Operation operation : operations) {
            requireAtMost(operation.json().length, Limits.MAX_DOCUMENT_BYTES, "a document", "bytes");
            byteCount += operation.json().length;
        }
        requireAtMost(byteCount, Limits.MAX_BATCH_BYTES, "the batch", "bytes of documents");
    }

    static void requireAtMost(long count, long limit, String subject, String unit) {
        if (count > limit) {
            throw new ArcstoreException(
                    ErrorCode.TOO_LARGE, subject + " has " + count + " " + unit + "; the limit is " + limit);
        }
    }
}
