package io.arcstore.protocol;

/** The first {@code committedCount} writes of a transaction commit, with consecutive versions. The others abort. */
public record Decision(int committedCount, long firstVersion) {}
