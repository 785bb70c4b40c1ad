package io.arcstore.node.replica;

import io.arcstore.model.Extent;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.raft.RaftHost;
import org.jspecify.annotations.Nullable;

/** What a replica needs from the other parts of its node. */
public interface ReplicaEnvironment {
    /** See {@link RaftHost#requestSnapshot}. */
    void requestSnapshot(ArcReplica replica, String leaderId);

    /** See {@link RaftHost#admitCatchUp}. */
    boolean admitCatchUp(long byteCount);

    /** Calls {@code onCurrent} once the topology of this node has every epoch committed before this call, or never. */
    void confirmTopology(long arcId, Runnable onCurrent);

    /** Reports a change of the descriptor, the leadership or the open transaction of a replica. */
    void onReplicaChanged(ArcReplica replica);

    /** Reports that {@code machine} has just applied the entry at which the replicas of its arc are compared. */
    void onComparisonBegun(ArcStateMachine machine);

    /**
     * Returns whether the state of {@code replica} may be discarded now. Otherwise it starts what that awaits, and the caller asks again.
     *
     * @param replaced the extent of the snapshot that follows, or null if the arc has moved away
     */
    boolean prepareDiscard(ArcReplica replica, @Nullable Extent replaced);
}
