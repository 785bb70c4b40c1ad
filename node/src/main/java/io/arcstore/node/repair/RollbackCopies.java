package io.arcstore.node.repair;

import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.IntervalSet;
import io.arcstore.model.Placement;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.protocol.RepairRequest;
import io.arcstore.protocol.RepairResponse.RetainedRange;
import io.arcstore.protocol.Response;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the retained ranges to pending saved files while the node can be rolled back to release 0.2.0, which deletes those ranges
 * at its start. An override keeps the files. Otherwise they go once the node has a state of each of its arcs.
 *
 * <p>Invariant: a replica becomes a retained range only after that copy is complete. Until then 0.2.0 opens it as a lagging replica.
 * Only a range that release 0.3.0 has retained is copied afterwards.
 *
 * <p>A copy takes at most half of the spare disk space, which leaves room for the snapshot that replaces it.
 */
final class RollbackCopies {
    private static final Logger LOGGER = LoggerFactory.getLogger(RollbackCopies.class);
    private static final int RETAINED_RANGES_FORMAT_VERSION = 5;

    private static final long RETRY_NANOS = TimeUnit.MINUTES.toNanos(1);

    private record Copy(RepairRequest.SaveIntervals request, Extent extent, long appliedIndex) {}

    private final NodeContext context;
    private final ReplicaRegistry replicas;
    private final DocumentSaver saver;
    private final Set<Long> copiedArcIds = new HashSet<>();
    private final List<Copy> completedCopies = new ArrayList<>();

    /** The arcs whose replica is being copied, or whose last copy has failed within {@link #RETRY_NANOS}. */
    private final Set<Long> busyArcIds = new HashSet<>();

    private boolean isCopying;

    RollbackCopies(NodeContext context, ReplicaRegistry replicas, DocumentSaver saver) {
        this.context = context;
        this.replicas = replicas;
        this.saver = saver;
    }

    /**
     * Returns whether a rollback could delete no unsaved document after {@code replica} is discarded. Otherwise it starts the copy.
     *
     * @param replaced the extent of the snapshot that follows, or null
     */
    boolean prepareDiscard(ArcReplica replica, @Nullable Extent replaced) {
        ArcStateMachine machine = replica.findMachine();
        if (machine == null || !isRollbackPossible()) {
            return true;
        }
        Extent extent = machine.getArc().extent();
        IntervalSet unsaved = IntervalSet.copyOf(List.of(extent.interval()));
        if (replaced != null) {
            unsaved.remove(replaced.interval());
        }
        replicas.getRetainedRanges()
                .listUnplacedIntervals(
                        extent,
                        replica.getDurable().getMinEpoch(),
                        context.topology().get())
                .forEach(unsaved::remove);
        completedCopies.stream()
                .filter(copy -> copy.request().arcId() == replica.getArcId() && isReplicaUnchanged(copy))
                .forEach(copy -> copy.request().intervals().forEach(unsaved::remove));
        if (!unsaved.isEmpty() && !isCopying && busyArcIds.add(replica.getArcId())) {
            Copy copy = new Copy(
                    createRequest(replica.getArcId(), extent, unsaved.toList()), extent, machine.getAppliedIndex());
            saveCopy(copy.request(), response -> onReplicaCopied(copy, response));
        }
        return unsaved.isEmpty();
    }

    /** Starts the missing copies, and returns whether this or an earlier process may have made one that is still needed. */
    boolean runMaintenance() {
        List<Placement> missing = context.topology().get().getPlacements().stream()
                .filter(this::lacksState)
                .toList();
        copiedArcIds.retainAll(
                missing.stream().map(placement -> placement.arc().id()).toList());
        for (Copy copy : List.copyOf(completedCopies)) {
            if (!isReplicaUnchanged(copy)
                    && !replicas.getRetainedRanges().overlaps(copy.extent())
                    && missing.stream()
                            .noneMatch(placement -> placement.arc().extent().overlaps(copy.extent()))) {
                completedCopies.remove(copy);
                saver.deletePendingCopy(copy.request());
            }
        }
        if (isRollbackPossible()) {
            missing.forEach(this::copyRange);
        }
        return mayNeedCopies() || !missing.isEmpty();
    }

    /** Returns whether a copy is in progress or complete, or {@link #runMaintenance} may have a range to copy. */
    boolean mayNeedCopies() {
        return isCopying
                || !completedCopies.isEmpty()
                || !replicas.getRetainedRanges().listExtents().isEmpty();
    }

    private boolean isRollbackPossible() {
        return context.topology().getVersion().required() < RETAINED_RANGES_FORMAT_VERSION;
    }

    private boolean isReplicaUnchanged(Copy copy) {
        ArcReplica replica = replicas.find(copy.request().arcId());
        ArcStateMachine machine = replica == null ? null : replica.findMachine();
        return machine != null && machine.getAppliedIndex() == copy.appliedIndex();
    }

    private void onReplicaCopied(Copy copy, Response response) {
        if (response instanceof Response.ErrorResponse error) {
            LOGGER.error(
                    "This node keeps its outdated replica of arc {} until it has saved a copy, or the upgrade is finalized: {}",
                    copy.request().arcId(),
                    error.message());
            context.scheduler()
                    .schedule(
                            RETRY_NANOS, () -> busyArcIds.remove(copy.request().arcId()));
        } else {
            completedCopies.add(copy);
            busyArcIds.remove(copy.request().arcId());
        }
    }

    private boolean lacksState(Placement placement) {
        ArcReplica replica = replicas.find(placement.arc().id());
        return (replica == null || replica.findMachine() == null)
                && placement.arc().owners().contains(context.nodeId());
    }

    private void copyRange(Placement placement) {
        long arcId = placement.arc().id();
        Extent extent = placement.arc().extent();
        RetainedRange range = replicas.getRetainedRanges().findRange(extent);
        if (range == null || range.appliedIndex() != 0 || isCopying || !copiedArcIds.add(arcId)) {
            return;
        }
        // The documents of a range never change. With its epoch as the file id, a later process finds the copy.
        RepairRequest.SaveIntervals request = new RepairRequest.SaveIntervals(
                arcId,
                replicas.getRetainedRanges().getLatestEpoch(extent),
                extent.getKeyPrefix(),
                replicas.getRetainedRanges().listIntervals(extent));
        if (!saver.hasCopy(request)) {
            saveCopy(request, response -> {
                if (response instanceof Response.ErrorResponse error) {
                    LOGGER.error(
                            "Do not roll this node back before it has a replica of arc {}: {}", arcId, error.message());
                    context.scheduler().schedule(RETRY_NANOS, () -> copiedArcIds.remove(arcId));
                }
            });
        }
    }

    private RepairRequest.SaveIntervals createRequest(long arcId, Extent extent, List<Interval> intervals) {
        return new RepairRequest.SaveIntervals(
                arcId, context.scheduler().getWallClockMillis(), extent.getKeyPrefix(), intervals);
    }

    private void saveCopy(RepairRequest.SaveIntervals request, Consumer<Response> callback) {
        isCopying = true;
        saver.savePendingCopy(request, Math.max(0, context.log().getDiskSpace().spareBytes() / 2), response -> {
            isCopying = false;
            callback.accept(response);
        });
    }
}
