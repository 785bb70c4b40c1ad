package io.arcstore.protocol;

import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.format.Tag;
import io.arcstore.protocol.write.Condition;
import io.arcstore.protocol.write.Operation;
import io.arcstore.protocol.write.Statement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The form of a {@link Statement} that every release understands. It has no increments, gets or conditions on fields.
 *
 * @param json the document of a put or the merge patch of a patch; otherwise empty
 * @param expectedVersion the condition: a version, {@link #ABSENT} or {@link #ANY_VERSION}
 */
@SuppressWarnings("ArrayRecordComponent")
public record Mutation(Kind kind, Position position, byte[] json, long expectedVersion) {
    public static final long ANY_VERSION = -1;
    public static final long ABSENT = 0;

    private static final byte[] NO_JSON = {};

    /** A patch of an absent document fails with NOT_FOUND. A delete of one succeeds. */
    public enum Kind {
        @Tag(14062)
        PUT,
        @Tag(11438)
        PATCH,
        @Tag(3666)
        DELETE,
        @Tag(64026)
        DELETE_SUBTREE,
        @Tag(61241)
        CHECK
    }

    /** Returns the mutation that equals {@code statement}, or null if releases before change sets have none. */
    public static @Nullable Mutation fromStatement(Statement statement) {
        Kind kind = findKind(statement.operation());
        List<Condition> conditions = statement.conditions();
        long expectedVersion = getExpectedVersion(conditions);
        return kind == null
                        || statement.operation().expiry() != null
                        || conditions.size() != (expectedVersion == ANY_VERSION ? 0 : 1)
                ? null
                : new Mutation(kind, statement.position(), getJson(statement.operation()), expectedVersion);
    }

    public static List<Statement> toStatements(List<Mutation> mutations) {
        List<Statement> statements = new ArrayList<>(mutations.size());
        for (Mutation mutation : mutations) {
            statements.add(new Statement(
                    mutation.position,
                    toOperation(mutation.kind, mutation.json),
                    toConditions(mutation.expectedVersion)));
        }
        return statements;
    }

    public static Operation toOperation(Kind kind, byte[] json) {
        return switch (kind) {
            case PUT -> new Operation.Put(json);
            case PATCH -> new Operation.Patch(json);
            case DELETE -> new Operation.Delete(/* isRecursive= */ false);
            case DELETE_SUBTREE -> new Operation.Delete(/* isRecursive= */ true);
            case CHECK -> new Operation.Check();
        };
    }

    public static List<Condition> toConditions(long expectedVersion) {
        if (expectedVersion == ANY_VERSION) {
            return List.of();
        }
        return List.of(expectedVersion == ABSENT ? new Condition.Absent() : new Condition.HasVersion(expectedVersion));
    }

    /** Returns null for an operation that no mutation has. */
    public static @Nullable Kind findKind(Operation operation) {
        if (operation instanceof Operation.Put) {
            return Kind.PUT;
        } else if (operation instanceof Operation.Patch) {
            return Kind.PATCH;
        } else if (operation instanceof Operation.Delete delete) {
            return delete.isRecursive() ? Kind.DELETE_SUBTREE : Kind.DELETE;
        }
        return operation instanceof Operation.Check ? Kind.CHECK : null;
    }

    /** Returns the document of a put or the merge patch of a patch, and otherwise no bytes. */
    public static byte[] getJson(Operation operation) {
        if (operation instanceof Operation.Put put) {
            return put.json();
        }
        return operation instanceof Operation.Patch patch ? patch.mergePatch() : NO_JSON;
    }

    /** Returns the first of {@code conditions} that {@link #expectedVersion} can express, or {@link #ANY_VERSION}. */
    public static long getExpectedVersion(List<Condition> conditions) {
        for (Condition condition : conditions) {
            if (condition instanceof Condition.HasVersion required) {
                return required.version();
            } else if (condition instanceof Condition.Absent) {
                return ABSENT;
            }
        }
        return ANY_VERSION;
    }

    /** Returns the size of the positions and documents of {@code mutations}. */
    public static long countBytes(List<Mutation> mutations) {
        long byteCount = 0;
        for (Mutation mutation : mutations) {
            byteCount += mutation.position().bytes().length + mutation.json().length;
        }
        return byteCount;
    }

    /** Returns the positions that the mutation can change or examine. */
    public Interval getInterval() {
        return kind == Kind.DELETE_SUBTREE ? Interval.ofSubtree(position) : Interval.ofDocument(position);
    }
}
