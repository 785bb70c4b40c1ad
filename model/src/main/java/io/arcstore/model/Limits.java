package io.arcstore.model;

/** The limits on user input. Every interface enforces these values. */
public final class Limits {
    public static final int MAX_DOCUMENT_BYTES = 4 << 20;
    public static final int MAX_DOCUMENT_DEPTH = 128;
    public static final int MAX_COORDINATE_SEGMENTS = 32;
    public static final int MAX_COORDINATE_BYTES = 1024;
    public static final int MAX_BATCH_OPERATIONS = 1000;

    /** Replaces {@link #MAX_BATCH_OPERATIONS} in the write of a {@link RestoreRun}. */
    public static final int MAX_RESTORE_OPERATIONS = 32_768;

    public static final int MAX_BATCH_BYTES = 16 << 20;
    public static final int MAX_TRANSACTION_ROOTS = 100;
    public static final int MAX_REPLY_BYTES = 16 << 20;
    public static final int MAX_SUBRINGS = 100;
    public static final int MAX_GET_COORDINATES = 1000;
    public static final int MAX_PROJECTED_FIELDS = 100;

    /** The size of all predicates and projected fields of one read. */
    public static final int MAX_SELECTION_BYTES = 64 << 10;

    public static final int MAX_POINTER_CHARACTERS = 1024;
    public static final int MAX_PREDICATES = 100;
    public static final int MAX_BATCH_PREDICATES = 1000;
    public static final int MAX_PREDICATE_VALUE_BYTES = 16 << 10;

    /** The digits of a counter on each side of its decimal point. */
    public static final int MAX_COUNTER_DIGITS = 100;

    /** Every leader tests each write against the patterns of all indexes. */
    public static final int MAX_INDEXES = 32;

    public static final int MAX_INDEX_FIELDS = 4;

    /** The values of one entry. A string takes two bytes more than its UTF-8, and a number about four more than its digits. */
    public static final int MAX_INDEX_KEY_BYTES = 1024;

    /** The keys and coordinates of the index entries that one request adds and removes in one root. */
    public static final int MAX_BATCH_INDEX_BYTES = 4 << 20;

    private Limits() {}

    public static int getMaxOperationCount(boolean isRestore) {
        return isRestore ? MAX_RESTORE_OPERATIONS : MAX_BATCH_OPERATIONS;
    }
}
