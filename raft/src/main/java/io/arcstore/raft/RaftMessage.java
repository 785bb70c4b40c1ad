package io.arcstore.raft;

import io.arcstore.model.format.OptionalField;
import io.arcstore.model.format.Tag;
import java.util.List;

/** A message between two replicas of one group. It may be lost, delayed, duplicated or reordered. */
public sealed interface RaftMessage {
    long term();

    /**
     * Entries from the leader; none when it probes or only announces {@code commitIndex}.
     *
     * @param retainIndex the index up to which no replica needs entries any more
     * @param isLogStart whether the leader holds no entry before these, so that a mismatch needs a snapshot
     */
    @Tag(52851)
    record Append(
            long term,
            long previousIndex,
            long previousTerm,
            List<Entry> entries,
            long commitIndex,
            long retainIndex,
            boolean isLogStart)
            implements RaftMessage {}

    /**
     * The log of the instance {@code incarnationId} is durable and equal to the leader's up to {@code matchIndex}.
     *
     * @param hasApplyBacklog see {@link RaftHost#hasApplyBacklog}
     */
    @Tag(53705)
    record AppendAccepted(long term, long incarnationId, long matchIndex, long commitIndex, boolean hasApplyBacklog)
            implements RaftMessage {}

    /** The log did not match at {@code previousIndex}. The leader should continue after {@code hintIndex}. */
    @Tag(51629)
    record AppendRejected(long term, long incarnationId, long previousIndex, long hintIndex) implements RaftMessage {}

    /** A request for a vote in {@code term}. {@code round} is random, and ties replies to one attempt of one instance. */
    @Tag(25641)
    record VoteRequest(long term, long round, boolean isPreVote, long lastIndex, long lastTerm)
            implements RaftMessage {}

    /**
     * The answer of the instance {@code incarnationId}, whose own term is {@code term}.
     *
     * @param hasLostEntries whether the voter may have acknowledged, and lost, entries that the candidate lacks
     * @param isEmpty whether the voter knows of no log of its own, as on a disk that was emptied
     * @param isOldCopy see {@link RaftLog#isOldCopy}
     * @param refusesLoss whether the voter has lost entries, and has not saved the readable ones for an accepted loss
     */
    @Tag(45311)
    record VoteReply(
            long term,
            long round,
            long incarnationId,
            boolean isGranted,
            @OptionalField(1) boolean hasLostEntries,
            @OptionalField(2) boolean isEmpty,
            @OptionalField(3) boolean isOldCopy,
            @OptionalField(4) boolean refusesLoss)
            implements RaftMessage {}

    /** Asks an up-to-date follower to start an election at once, to transfer the leadership. */
    @Tag(27685)
    record TimeoutNow(long term) implements RaftMessage {}

    /**
     * Measures a round trip for a {@link LeaderCheck}.
     *
     * @param startsCheck whether the receiver is to check the leader too
     */
    @Tag(27701)
    record LatencyProbe(long term, long sentNanos, boolean startsCheck) implements RaftMessage {}

    /** Returns the {@code sentNanos} of a {@link LatencyProbe}, with the verdict of the sender's own check. */
    @Tag(27702)
    record LatencyReply(long term, long sentNanos, boolean isLeaderLate) implements RaftMessage {}
}
