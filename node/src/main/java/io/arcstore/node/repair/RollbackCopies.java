package io.arcstore.node.repair;

import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.Placement;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.protocol.RepairRequest;
import io.arcstore.protocol.Response;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the retained ranges to pending saved files while the node can be rolled back to release 0.2.0, which deletes those ranges
 * at its start. An override keeps the files. Otherwise they go once the node has a state of each of its arcs.
 */
final class RollbackCopies {
    private static final Logger LOGGER = LoggerFactory.getLogger(RollbackCopies.class);
    private static final int RETAINED_RANGES_FORMAT_VERSION = 5;

    private final NodeContext context;
    private final ReplicaRegistry replicas;
    private final DocumentSaver saver;
    private final Set<Long> copiedArcIds = new HashSet<>();
    private int activeCount;

    RollbackCopies(NodeContext context, ReplicaRegistry replicas, DocumentSaver saver) {
        this.context = context;
        this.replicas = replicas;
        this.saver = saver;
    }

    /** Starts the missing copies, and returns whether this or an earlier process may have made one that is still needed. */
    boolean runMaintenance() {
        List<Placement> missing = context.topology().get().getPlacements().stream()
                .filter(this::lacksState)
                .toList();
        copiedArcIds.retainAll(
                missing.stream().map(placement -> placement.arc().id()).toList());
        if (context.topology().getVersion().required() < RETAINED_RANGES_FORMAT_VERSION) {
            missing.forEach(this::copyRange);
        }
        return activeCount > 0 || !missing.isEmpty();
    }

    /** Returns whether {@link #runMaintenance} may have a range to copy. */
    boolean hasRanges() {
        return !replicas.getRetainedRanges().listExtents().isEmpty();
    }

    private boolean lacksState(Placement placement) {
        ArcReplica replica = replicas.find(placement.arc().id());
        return (replica == null || replica.findMachine() == null)
                && placement.arc().owners().contains(context.nodeId());
    }

    private void copyRange(Placement placement) {
        long arcId = placement.arc().id();
        Extent extent = placement.arc().extent();
        List<Interval> intervals = replicas.getRetainedRanges().listIntervals(extent);
        if (intervals.isEmpty() || !copiedArcIds.add(arcId)) {
            return;
        }
        activeCount++;
        saver.saveIntervals(
                new RepairRequest.SaveIntervals(
                        arcId, context.scheduler().getWallClockMillis(), extent.getKeyPrefix(), intervals),
                /* isPending= */ true,
                response -> {
                    activeCount--;
                    if (response instanceof Response.ErrorResponse error) {
                        LOGGER.error(
                                "Do not roll this node back before it has a replica of arc {}: {}",
                                arcId,
                                error.message());
                    }
                });
    }
}
