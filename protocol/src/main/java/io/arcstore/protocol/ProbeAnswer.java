package io.arcstore.protocol;

/**
 * What the witness instance {@code token} knows of an arc. The token is 0 if the node has no replica.
 *
 * @param requiredIndex the answer to the {@link ProbeQuery}, or an upper bound of it; 0 if there is no such entry
 * @param commitTerm the term of the entry at {@code commitIndex}
 */
public record ProbeAnswer(long token, long term, long requiredIndex, long commitIndex, long commitTerm) {}
