package io.arcstore.node.repair;

import io.arcstore.model.Placement;
import io.arcstore.node.core.PeerMonitor;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.raft.Entry;
import io.arcstore.raft.PeerState;
import io.arcstore.raft.RaftLog;
import io.arcstore.raft.RaftMessage.Append;
import io.arcstore.raft.RaftNode;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Gives the detection of a rollback the time to precede the leader of a fork. A replica that has just met a leader lets it replace
 * entries or documents only once the other owners have been heard too, or after {@link #DELAY_NANOS}.
 */
final class OverwriteDelay {
    private static final long DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Exceeds the time after which a reachable peer is stable, so it separates two returns of a leader. */
    private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final String nodeId;
    private final PeerMonitor peers;
    private final ReplicaRegistry replicas;
    private final LongSupplier nanoClock;
    private final Map<Long, Long> startNanosByArcId = new HashMap<>();

    OverwriteDelay(String nodeId, PeerMonitor peers, ReplicaRegistry replicas, LongSupplier nanoClock) {
        this.nodeId = nodeId;
        this.peers = peers;
        this.replicas = replicas;
        this.nanoClock = nanoClock;
    }

    /** The leader repeats an append that is dropped. */
    boolean admitAppend(String leaderId, long arcId, Append append) {
        ArcReplica replica = peers.getState(leaderId) == PeerState.STABLE ? null : replicas.find(arcId);
        if (replica != null && hasOtherLeaderOfTerm(replica.getRaft(), leaderId, append.term())) {
            return false;
        }
        if (replica == null || !replacesContent(replica, append) || areOwnersRecentlyHeard(replica)) {
            return true;
        }
        long nowNanos = nanoClock.getAsLong();
        startNanosByArcId.values().removeIf(startNanos -> nowNanos - startNanos >= EXPIRY_NANOS);
        return nowNanos - startNanosByArcId.computeIfAbsent(arcId, _ -> nowNanos) >= DELAY_NANOS;
    }

    /** Both sides of a fork can elect the same term. That ends the process only once {@code leaderId} is stable. */
    private static boolean hasOtherLeaderOfTerm(RaftNode raft, String leaderId, long term) {
        return term == raft.getTerm() && raft.getLeaderId() != null && !leaderId.equals(raft.getLeaderId());
    }

    /** After a pause of this process, a stable peer can have restarted unnoticed. */
    private boolean areOwnersRecentlyHeard(ArcReplica replica) {
        Placement placement = replica.findPlacement();
        return placement == null
                || placement.arc().owners().stream()
                        .allMatch(ownerId -> ownerId.equals(nodeId) || peers.getState(ownerId) == PeerState.REACHABLE);
    }

    private static boolean replacesContent(ArcReplica replica, Append append) {
        RaftLog log = replica.getRaft().getLog();
        if (replica.findMachine() == null || append.term() < log.getCurrentTerm()) {
            return false;
        }
        long index = append.previousIndex();
        if (append.isLogStart() && index > log.getCommitIndex() && log.getTerm(index) != append.previousTerm()) {
            return true;
        }
        for (Entry entry : append.entries()) {
            index++;
            if (index > log.getCommitIndex() && index <= log.getLastIndex() && log.getTerm(index) != entry.term()) {
                return true;
            }
        }
        return false;
    }
}
