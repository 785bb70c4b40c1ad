package io.arcstore.verification.history;

import io.arcstore.model.json.FieldPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One entry of an atomic batch. Its conditions see the effects of the earlier entries of the batch.
 *
 * @param value any text for a put, a flat JSON object for a patch, otherwise null
 * @param ifVersion the version that the document must have, or 0 for no such condition
 * @param increment present exactly for an increment
 */
public record Mutation(
        Kind kind,
        String coordinate,
        @Nullable String value,
        long ifVersion,
        boolean ifAbsent,
        @Nullable Predicate predicate,
        @Nullable Increment increment) {
    /** What an entry does when its conditions hold. */
    public enum Kind {
        PUT,
        PATCH,
        DELETE,
        DELETE_RECURSIVE,
        CHECK,
        INCREMENT,
        GET;

        /** Returns whether the document then has the version of the batch. */
        public boolean storesDocument() {
            return hasValue() || this == INCREMENT;
        }

        boolean hasValue() {
            return this == PUT || this == PATCH;
        }
    }

    /** Compares the integer {@code member} with {@code value}. With EXISTS and an empty member, it requires a document. */
    public record Predicate(String member, FieldPredicate.Operator operator, int value) {
        public static final Predicate DOCUMENT_EXISTS = new Predicate("", FieldPredicate.Operator.EXISTS, 0);
    }

    /** Adds {@code amount} to the integer {@code member}, if the sum is from {@code min} to {@code max}. */
    public record Increment(String member, int amount, int min, int max, boolean createsDocument) {}

    public Mutation(Kind kind, String coordinate, @Nullable String value, long ifVersion, boolean ifAbsent) {
        this(kind, coordinate, value, ifVersion, ifAbsent, null, null);
    }

    public Mutation {
        if ((kind == Kind.INCREMENT) != (increment != null)) {
            throw new IllegalArgumentException("increment " + increment + " is invalid for kind " + kind);
        }
        if (kind.hasValue() != (value != null)) {
            throw new IllegalArgumentException("value " + value + " is invalid for kind " + kind);
        }
        if (kind == Kind.PATCH && value != null) {
            DocumentValues.validatePatch(value);
        }
    }

    public static Mutation put(String coordinate, String value) {
        return new Mutation(Kind.PUT, coordinate, value, 0, false);
    }

    public static Mutation patch(String coordinate, String mergePatch) {
        return new Mutation(Kind.PATCH, coordinate, mergePatch, 0, false);
    }

    public static Mutation delete(String coordinate) {
        return new Mutation(Kind.DELETE, coordinate, null, 0, false);
    }

    public static Mutation deleteRecursive(String coordinate) {
        return new Mutation(Kind.DELETE_RECURSIVE, coordinate, null, 0, false);
    }

    public static Mutation check(String coordinate) {
        return new Mutation(Kind.CHECK, coordinate, null, 0, false);
    }

    public static Mutation increment(String coordinate, Increment increment) {
        return new Mutation(Kind.INCREMENT, coordinate, null, 0, false, null, increment);
    }

    public static Mutation get(String coordinate) {
        return new Mutation(Kind.GET, coordinate, null, 0, false);
    }

    public Mutation withPredicate(Predicate newPredicate) {
        return new Mutation(kind, coordinate, value, ifVersion, ifAbsent, newPredicate, increment);
    }

    public Mutation withIfVersion(long version) {
        return new Mutation(kind, coordinate, value, version, ifAbsent, predicate, increment);
    }

    public Mutation withIfAbsent() {
        return new Mutation(kind, coordinate, value, ifVersion, true, predicate, increment);
    }

    @Override
    public String toString() {
        return kind + " " + coordinate + (value == null ? "" : " = " + value)
                + (ifVersion == 0 ? "" : " if_version " + ifVersion) + (ifAbsent ? " if_absent" : "")
                + (increment == null ? "" : " " + increment) + (predicate == null ? "" : " if " + predicate);
    }
}
