package io.arcstore.node.evaluation;

import io.arcstore.node.core.Counters;
import io.arcstore.node.port.MemoryBudget;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.store.BufferedStore;
import io.arcstore.protocol.Scheduler;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/** The {@link ArcLeader} of each arc that this node leads. */
public final class ArcLeaders {
    /** 64 KiB, or about 0.5 ms of work, at the default size of a small reply. */
    private static final int SMALL_REPLY_BYTES_PER_LOOP_BYTE = 4;

    private final EvaluationServices services;
    private final Long2ObjectOpenHashMap<ArcLeader> leadersByArcId = new Long2ObjectOpenHashMap<>();

    public ArcLeaders(
            BufferedStore store,
            Scheduler scheduler,
            Counters counters,
            MemoryBudget memory,
            ReplicaRegistry replicas) {
        this.services = new EvaluationServices(
                store,
                scheduler,
                counters,
                replicas.getWriteBudgets(),
                replicas.getChangeSetListeners(),
                memory.smallReplyBytes() / SMALL_REPLY_BYTES_PER_LOOP_BYTE);
    }

    /** Returns the leader of the current term of {@code replica}, or null if that does not lead. */
    public @Nullable ArcLeader findLeader(ArcReplica replica) {
        ArcLeader leader = leadersByArcId.get(replica.getArcId());
        if (leader != null && leader.isLeading()) {
            return leader;
        }
        if (!replica.getRaft().isLeader()) {
            return null;
        }
        leader = new ArcLeader(replica, services);
        leadersByArcId.put(replica.getArcId(), leader);
        return leader;
    }

    /** Frees the state of a leadership that has ended. */
    public void onArcChanged(long arcId) {
        ArcLeader leader = leadersByArcId.get(arcId);
        if (leader != null && !leader.isLeading()) {
            leadersByArcId.remove(arcId).close();
        }
    }
}
