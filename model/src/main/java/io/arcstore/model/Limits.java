package io.arcstore.model;

/** The limits on user input. Every interface enforces these values. */
public final class Limits {
    public static final int MAX_DOCUMENT_BYTES = 4 << 20;
    public static final int MAX_DOCUMENT_DEPTH = 128;
    public static final int MAX_COORDINATE_SEGMENTS = 32;
    public static final int MAX_COORDINATE_BYTES = 1024;
    public static final int MAX_BATCH_OPERATIONS = 1000;
    public static final int MAX_BATCH_BYTES = 16 << 20;
    public static final int MAX_REPLY_BYTES = 16 << 20;
    public static final int MAX_SUBRINGS = 100;

    private Limits() {}
}
