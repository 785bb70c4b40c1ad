package io.arcstore.routing;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.Coordinate;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Limits;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RestoreRun;
import io.arcstore.model.RootDepths;
import io.arcstore.model.json.JsonPointer;
import io.arcstore.protocol.IdempotencyKey;
import io.arcstore.protocol.Mutation;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.protocol.write.Condition;
import io.arcstore.protocol.write.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A write that is within the limits. The nodes validate the JSON.
 *
 * @param roots the root of each statement if this is a transaction, and otherwise the only root
 * @param mutations the form that every cluster takes, or none if a statement needs change sets
 */
record WritePlan(
        boolean isTransaction,
        List<Position> roots,
        List<Statement> statements,
        List<Mutation> mutations,
        @Nullable IdempotencyKey key,
        long restoreId) {
    static WritePlan compile(List<Operation> operations, boolean isTransaction, RootDepths rootDepths) {
        return compile(operations, isTransaction, RestoreRun.NO_ID, rootDepths);
    }

    static WritePlan compile(List<Operation> operations, boolean isTransaction, long restoreId, RootDepths rootDepths) {
        validateSizes(operations, Limits.getMaxOperationCount(restoreId != RestoreRun.NO_ID));
        Coordinate root = rootDepths.getRoot(Coordinate.parse(operations.get(0).coordinate()));
        List<Statement> statements = new ArrayList<>(operations.size());
        List<Position> roots = new ArrayList<>();
        for (Operation operation : operations) {
            Coordinate coordinate = Coordinate.parseStrictly(operation.coordinate());
            Coordinate ownRoot = rootDepths.getRoot(coordinate);
            if (!isTransaction && !ownRoot.equals(root)) {
                throw new ArcstoreException(
                        ErrorCode.NOT_LOCAL,
                        "a batch is atomic within one root, but this one has the roots '" + root + "' and '" + ownRoot
                                + "'");
            }
            Statement statement = new Statement(
                    PositionCodec.encode(coordinate, rootDepths), operation.action(), operation.conditions());
            if (statement.deletesSubtree() && rootDepths.isAboveRoot(coordinate)) {
                throw new ArcstoreException(
                        ErrorCode.NOT_LOCAL,
                        "cannot delete '" + coordinate + "' recursively: it is above the root depth "
                                + rootDepths.getDepth(coordinate));
            }
            validateFields(statement, statements.size());
            statements.add(statement);
            if (isTransaction || roots.isEmpty()) {
                roots.add(PositionCodec.truncate(
                        statement.position(), ownRoot.segments().size()));
            }
        }
        if (roots.size() > Limits.MAX_TRANSACTION_ROOTS) {
            requireAtMost(new HashSet<>(roots).size(), Limits.MAX_TRANSACTION_ROOTS, "the transaction", "roots");
        }
        List<Mutation> mutations = convertStatements(statements);
        return new WritePlan(
                isTransaction, roots, statements, mutations, computeKey(operations, statements, mutations), restoreId);
    }

    Position getRoot(int statementIndex) {
        return roots.get(isTransaction ? statementIndex : 0);
    }

    /**
     * Returns the statement whose part decides. That part takes no lock, so it should have the most contended counter: the first one in a
     * root that {@code isSplit}, or else the first one. Without an increment it is the first of the most frequent writes, or else the first
     * statement.
     */
    int chooseDeciderIndex(Predicate<Position> isSplit, WriteFrequencies frequencies) {
        int incrementIndex = -1;
        int writeIndex = 0;
        int writeLevel = -1;
        for (int index = 0; index < statements.size(); index++) {
            io.arcstore.protocol.write.Operation operation =
                    statements.get(index).operation();
            if (operation instanceof io.arcstore.protocol.write.Operation.Increment) {
                if (isSplit.test(getRoot(index))) {
                    return index;
                }
                incrementIndex = incrementIndex < 0 ? index : incrementIndex;
            }
            int level = operation.isWrite()
                    ? frequencies.recordWrite(statements.get(index).position())
                    : -1;
            if (level > writeLevel) {
                writeIndex = index;
                writeLevel = level;
            }
        }
        return incrementIndex >= 0 ? incrementIndex : writeIndex;
    }

    /** A node cannot refuse an unpaired surrogate: the wire encodes it as '?', which names another member. */
    private static void validateFields(Statement statement, int operationIndex) {
        try {
            if (statement.operation() instanceof io.arcstore.protocol.write.Operation.Increment increment) {
                var unused = JsonPointer.parse(increment.field());
            }
            for (Condition condition : statement.conditions()) {
                if (condition instanceof Condition.Matches matches) {
                    var unused = JsonPointer.parse(matches.predicate().field());
                }
            }
        } catch (ArcstoreException refusal) {
            throw new ArcstoreException(
                    refusal.getCode(), Objects.requireNonNull(refusal.getMessage()), OptionalInt.of(operationIndex));
        }
    }

    private static List<Mutation> convertStatements(List<Statement> statements) {
        List<Mutation> mutations = new ArrayList<>(statements.size());
        for (Statement statement : statements) {
            Mutation mutation = Mutation.fromStatement(statement);
            if (mutation == null) {
                return List.of();
            }
            mutations.add(mutation);
        }
        return mutations;
    }

    private static @Nullable IdempotencyKey computeKey(
            List<Operation> operations, List<Statement> statements, List<Mutation> mutations) {
        for (int index = 1; index < operations.size(); index++) {
            if (operations.get(index).idempotencyKey() != null) {
                throw new ArcstoreException(
                        ErrorCode.INVALID_REQUEST,
                        "operation " + index + " has an idempotency key; only operation 0 can have one");
            }
        }
        String key = operations.get(0).idempotencyKey();
        if (key == null) {
            return null;
        }
        return mutations.isEmpty()
                ? IdempotencyKey.computeForStatements(key, statements, Codec.of(Statement.class)::encode)
                : IdempotencyKey.compute(key, mutations);
    }

    private static void validateSizes(List<Operation> operations, int maxOperationCount) {
        if (operations.isEmpty()) {
            throw new ArcstoreException(ErrorCode.INVALID_REQUEST, "the batch has no operations");
        }
        requireAtMost(operations.size(), maxOperationCount, "the batch", "operations");
        long byteCount = 0;
        for (Operation operation : operations) {
            requireAtMost(operation.json().length, Limits.MAX_DOCUMENT_BYTES, "a document", "bytes");
            byteCount += Statement.countArgumentBytes(operation.action(), operation.conditions());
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
