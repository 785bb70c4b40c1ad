package io.arcstore.protocol;

/**
 * What the confirming voter instance {@code incarnationId} knows of an arc. The incarnation id is 0 if the node has no replica.
 *
 * @param requiredIndex the answer to the {@link ProbeQuery}, or an upper bound of it; 0 if there is no such entry
 * @param commitTerm the term of the entry at {@code commitIndex}
 */
public record ProbeAnswer(long incarnationId, long term, long requiredIndex, long commitIndex, long commitTerm) {}
