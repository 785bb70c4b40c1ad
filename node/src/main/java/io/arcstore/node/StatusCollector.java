package io.arcstore.node;

import io.arcstore.model.Move;
import io.arcstore.model.Placement;
import io.arcstore.model.Topology;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaSet;
import io.arcstore.node.snapshot.SnapshotReceiver;
import io.arcstore.node.snapshot.SnapshotSender;
import io.arcstore.protocol.ReplicaStatus;
import io.arcstore.protocol.Response;
import java.util.ArrayList;
import java.util.List;

/** Describes the current state of a node. */
final class StatusCollector {
    private final NodeContext context;
    private final ReplicaSet replicas;
    private final SnapshotSender sender;
    private final SnapshotReceiver receiver;

    StatusCollector(NodeContext context, ReplicaSet replicas, SnapshotSender sender, SnapshotReceiver receiver) {
        this.context = context;
        this.replicas = replicas;
        this.sender = sender;
        this.receiver = receiver;
    }

    Response.NodeStatus collectStatus() {
        Topology topology = context.topology().find();
        List<ReplicaStatus> statuses = new ArrayList<>();
        long backlogRecords = 0;
        for (ArcReplica replica : replicas.getAll()) {
            ReplicaStatus status = replica.findStatus();
            if (status != null) {
                statuses.add(status);
                backlogRecords += getBacklogRecords(replica, status);
            }
        }
        return new Response.NodeStatus(
                context.nodeId(),
                topology == null ? null : topology.getClusterId(),
                topology == null ? 0 : topology.getEpoch(),
                backlogRecords,
                context.counters().getValues(),
                statuses);
    }

    /** A move counts on the leader of its arc, which knows the size before the copy starts. Each step counts at least 1. */
    private long getBacklogRecords(ArcReplica replica, ReplicaStatus status) {
        long documentCount = status.usage().documentCount();
        if (replicas.isUnplaced(replica)) {
            return Math.max(1, documentCount);
        }
        if (replica.findMachine() == null) {
            boolean isOwner = status.arc().owners().contains(context.nodeId());
            return Math.max(1, isOwner ? receiver.getRemainingCount(replica.getArcId()) : 0);
        }
        Placement placement = replica.findPlacement();
        Move move = placement == null ? null : placement.move();
        if (move == null
                || move.epoch() <= status.arc().moveEpoch()
                || !replica.getRaft().isLeader()) {
            return 0;
        }
        long remainingCount = move.targetOwners().stream()
                .filter(nodeId -> !status.arc().owners().contains(nodeId))
                .mapToLong(nodeId -> Math.max(0, documentCount - sender.getSentCount(replica.getArcId(), nodeId)))
                .sum();
        return Math.max(1, remainingCount);
    }
}
