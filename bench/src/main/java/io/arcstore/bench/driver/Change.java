package io.arcstore.bench.driver;

/** One write to one document of a root. {@code json} is empty for a delete. */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and too frequent to copy.
public record Change(Kind kind, long key, byte[] json) {
    /** How {@code json} is applied. */
    public enum Kind {
        /** A put of a key that is known to be new, for which a database may have a cheaper statement. */
        INSERT,
        PUT,
        /** A JSON Merge Patch whose members are all top-level scalars. */
        PATCH,
        DELETE
    }
}
