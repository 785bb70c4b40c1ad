package io.arcstore.raft;

import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The environment of a {@link RaftNode}. No method calls back into the replica before it returns. */
public interface RaftHost {
    /** The least increase of the term when restarted nodes vote, so that no forgotten term is used twice. */
    long RECOVERY_TERM_GAP = 1L << 24;

    long getNanos();

    RandomGenerator getRandom();

    PeerState getPeerState(String nodeId);

    /** {@code nodeId} may be this node. */
    NodeSpeed getSpeed(String nodeId);

    void send(String nodeId, RaftMessage message, Urgency urgency);

    default void send(String nodeId, RaftMessage message) {
        send(nodeId, message, Urgency.IMMEDIATE);
    }

    /** Returns whether {@code byteCount} more bytes of missed entries may go to a node that no quorum waits for. */
    boolean admitCatchUp(long byteCount);

    /** Stores a part of the log after those stored before, and calls {@code onDurable} once all of them are durable. */
    void persist(LogSlice slice, Runnable onDurable);

    /**
     * Reports that the current term of the log has increased. The host may give a later instance the same incarnation id only if that
     * instance has this term, and every entry that was reported as durable.
     */
    void onTermChanged();

    /** Reports that the followers have deposed {@code nodeId} as late, so that the leadership should not return to it soon. */
    void onLateLeaderReplaced(String nodeId);

    /** Asks for the state machine to be replaced by a snapshot from {@code leaderId}. It is repeated until that happens. */
    void requestSnapshot(String leaderId);

    /** Returns false while this node should not lead, because it is stopping or its disk is unhealthy. */
    boolean canLead();

    /** Returns whether the state machine is so far behind that, as a leader, this replica would delay its first writes. */
    boolean hasApplyBacklog();

    /**
     * Returns whether writes wait for a repair of the state machine, so that any voter without a backlog should lead. It must imply
     * {@link #hasApplyBacklog}, or damaged replicas would transfer the leadership to each other.
     */
    default boolean isBlockedByDamage() {
        return false;
    }

    /** Returns the nodes that may hold a voting replica, by the topology known here. */
    List<String> getInvolvedNodes();

    /**
     * Calls {@code onCurrent} once {@link #getInvolvedNodes} has every node that may hold a commit which {@code voterIds} lack, or never.
     * It may call it twice.
     */
    void confirmInvolvedNodes(List<String> voterIds, Runnable onCurrent);

    /** Returns how long a majority of restarted voters waits for the unreachable nodes before its disks are trusted, or 0 for never. */
    long getAutoRecoveryDelayNanos();

    /** Returns the voters, without incarnation ids, of the last move that the topology shows as complete, or null. */
    @Nullable
    Membership findPlacedMembership();

    /** Returns the command that must precede all others in a term whose leader may lack committed entries, or null. */
    byte @Nullable [] createRecoveryCommand();

    /** Returns the nodes that an operator has declared lost. */
    List<String> getLostNodes();

    /** Returns whether an operator has allowed a recovery that may drop the entries up to {@link RaftLog#getLostEnd}. */
    boolean isLogLossAccepted();

    /** Returns whether an operator has allowed a recovery from logs that are all {@linkplain RaftLog#isOldCopy old copies}. */
    boolean isRollbackAccepted();
}
