package io.arcstore.node;

import io.arcstore.model.Release;
import io.arcstore.model.Topology;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.topology.HistoryGuard;
import io.arcstore.protocol.Backlog;
import io.arcstore.protocol.CounterValue;
import io.arcstore.protocol.ReplicaStatus;
import io.arcstore.protocol.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;

/** Describes the current state of a node. */
final class StatusCollector {
    private final NodeContext context;
    private final ReplicaRegistry replicas;
    private final HistoryGuard historyGuard;
    private final IntSupplier downZoneCount;

    StatusCollector(
            NodeContext context, ReplicaRegistry replicas, HistoryGuard historyGuard, IntSupplier downZoneCount) {
        this.downZoneCount = downZoneCount;
        this.historyGuard = historyGuard;
        this.context = context;
        this.replicas = replicas;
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
        List<CounterValue> counters = new ArrayList<>(context.counters().getValues());
        counters.add(new CounterValue("down_zones", downZoneCount.getAsInt()));
        return new Response.NodeStatus(
                context.nodeId(),
                topology == null ? null : topology.getClusterId(),
                topology == null ? 0 : topology.getEpoch(),
                backlogRecords,
                counters,
                statuses,
                Release.CURRENT,
                context.topology().getDurableRequiredVersion(),
                topology == null ? null : historyGuard.collectEvidence(),
                context.log().getDiskSpace(),
                context.topology().hasUnflushedTokens(),
                context.peers().getOwnHealth().isDiskStalled(),
                context.peers().listUnreachablePeerIds(),
                /* telemetry= */ null);
    }

    /** Counts what is left to delete, and 1 for a replica that is catching up: only {@link Backlog} knows its size. */
    private long getBacklogRecords(ArcReplica replica, ReplicaStatus status) {
        if (replicas.isUnplaced(replica)) {
            return Math.max(1, status.usage().documentCount());
        }
        return status.isCatchingUp() ? 1 : 0;
    }
}
