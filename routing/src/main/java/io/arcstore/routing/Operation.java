package io.arcstore.routing;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.ExpiryTimes;
import io.arcstore.model.json.FieldPredicate;
import io.arcstore.protocol.Mutation;
import io.arcstore.protocol.write.Condition;
import io.arcstore.protocol.write.Expiry;
import io.arcstore.protocol.write.Operation.Check;
import io.arcstore.protocol.write.Operation.Delete;
import io.arcstore.protocol.write.Operation.Get;
import io.arcstore.protocol.write.Operation.Increment;
import io.arcstore.protocol.write.Operation.Patch;
import io.arcstore.protocol.write.Operation.Put;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One step of a batch: an action on one coordinate, with optional conditions. The values are validated when it is sent, and the
 * caller must not modify its JSON until the write completes.
 */
public record Operation(
        String coordinate,
        io.arcstore.protocol.write.Operation action,
        List<Condition> conditions,
        @Nullable String idempotencyKey) {
    public Operation {
        Objects.requireNonNull(coordinate, "coordinate");
        Objects.requireNonNull(action, "action");
        conditions = List.copyOf(conditions);
    }

    /** {@code expectedVersion} is a version, {@link Mutation#ABSENT} or {@link Mutation#ANY_VERSION}. */
    public Operation(
            Mutation.Kind kind, String coordinate, byte[] json, long expectedVersion, @Nullable String idempotencyKey) {
        this(
                coordinate,
                Mutation.toOperation(Objects.requireNonNull(kind, "kind"), Objects.requireNonNull(json, "json")),
                Mutation.toConditions(expectedVersion),
                idempotencyKey);
    }

    private Operation(String coordinate, io.arcstore.protocol.write.Operation action) {
        this(coordinate, action, List.of(), null);
    }

    public static Operation put(String coordinate, byte[] json) {
        return new Operation(coordinate, new Put(Objects.requireNonNull(json, "json")));
    }

    /** Applies a JSON Merge Patch (RFC 7396), which must be an object. It fails with NOT_FOUND if the document is absent. */
    public static Operation patch(String coordinate, byte[] mergePatch) {
        return new Operation(coordinate, new Patch(Objects.requireNonNull(mergePatch, "json")));
    }

    /** Deletes one document, and succeeds if it is absent. */
    public static Operation delete(String coordinate) {
        return new Operation(coordinate, new Delete(/* isRecursive= */ false));
    }

    /** Deletes a document and all its descendants. A condition applies to the document itself. */
    public static Operation deleteSubtree(String coordinate) {
        return new Operation(coordinate, new Delete(/* isRecursive= */ true));
    }

    /** Changes nothing, and guards the other operations of a batch. It fails with INVALID_REQUEST without a condition. */
    public static Operation check(String coordinate) {
        return new Operation(coordinate, new Check());
    }

    /** Returns the document in the result of the batch, with the effects of the earlier operations. */
    public static Operation get(String coordinate) {
        return new Operation(coordinate, new Get());
    }

    /** See {@link #increment(String, String, BigDecimal)}. */
    public static Operation increment(String coordinate, String field, long amount) {
        return increment(coordinate, field, BigDecimal.valueOf(amount));
    }

    /**
     * Adds {@code amount} to the number at the JSON Pointer {@code field}, exactly, and returns the sum in the result of the batch. A
     * missing member counts as 0. It fails with NOT_FOUND if the document is absent.
     */
    public static Operation increment(String coordinate, String field, BigDecimal amount) {
        return new Operation(
                coordinate,
                new Increment(Objects.requireNonNull(field, "field"), amount.toString(), null, null, false));
    }

    /** See {@link #withMin(BigDecimal)}. */
    public Operation withMin(long min) {
        return withMin(BigDecimal.valueOf(min));
    }

    /** Makes an increment fail with CONDITION_FAILED if its sum is below {@code min}. */
    public Operation withMin(BigDecimal min) {
        Increment old = requireIncrement("min");
        return withAction(new Increment(
                old.field(), old.amount(), min.toString(), old.max(), old.createsDocument(), old.expiry()));
    }

    /** See {@link #withMax(BigDecimal)}. */
    public Operation withMax(long max) {
        return withMax(BigDecimal.valueOf(max));
    }

    /** Makes an increment fail with CONDITION_FAILED if its sum is above {@code max}. */
    public Operation withMax(BigDecimal max) {
        Increment old = requireIncrement("max");
        return withAction(new Increment(
                old.field(), old.amount(), old.min(), max.toString(), old.createsDocument(), old.expiry()));
    }

    /** Makes an increment treat an absent document as an empty object. */
    public Operation createIfAbsent() {
        Increment old = requireIncrement("createIfAbsent");
        return withAction(new Increment(
                old.field(), old.amount(), old.min(), old.max(), /* createsDocument= */ true, old.expiry()));
    }

    /**
     * Makes the document of a put, a patch or an increment expire after {@code ttl}, which is rounded up to whole seconds. Otherwise a
     * put clears the expiry time, and the other two keep it.
     */
    public Operation withTtl(Duration ttl) {
        return withExpiry(new Expiry.After(ttl.getSeconds() + (ttl.getNano() == 0 ? 0 : 1)));
    }

    /** Like {@link #withTtl}, with a time, which may have passed. Null has no effect, as for {@link Document#findExpiresAt}. */
    public Operation withExpiresAt(@Nullable Instant time) {
        return time == null ? this : withExpiry(new Expiry.At(ExpiryTimes.fromInstant(time)));
    }

    /** Throws INVALID_REQUEST if {@code expiry} is out of range, or if the operation stores no document. Null has no effect. */
    public Operation withExpiry(@Nullable Expiry expiry) {
        if (expiry == null) {
            return this;
        }
        expiry.validateRange();
        if (action instanceof Put put) {
            return withAction(new Put(put.json(), expiry));
        } else if (action instanceof Patch patch) {
            return withAction(new Patch(patch.mergePatch(), expiry));
        } else if (action instanceof Increment old) {
            return withAction(
                    new Increment(old.field(), old.amount(), old.min(), old.max(), old.createsDocument(), expiry));
        }
        throw new ArcstoreException(
                ErrorCode.INVALID_REQUEST, "only a put, a patch or an increment takes " + expiry.getName());
    }

    /** Requires the document to have {@code version}. Throws INVALID_REQUEST unless the version is positive. */
    public Operation ifVersion(long version) {
        if (version <= 0) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST, "expected version is " + version + "; a version is positive");
        }
        return replaceDocumentCondition(new Condition.HasVersion(version));
    }

    /** Requires the document to be absent. */
    public Operation ifAbsent() {
        return replaceDocumentCondition(new Condition.Absent());
    }

    /** Requires the document to exist. */
    public Operation ifExists() {
        return replaceDocumentCondition(new Condition.Exists());
    }

    /** Requires {@code predicate} to hold, in addition to the other conditions. */
    public Operation ifField(FieldPredicate predicate) {
        List<Condition> extended = new ArrayList<>(conditions);
        extended.add(new Condition.Matches(Objects.requireNonNull(predicate, "predicate")));
        return new Operation(coordinate, action, extended, idempotencyKey);
    }

    /**
     * Makes the batch that starts with this operation safe to repeat, through any client. For 10 minutes after it has
     * succeeded, the same batch with the same {@code key} returns the same version and has no effect, and a different
     * batch that starts at this coordinate with that key fails with INVALID_REQUEST.
     */
    public Operation withIdempotencyKey(@Nullable String key) {
        return new Operation(coordinate, action, conditions, key);
    }

    /** Throws IllegalStateException for an increment or a get, which only {@link #action} describes. */
    public Mutation.Kind kind() {
        Mutation.Kind kind = Mutation.findKind(action);
        if (kind == null) {
            throw new IllegalStateException("the operation " + action + " has no Mutation.Kind");
        }
        return kind;
    }

    /** Returns the document of a put or the merge patch of a patch, and otherwise no bytes. */
    public byte[] json() {
        return Mutation.getJson(action);
    }

    /** Returns the version that the document must have, {@link Mutation#ABSENT} or {@link Mutation#ANY_VERSION}. */
    public long expectedVersion() {
        return Mutation.getExpectedVersion(conditions);
    }

    /** {@link #ifVersion}, {@link #ifAbsent} and {@link #ifExists} replace each other. */
    private Operation replaceDocumentCondition(Condition condition) {
        List<Condition> replaced = new ArrayList<>(conditions);
        replaced.removeIf(other -> !(other instanceof Condition.Matches));
        replaced.add(0, condition);
        return new Operation(coordinate, action, replaced, idempotencyKey);
    }

    private Operation withAction(io.arcstore.protocol.write.Operation newAction) {
        return new Operation(coordinate, newAction, conditions, idempotencyKey);
    }

    private Increment requireIncrement(String optionName) {
        if (action instanceof Increment increment) {
            return increment;
        }
        throw new ArcstoreException(ErrorCode.INVALID_REQUEST, "only an increment takes " + optionName);
    }
}
