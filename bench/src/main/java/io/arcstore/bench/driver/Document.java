package io.arcstore.bench.driver;

/** A document as a database returned it. See {@link io.arcstore.bench.workload.Keys} for {@code key}. */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and too frequent to copy.
public record Document(long key, byte[] json) {}
