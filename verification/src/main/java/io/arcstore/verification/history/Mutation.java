package io.arcstore.verification.history;

import org.jspecify.annotations.Nullable;

/**
 * One entry of an atomic batch. Its conditions see the effects of the earlier entries of the batch.
 *
 * @param value any text for a put, a flat JSON object for a patch, otherwise null
 * @param ifVersion the version that the document must have, or 0 for no such condition
 */
public record Mutation(
        Kind kind, String coordinate, @Nullable String value, long ifVersion, boolean ifAbsent) {
    /** What an entry does when its conditions hold. */
    public enum Kind {
        PUT,
        PATCH,
        DELETE,
        DELETE_RECURSIVE,
        CHECK;

        boolean hasValue() {
            return this == PUT || this == PATCH;
        }
    }

    public Mutation {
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

    public Mutation withIfVersion(long version) {
        return new Mutation(kind, coordinate, value, version, ifAbsent);
    }

    public Mutation withIfAbsent() {
        return new Mutation(kind, coordinate, value, ifVersion, true);
    }

    @Override
    public String toString() {
        return kind + " " + coordinate + (value == null ? "" : " = " + value)
                + (ifVersion == 0 ? "" : " if_version " + ifVersion) + (ifAbsent ? " if_absent" : "");
    }
}
