package io.arcstore.node.snapshot;

import io.arcstore.model.Arc;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.protocol.DiskSpace;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Decides which snapshots the disk can take. A full disk still takes one that replaces a replica of at least its size,
 * because that is how a node learns of the deletes that it has missed. A declined snapshot is offered again by the leader.
 */
final class SnapshotSpacePolicy {
    private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** A replica that is behind may exceed the capacity as the writes in flight did on its other owners. */
    private static final double MAX_CATCH_UP_SHARE = 1.03;

    private final NodeContext context;
    private final ReplicaRegistry replicas;
    private final Set<Long> declinedArcIds = new HashSet<>();

    SnapshotSpacePolicy(NodeContext context, ReplicaRegistry replicas) {
        this.context = context;
        this.replicas = replicas;
    }

    void recordDecline(long arcId) {
        declinedArcIds.add(arcId);
        context.scheduler().schedule(RETRY_DELAY_NANOS, () -> declinedArcIds.remove(arcId));
    }

    /** On a full disk, a replacement waits until the space of the previous one has been reclaimed. */
    boolean canRequest(ArcReplica replica, boolean isAnotherInProgress) {
        if (declinedArcIds.contains(replica.getArcId())) {
            return false;
        }
        DiskSpace space = context.log().getDiskSpace();
        return replica.getArcId() == Arc.CONTROLLER_ID
                || !space.isFull()
                || (replicas.hasDocuments(replica) && !isAnotherInProgress && !space.isCompacting());
    }

    /** Returns by how many bytes a snapshot of {@code byteCount} enlarges the node. The controller's arc counts as none. */
    long computeGrowthBytes(long arcId, long byteCount) {
        return arcId == Arc.CONTROLLER_ID
                ? 0
                : Math.max(0, byteCount - context.store().getUsage(arcId).byteCount());
    }

    /** @param totalGrowthBytes the growth by all snapshots in transit */
    boolean canGrow(ArcReplica receiver, long totalGrowthBytes) {
        DiskSpace space = context.log().getDiskSpace();
        long storedBytes = replicas.sumStoredBytes();
        return !replicas.hasDocuments(receiver)
                ? !space.isFull() && storedBytes + totalGrowthBytes <= space.capacityBytes()
                : !space.isCritical() && storedBytes + totalGrowthBytes <= MAX_CATCH_UP_SHARE * space.capacityBytes();
    }
}
