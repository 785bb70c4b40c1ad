package io.arcstore.node.replica;

import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.raft.RaftHost;
import java.util.List;

/** What a replica needs from the other parts of its node. */
public interface ReplicaEnvironment {
    /** See {@link RaftHost#requestSnapshot}. */
    void requestSnapshot(ArcReplica replica, String leaderId);

    /** See {@link RaftHost#admitCatchUp}. */
    boolean admitCatchUp(long byteCount);

    /** See {@link RaftHost#confirmInvolvedNodes}. */
    void confirmTopology(long arcId, List<String> voterIds, Runnable onCurrent);

    /** Reports a change of the descriptor, the leadership or the open transaction of a replica. */
    void onReplicaChanged(ArcReplica replica);

    /** Reports that {@code machine} has just applied the entry at which the replicas of its arc are compared. */
    void onComparisonBegun(ArcStateMachine machine);
}
