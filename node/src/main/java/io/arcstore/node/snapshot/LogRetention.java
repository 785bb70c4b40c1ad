package io.arcstore.node.snapshot;

import io.arcstore.node.core.NodeContext;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.protocol.DiskSpace;
import io.arcstore.raft.RaftLog;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ObjLongConsumer;

/**
 * Bounds the applied entries that a node keeps in memory for replicas that are behind.
 *
 * <p>It first drops what only dead replicas and queued learners would need. The entries after a snapshot in transit, and
 * those that a live follower is receiving, go last: without them the transfer would start over, perhaps forever. Before that, the
 * log of an arc with a snapshot in transit moves to a {@link SpillFile}, until the receiver has caught up.
 *
 * <p>A follower whose disk has no room for a backlog gets a snapshot instead, which it can decline.
 */
public final class LogRetention {
    private final NodeContext context;
    private final ReplicaRegistry replicas;
    private final SnapshotSender sender;
    private final Map<ArcReplica, SpillFile> spillFiles = new LinkedHashMap<>();

    public LogRetention(NodeContext context, ReplicaRegistry replicas, SnapshotSender sender) {
        this.context = context;
        this.replicas = replicas;
        this.sender = sender;
    }

    public void trimLogs() {
        replicas.getAll().forEach(this::trimForCriticalDisk);
        trimLargestLogs((replica, _) -> compactUnneededEntries(replica));
        trimLargestLogs(this::spillLog);
        trimLargestLogs((replica, _) -> compactLog(replica, spillFiles.containsKey(replica) ? 0 : Long.MAX_VALUE));
        trimLargestLogs((replica, _) -> compactLog(replica, Long.MAX_VALUE));
        List.copyOf(spillFiles.keySet()).forEach(this::closeUnneededFile);
    }

    private void compactUnneededEntries(ArcReplica replica) {
        compactLog(
                replica,
                Math.min(replica.getRaft().getStreamedIndex(), sender.getLowestSnapshotIndex(replica.getArcId())));
    }

    private void spillLog(ArcReplica replica, long excessBytes) {
        ArcStateMachine machine = replica.findMachine();
        boolean followsSnapshot =
                spillFiles.containsKey(replica) || sender.getLowestSnapshotIndex(replica.getArcId()) != Long.MAX_VALUE;
        if (machine == null || !followsSnapshot || !canSpill(replica)) {
            return;
        }
        SpillFile file = spillFiles.computeIfAbsent(
                replica, _ -> new SpillFile(context.log().createTemporaryFile(), context.scheduler()::getNanos));
        long targetBytes = getRetainedBytes(replica) - excessBytes;
        boolean hasSpilled = true;
        while (hasSpilled && getRetainedBytes(replica) > targetBytes) {
            hasSpilled = file.spillSlice(replica.getRaft().getLog(), machine.getAppliedIndex());
        }
    }

    /** The files take at most half of the space that would be spare without them. A hidden quota shows only as a full disk. */
    private boolean canSpill(ArcReplica replica) {
        long spilledBytes =
                spillFiles.values().stream().mapToLong(SpillFile::getByteCount).sum();
        SpillFile file = spillFiles.get(replica);
        DiskSpace space = context.log().getDiskSpace();
        return replica.getRaft().isLeader()
                && (file == null || file.isUsable())
                && !space.isFull()
                && spilledBytes < space.spareBytes();
    }

    private void closeUnneededFile(ArcReplica replica) {
        RaftLog log = replica.getRaft().getLog();
        compactUnneededEntries(replica);
        if (!canSpill(replica)) {
            replica.getRaft().compactLog(log.getSpilledIndex(), true);
        }
        if (log.getSpilledIndex() == log.getBaseIndex()) {
            Objects.requireNonNull(spillFiles.remove(replica)).close();
        }
    }

    private void trimForCriticalDisk(ArcReplica replica) {
        ArcStateMachine machine = replica.findMachine();
        if (machine != null
                && replica.getRaft().isLeader()
                && getRetainedBytes(replica) > BacklogAdmission.MAX_EXEMPT_BYTES
                && replica.getRaft().getFollowerIds().stream().anyMatch(context.peers()::isDiskCritical)) {
            replica.getRaft()
                    .compactLog(
                            Math.min(machine.getAppliedIndex(), sender.getLowestSnapshotIndex(replica.getArcId())),
                            true);
        }
    }

    /** Passes the largest logs to {@code trimmer}, each with the bytes by which all exceed the limit, until they fit. */
    private void trimLargestLogs(ObjLongConsumer<ArcReplica> trimmer) {
        List<ArcReplica> all = replicas.getAll();
        long excessBytes =
                all.stream().mapToLong(LogRetention::getRetainedBytes).sum()
                        - context.options().memory().retainedLogBytes();
        if (excessBytes <= 0) {
            return;
        }
        for (ArcReplica replica : all.stream()
                .sorted(Comparator.comparingLong(LogRetention::getRetainedBytes).reversed())
                .toList()) {
            long previousBytes = getRetainedBytes(replica);
            if (excessBytes > 0) {
                trimmer.accept(replica, excessBytes);
                excessBytes += getRetainedBytes(replica) - previousBytes;
            }
        }
    }

    private static void compactLog(ArcReplica replica, long maxIndex) {
        ArcStateMachine machine = replica.findMachine();
        if (machine != null) {
            replica.getRaft().compactLog(Math.min(machine.getAppliedIndex(), maxIndex), true);
        }
    }

    private static long getRetainedBytes(ArcReplica replica) {
        ArcStateMachine machine = replica.findMachine();
        return machine == null ? 0 : replica.getRaft().getLog().getHeapBytes(machine.getAppliedIndex());
    }
}
