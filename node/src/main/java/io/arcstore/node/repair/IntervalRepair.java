package io.arcstore.node.repair;

import io.arcstore.model.Arc;
import io.arcstore.model.Interval;
import io.arcstore.model.IntervalSet;
import io.arcstore.model.Member;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.state.ArcState;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.topology.ControllerStore;
import io.arcstore.protocol.RepairRequest;
import io.arcstore.protocol.RepairResponse.IntervalContents;
import io.arcstore.protocol.Request;
import io.arcstore.raft.PeerState;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * One attempt to fill the damaged intervals of a replica. It asks each other owner in turn for what is still damaged, so the
 * owners may all be damaged, at different positions.
 *
 * <p>The replica keeps applying entries meanwhile. It takes only positions that no entry between its own applied index and that
 * of the source has written, because their content is the same at both indexes. The other positions get their content from
 * those entries.
 */
final class IntervalRepair {
    static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** A source that is behind may be suspended. These attempts give it the time to repair itself and catch up. */
    private static final int LAGGING_SOURCE_ATTEMPTS = 3;

    private final NodeContext context;
    private final ArcReplica replica;
    private final ArcStateMachine machine;
    private final Interval extent;
    private final Queue<String> sourceIds;
    private final boolean acceptsLoss;
    private final Runnable onComplete;

    /** The damaged positions that no source has supplied yet. */
    private final IntervalSet missing;

    /** What to ask the next source for. A suspended replica also needs the older content of what a source has overwritten. */
    private final IntervalSet needed;

    private boolean hasEverySourceAnswered = true;
    private boolean hasLaggingSource;
    private long maxSourceIndex;

    IntervalRepair(
            NodeContext context, ArcReplica replica, List<String> sourceIds, boolean acceptsLoss, Runnable onComplete) {
        this.context = context;
        this.replica = replica;
        this.machine = Objects.requireNonNull(replica.findMachine());
        this.extent = machine.getArc().extent().interval();
        this.sourceIds = new ArrayDeque<>(new LinkedHashSet<>(sourceIds));
        this.acceptsLoss = acceptsLoss;
        this.onComplete = onComplete;
        this.missing = IntervalSet.copyOf(machine.getDamage().findDamagedParts(extent));
        this.needed = IntervalSet.copyOf(missing.toList());
    }

    void askNextSource() {
        String sourceId = needed.isEmpty() ? null : sourceIds.poll();
        if (sourceId == null) {
            finishAttempt();
        } else if (context.peers().getState(sourceId).isReachable()) {
            requestIntervals(sourceId, extent.start());
        } else {
            hasEverySourceAnswered &= isRemoved(sourceId);
            askNextSource();
        }
    }

    /** A leaving node keeps its copy until the arc has moved, so a short outage of it proves no loss. */
    private boolean isRemoved(String nodeId) {
        Member member = context.topology().get().findMember(nodeId);
        return member == null || (member.isLeaving() && context.peers().getState(nodeId) == PeerState.DEMOTABLE);
    }

    private void requestIntervals(String sourceId, Position start) {
        List<Interval> intervals = needed.intersect(new Interval(start, extent.end())).stream()
                .limit(IntervalSource.MAX_INTERVALS)
                .toList();
        if (intervals.isEmpty() || !isCurrent()) {
            askNextSource();
            return;
        }
        ArcState state = machine.getState();
        Request request = new RepairRequest.ReadIntervals(
                replica.getArcId(), state.appliedIndex(), state.appliedTerm(), intervals, /* includesState= */ false);
        context.calls().call(sourceId, request, CALL_TIMEOUT_NANOS, response -> {
            if (response instanceof IntervalContents contents) {
                Position next = Objects.requireNonNullElse(
                        contents.continuation(), intervals.getLast().end());
                replica.observeCommit(contents.appliedIndex(), contents.appliedTerm());
                replica.await(
                        () -> isCommitted(contents),
                        context.getNanos() + CALL_TIMEOUT_NANOS,
                        () -> storeContents(contents, () -> requestIntervals(sourceId, next)));
            } else {
                skipSource();
            }
        });
    }

    private void storeContents(IntervalContents contents, Runnable onStored) {
        if (!isCurrent() || !isCommitted(contents)) {
            skipSource();
            return;
        }
        maxSourceIndex = Math.max(maxSourceIndex, contents.appliedIndex());
        hasLaggingSource |= contents.appliedIndex() < machine.getAppliedIndex();
        contents.intervals().forEach(missing::remove);
        IntervalSet repaired = selectDamagedParts(contents.intervals());
        UnappliedWrites.collectIntervals(machine, replica.getRaft().getLog(), contents.appliedIndex())
                .toList()
                .forEach(repaired::remove);
        (machine.getDamage().isSuspended() ? repaired.toList() : contents.intervals()).forEach(needed::remove);
        IntervalWriter.replaceIntervals(context, machine, repaired, contents.documents());
        context.store().runAfterWrites(onStored);
    }

    private void skipSource() {
        hasEverySourceAnswered = false;
        askNextSource();
    }

    /**
     * Accepting a loss needs no log entry, since the others then repair from this replica. One that is behind a source must not
     * accept it, because the source may have applied entries that read the lost documents.
     */
    private void finishAttempt() {
        IntervalSet lost = selectDamagedParts(missing.toList());
        if (lost.isEmpty() || !hasEverySourceAnswered || !isCurrent()) {
            onComplete.run();
        } else if (machine.getDamage().countFailedRepair() < LAGGING_SOURCE_ATTEMPTS && hasLaggingSource) {
            onComplete.run();
        } else if (acceptsLoss && machine.getAppliedIndex() >= maxSourceIndex) {
            // Every node also keeps the topology outside the arc of the controller.
            List<StoredDocument> documents = replica.getArcId() == Arc.CONTROLLER_ID
                    ? ControllerStore.createInitialDocuments(context.topology().get())
                    : List.of();
            IntervalWriter.replaceIntervals(context, machine, lost, documents);
            context.store().flush(onComplete);
        } else {
            machine.getDamage().markUnrepairable();
            onComplete.run();
        }
    }

    private IntervalSet selectDamagedParts(List<Interval> intervals) {
        IntervalSet parts = new IntervalSet();
        intervals.forEach(
                interval -> machine.getDamage().findDamagedParts(interval).forEach(parts::add));
        return parts;
    }

    private boolean isCommitted(IntervalContents contents) {
        return replica.getRaft().getLog().getCommitIndex() >= contents.appliedIndex();
    }

    private boolean isCurrent() {
        return machine.equals(replica.findMachine())
                && machine.getArc().extent().interval().equals(extent);
    }
}
