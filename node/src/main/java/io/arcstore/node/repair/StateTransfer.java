package io.arcstore.node.repair;

import io.arcstore.model.Interval;
import io.arcstore.model.IntervalSet;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.snapshot.SnapshotHeader;
import io.arcstore.node.snapshot.SnapshotReceiver;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.protocol.RepairRequest;
import io.arcstore.protocol.RepairResponse.IntervalContents;
import io.arcstore.protocol.Request;
import io.arcstore.raft.RaftLog;
import io.arcstore.storage.api.StoreOperation;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Takes a suspended replica past the entries that it cannot apply. The other replicas have overwritten the documents that those
 * entries read, so it adopts their result instead: the state of a source, and the source's content of every position that the skipped
 * entries write. Both go into one batch of the store. The log and all other documents stay.
 *
 * <p>A transfer ends at the next split if any source still has its state from then. The replica then keeps the child arcs.
 */
final class StateTransfer {
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final NodeContext context;
    private final ReplicaRegistry replicas;
    private final SnapshotReceiver snapshotReceiver;

    /** The attempts of the current round. The first one is in progress. */
    private final Queue<Attempt> attempts = new ArrayDeque<>();

    private long nextRoundNanos;

    /** What a transfer across a split makes the replica copy again. Every source is asked before a higher cost is accepted. */
    private enum Cost {
        NONE,
        WRITTEN_POSITIONS,
        CHILD_ARCS
    }

    private record Attempt(ArcReplica replica, ArcStateMachine machine, String sourceId, Cost maxCost) {
        Attempt withHigherCost() {
            return new Attempt(
                    replica, machine, sourceId, maxCost == Cost.NONE ? Cost.WRITTEN_POSITIONS : Cost.CHILD_ARCS);
        }

        boolean isNeeded() {
            return machine.equals(replica.findMachine()) && machine.getDamage().isSuspended();
        }
    }

    StateTransfer(NodeContext context, ReplicaRegistry replicas, SnapshotReceiver snapshotReceiver) {
        this.context = context;
        this.replicas = replicas;
        this.snapshotReceiver = snapshotReceiver;
        this.nextRoundNanos = context.getNanos();
    }

    void runMaintenance() {
        if (!attempts.isEmpty() || context.getNanos() - nextRoundNanos < 0) {
            return;
        }
        for (ArcReplica replica : replicas.getAll()) {
            ArcStateMachine machine = replica.findMachine();
            if (machine != null && machine.getDamage().isSuspended()) {
                replicas.getPeerIds(replica).stream()
                        .distinct()
                        .filter(peerId -> context.peers().getState(peerId).isReachable())
                        .forEach(peerId -> attempts.add(new Attempt(replica, machine, peerId, Cost.NONE)));
            }
        }
        startNextAttempt();
    }

    private void startNextAttempt() {
        attempts.removeIf(attempt -> !attempt.isNeeded());
        Attempt attempt = attempts.peek();
        if (attempt == null) {
            nextRoundNanos = context.getNanos() + RETRY_NANOS;
            return;
        }
        RaftLog log = attempt.replica().getRaft().getLog();
        List<Interval> intervals = UnappliedWrites.collectIntervals(attempt.machine(), log, log.getLastIndex())
                .toList();
        int requestedCount = Math.min(intervals.size(), IntervalSource.MAX_INTERVALS);
        boolean isTruncated = requestedCount < intervals.size();
        long minIndex = UnappliedWrites.findTransferIndex(attempt.machine(), log);
        Request request = new RepairRequest.ReadIntervals(
                attempt.replica().getArcId(),
                minIndex,
                log.getTerm(minIndex),
                intervals.subList(0, requestedCount),
                /* includesState= */ true);
        context.calls().call(attempt.sourceId(), request, IntervalRepair.CALL_TIMEOUT_NANOS, response -> {
            if (response instanceof IntervalContents contents && attempt.isNeeded()) {
                onContents(attempt, contents, isTruncated || contents.continuation() != null);
            }
            attempts.remove();
            startNextAttempt();
        });
    }

    private void onContents(Attempt attempt, IntervalContents contents, boolean isTruncated) {
        ArcReplica replica = attempt.replica();
        ArcStateMachine machine = attempt.machine();
        RaftLog log = replica.getRaft().getLog();
        if (contents.appliedIndex()
                < machine.getAppliedIndex() + (machine.getDamage().hasDivergedState() ? 0 : 1)) {
            return;
        }
        replica.observeCommit(contents.appliedIndex(), contents.appliedTerm());
        if (log.getCommitIndex() < contents.appliedIndex()) {
            if (replica.isOverloaded() || replica.isOverEntryBudget()) {
                // It accepts no more entries, so it would never reach that index.
                snapshotReceiver.requestSnapshot(replica, attempt.sourceId());
            }
            return;
        }
        ArcStateMachine successor = SnapshotHeader.decodeMachine(context, contents.state());
        IntervalSet written = UnappliedWrites.collectIntervals(machine, log, contents.appliedIndex());
        contents.intervals().forEach(written::remove);
        List<Interval> unknown = written.intersect(successor.getState().getIntervalWithNewChildren());
        boolean hasSplit = successor.getArc().splitEpoch() > machine.getArc().splitEpoch();
        boolean endsAtSplit =
                hasSplit && !successor.getState().listNewChildStates().isEmpty();
        Cost cost = !hasSplit || (endsAtSplit && unknown.isEmpty())
                ? Cost.NONE
                : endsAtSplit ? Cost.WRITTEN_POSITIONS : Cost.CHILD_ARCS;
        if (cost.compareTo(attempt.maxCost()) > 0) {
            attempts.add(attempt.withHigherCost());
            return;
        }
        // What exceeds one reply is left to the repair of intervals, if the source has it.
        Interval extent = successor.getArc().extent().interval();
        if (written.intersect(extent).isEmpty() || ((isTruncated || endsAtSplit) && contents.isReplicaIntact())) {
            // Child arcs that this replica has started itself may have applied later entries.
            List<Interval> replaced = IntervalSet.copyOf(contents.intervals())
                    .intersect(endsAtSplit ? successor.getState().getIntervalWithNewChildren() : extent);
            int keyPrefix = successor.getKeyspace().keyPrefix();
            unknown.forEach(interval -> context.store().add(new StoreOperation.MarkDamaged(keyPrefix, interval), 0));
            IntervalWriter.replaceIntervals(context, successor, IntervalSet.copyOf(replaced), contents.documents());
            context.counters().increment(Counter.STATE_TRANSFERS);
            replica.replaceMachine(successor);
        }
    }
}
