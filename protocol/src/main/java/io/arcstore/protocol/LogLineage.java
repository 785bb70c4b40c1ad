package io.arcstore.protocol;

/**
 * The progress of the log of one node. Consecutive processes that keep their incarnation ids share {@code id}, and continue the
 * sequence numbers of their appends.
 *
 * @param previousId the lineage that wrote the disk on which this one began, or 0. It is 0 after the first process.
 * @param startSequence the last append that this process has replayed, or 0 if it began the lineage
 * @param durableSequence the last append that is synced
 */
public record LogLineage(long id, long previousId, long startSequence, long durableSequence) {}
