package io.arcstore.node.write;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.Coordinate;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Limits;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.model.json.JsonDocuments;
import io.arcstore.node.evaluation.Increments;
import io.arcstore.node.state.Outcome;
import io.arcstore.protocol.Mutation;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.TransactionHeader;
import io.arcstore.protocol.write.Condition;
import io.arcstore.protocol.write.Expiry;
import io.arcstore.protocol.write.Operation;
import io.arcstore.protocol.write.Statement;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Checks everything about a write that does not depend on the state, so that no invalid entry reaches a log. */
final class WriteValidator {
    /** About 0.3 ms of parsing. */
    static final int MAX_ON_LOOP_BYTES = 64 << 10;

    /** The check of one position takes as long as parsing this many bytes. */
    private static final int POSITION_COST_BYTES = 200;

    private WriteValidator() {}

    /** Returns whether validating {@code statements} would delay the other requests of the event loop. */
    static boolean isLarge(Request.Write write, List<Statement> statements) {
        long byteCount = 0;
        for (Statement statement : statements) {
            byteCount +=
                    POSITION_COST_BYTES * Math.max(1L, statement.conditions().size()) + statement.countArgumentBytes();
        }
        // The decoded form of too many operations can be 20 times its frame, so it must not wait in a queue.
        return byteCount > MAX_ON_LOOP_BYTES
                && statements.size() <= Limits.getMaxOperationCount(write.isRestore())
                && countPredicates(statements) <= Limits.MAX_BATCH_PREDICATES;
    }

    /** Returns an upper bound of the heap that validating {@code statements} takes at one time. */
    static long getMaxHeapBytes(List<Statement> statements) {
        return JsonDocuments.getMaxValidationAllocationBytes(statements.stream()
                .mapToLong(Statement::countArgumentBytes)
                .max()
                .orElse(0));
    }

    /** Returns a refusal that names the first problem of {@code write}, which has {@code statements}. Runs on any thread. */
    static Optional<Outcome.Refused> findRefusal(
            Request.Write write, List<Statement> statements, RootDepths rootDepths) {
        Integer operationIndex = null;
        try {
            validateSizes(write, statements);
            if (write.transaction() != null) {
                validateHeader(write.transaction(), statements.size());
            }
            Set<Position> roots = new HashSet<>();
            for (int index = 0; index < statements.size(); index++) {
                operationIndex = index;
                Coordinate coordinate = validatePosition(statements.get(index), rootDepths);
                validateRoot(
                        write,
                        index,
                        PositionCodec.truncate(statements.get(index).position(), rootDepths.getDepth(coordinate)),
                        coordinate,
                        roots);
                if (!write.mutations().isEmpty()) {
                    validateMutation(write.mutations().get(index), coordinate);
                }
                validateOperation(statements.get(index), coordinate, isExistenceTest(statements, index));
                statements.get(index).conditions().forEach(WriteValidator::validateCondition);
            }
            return Optional.empty();
        } catch (ArcstoreException invalid) {
            return Optional.of(
                    new Outcome.Refused(invalid.getCode(), String.valueOf(invalid.getMessage()), true, operationIndex));
        }
    }

    private static void validateSizes(Request.Write write, List<Statement> statements) {
        if (!write.statements().isEmpty() && !write.mutations().isEmpty()) {
            throw new ArcstoreException(ErrorCode.INVALID_REQUEST, "the write has both mutations and statements");
        }
        if (statements.isEmpty() || statements.size() > Limits.getMaxOperationCount(write.isRestore())) {
            throw new ArcstoreException(
                    statements.isEmpty() ? ErrorCode.INVALID_REQUEST : ErrorCode.TOO_LARGE,
                    "the write has " + statements.size() + " operations; expected 1 to "
                            + Limits.getMaxOperationCount(write.isRestore()));
        }
        long byteCount = 0;
        for (Statement statement : statements) {
            byteCount += statement.countArgumentBytes();
        }
        if (byteCount > Limits.MAX_BATCH_BYTES) {
            throw new ArcstoreException(
                    ErrorCode.TOO_LARGE,
                    "the write has " + byteCount + " bytes of documents; the limit is " + Limits.MAX_BATCH_BYTES);
        }
        if (countPredicates(statements) > Limits.MAX_BATCH_PREDICATES) {
            throw new ArcstoreException(
                    ErrorCode.TOO_LARGE,
                    "the write has " + countPredicates(statements) + " predicates; the limit is "
                            + Limits.MAX_BATCH_PREDICATES);
        }
    }

    /** Only the first condition of a statement can be something else than a predicate without counting as one. */
    private static int countPredicates(List<Statement> statements) {
        int predicateCount = 0;
        for (Statement statement : statements) {
            List<Condition> conditions = statement.conditions();
            predicateCount += conditions.isEmpty() || conditions.getFirst() instanceof Condition.Matches
                    ? conditions.size()
                    : conditions.size() - 1;
        }
        return predicateCount;
    }

    /** A gateway tests that a document exists by the patch {@code 0}, whose result the next statement discards. */
    private static boolean isExistenceTest(List<Statement> statements, int index) {
        if (index + 1 == statements.size()
                || !(statements.get(index).operation() instanceof Operation.Patch(byte[] json, var _))
                || json.length != 1
                || json[0] != '0') {
            return false;
        }
        Statement next = statements.get(index + 1);
        return next.operation().isWrite()
                && !next.operation().readsDocument()
                && next.position().equals(statements.get(index).position());
    }

    private static Coordinate validatePosition(Statement statement, RootDepths rootDepths) {
        Position position = statement.position();
        Coordinate coordinate = PositionCodec.decode(position);
        if (!PositionCodec.encode(coordinate, rootDepths).equals(position)) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_COORDINATE,
                    "position " + position + " is not the encoding of '" + coordinate + "'");
        }

        if (statement.deletesSubtree() && rootDepths.isAboveRoot(coordinate)) {
            throw new ArcstoreException(
                    ErrorCode.NOT_LOCAL, "'" + coordinate + "' is above the root depth, so its subtree spans roots");
        }
        return coordinate;
    }

    /** Checks the {@code root} of the statement at {@code index}. {@code roots} collects those of a transaction. */
    private static void validateRoot(
            Request.Write write, int index, Position root, Coordinate coordinate, Set<Position> roots) {
        TransactionHeader transaction = write.transaction();
        if ((transaction == null || transaction.deciderIndex() == index) && !root.equals(write.root())) {
            throw new ArcstoreException(ErrorCode.NOT_LOCAL, "'" + coordinate + "' is outside the root of the write");
        }
        if (transaction != null && roots.add(root) && roots.size() > Limits.MAX_TRANSACTION_ROOTS) {
            throw new ArcstoreException(
                    ErrorCode.TOO_LARGE,
                    "'" + coordinate + "' is in root number " + roots.size() + " of the transaction; the limit is "
                            + Limits.MAX_TRANSACTION_ROOTS);
        }
    }

    private static void validateHeader(TransactionHeader transaction, int statementCount) {
        if (transaction.deciderIndex() < 0 || transaction.deciderIndex() >= statementCount) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    "deciderIndex is " + transaction.deciderIndex() + "; expected 0 to " + (statementCount - 1));
        }
    }

    /** Checks what the conversion to a statement would hide. */
    private static void validateMutation(Mutation mutation, Coordinate coordinate) {
        if (mutation.expectedVersion() < Mutation.ANY_VERSION) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    "expectedVersion is " + mutation.expectedVersion() + "; expected -1 or more");
        }
        if (mutation.json().length > 0
                && mutation.kind() != Mutation.Kind.PUT
                && mutation.kind() != Mutation.Kind.PATCH) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST, "a " + mutation.kind() + " of '" + coordinate + "' takes no document");
        }
    }

    private static void validateOperation(Statement statement, Coordinate coordinate, boolean isExistenceTest) {
        switch (statement.operation()) {
            case Operation.Put put -> JsonDocuments.validate(put.json());
            case Operation.Patch patch -> {
                JsonDocuments.validate(patch.mergePatch());
                if (!isExistenceTest && !JsonDocuments.isObject(patch.mergePatch())) {
                    throw new ArcstoreException(
                            ErrorCode.INVALID_DOCUMENT,
                            "the patch of '" + coordinate
                                    + "' is not a JSON object, so it would replace the document; send a JSON Merge Patch"
                                    + " (RFC 7396) that is encoded once, not a JSON Patch (RFC 6902), or use put");
                }
            }
            case Operation.Increment increment -> Increments.validateIncrement(increment);
            case Operation.Check _ -> {
                if (statement.conditions().isEmpty()) {
                    throw new ArcstoreException(
                            ErrorCode.INVALID_REQUEST,
                            "the check of '" + coordinate + "' has no condition, so it would guard nothing");
                }
            }
            case Operation.Expire _ ->
                throw new ArcstoreException(
                        ErrorCode.INVALID_REQUEST, "only a leader may expire '" + coordinate + "'; use a delete");
            case Operation.Delete _, Operation.Get _ -> {}
        }
        Expiry expiry = statement.operation().expiry();
        if (expiry != null) {
            expiry.validateRange();
        }
    }

    private static void validateCondition(Condition condition) {
        switch (condition) {
            case Condition.HasVersion required -> {
                if (required.version() <= 0) {
                    throw new ArcstoreException(
                            ErrorCode.INVALID_REQUEST,
                            "expected version is " + required.version() + "; a version is positive");
                }
            }
            case Condition.Matches matches -> {
                var _ = matches.predicate().compile();
            }
            case Condition.Absent _, Condition.Exists _ -> {}
        }
    }
}
