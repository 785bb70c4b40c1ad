package io.arcstore.node.snapshot;

import io.arcstore.node.core.PeerMonitor;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.state.ArcStateMachine;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Bounds the applied entries that a node keeps in memory for replicas that are behind.
 *
 * <p>It first drops what only dead replicas and queued learners would need. The entries after a snapshot in transit, and
 * those that a live follower is receiving, go last: without them the transfer would start over, perhaps forever.
 *
 * <p>A follower whose disk has no room for a backlog gets a snapshot instead, which it can decline.
 */
public final class LogRetention {
    private final PeerMonitor peers;
    private final ReplicaRegistry replicas;
    private final SnapshotSender sender;
    private final long maxRetainedBytes;

    public LogRetention(PeerMonitor peers, ReplicaRegistry replicas, SnapshotSender sender, long maxRetainedBytes) {
        this.peers = peers;
        this.replicas = replicas;
        this.sender = sender;
        this.maxRetainedBytes = maxRetainedBytes;
    }

    public void trimLogs() {
        replicas.getAll().forEach(this::trimForCriticalDisk);
        trimLargestLogs(replica ->
                Math.min(replica.getRaft().getStreamedIndex(), sender.getLowestSnapshotIndex(replica.getArcId())));
        trimLargestLogs(_ -> Long.MAX_VALUE);
    }

    private void trimForCriticalDisk(ArcReplica replica) {
        ArcStateMachine machine = replica.findMachine();
        if (machine != null
                && replica.getRaft().isLeader()
                && getRetainedBytes(replica) > BacklogAdmission.MAX_EXEMPT_BYTES
                && replica.getRaft().getFollowerIds().stream().anyMatch(peers::isDiskCritical)) {
            replica.getRaft()
                    .compactLog(
                            Math.min(machine.getAppliedIndex(), sender.getLowestSnapshotIndex(replica.getArcId())),
                            true);
        }
    }

    /** Compacts the largest logs, each at most to its {@code maxIndex}, until all of them fit. */
    private void trimLargestLogs(ToLongFunction<ArcReplica> maxIndex) {
        List<ArcReplica> all = replicas.getAll();
        long excessBytes =
                all.stream().mapToLong(LogRetention::getRetainedBytes).sum() - maxRetainedBytes;
        if (excessBytes <= 0) {
            return;
        }
        for (ArcReplica replica : all.stream()
                .sorted(Comparator.comparingLong(LogRetention::getRetainedBytes).reversed())
                .toList()) {
            ArcStateMachine machine = replica.findMachine();
            if (excessBytes > 0 && machine != null) {
                excessBytes -= getRetainedBytes(replica);
                replica.getRaft().compactLog(Math.min(machine.getAppliedIndex(), maxIndex.applyAsLong(replica)), true);
                excessBytes += getRetainedBytes(replica);
            }
        }
    }

    private static long getRetainedBytes(ArcReplica replica) {
        ArcStateMachine machine = replica.findMachine();
        return machine == null ? 0 : replica.getRaft().getLog().getByteCount(0, machine.getAppliedIndex());
    }
}
