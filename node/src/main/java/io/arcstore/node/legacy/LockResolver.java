package io.arcstore.node.legacy;

import io.arcstore.model.Extent;
import io.arcstore.model.Feature;
import io.arcstore.model.Position;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Transactions;
import io.arcstore.protocol.TransactionId;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Ends the locks that a loss of entries, here or in the coordinator arc, has left on a partition. Its leader requests a transaction
 * that changes no document. That begins only after the earlier ones have ended, and its prepare takes over the lock.
 *
 * <p>Such a transaction also ends an unfinished commit, which keeps its coordinator arc from switching to change sets.
 */
final class LockResolver {
    /** A request for a transaction that is merely slow is harmless. */
    private static final long PREPARED_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final NodeContext context;
    private final ReplicaRegistry replicas;
    private final Unsealer unsealer;

    private Map<TransactionId, Long> deadlinesNanos = new HashMap<>();

    LockResolver(NodeContext context, ReplicaRegistry replicas, Unsealer unsealer) {
        this.context = context;
        this.replicas = replicas;
        this.unsealer = unsealer;
    }

    void runMaintenance() {
        Map<TransactionId, Long> previousDeadlinesNanos = deadlinesNanos;
        deadlinesNanos = new HashMap<>();
        for (ArcReplica replica : replicas.getAll()) {
            ArcStateMachine machine = replica.findMachine();
            if (machine == null || !replica.getRaft().isEstablishedLeader()) {
                continue;
            }
            Position root = machine.getTransactions().findLockedRoot();
            if (root == null) {
                finishCommit(replica, machine);
                continue;
            }
            Transactions.Prepared prepared = machine.getTransactions().prepared();
            if (prepared != null) {
                long deadlineNanos =
                        previousDeadlinesNanos.getOrDefault(prepared.id(), context.getNanos() + PREPARED_TIMEOUT_NANOS);
                deadlinesNanos.put(prepared.id(), deadlineNanos);
                if (context.getNanos() - deadlineNanos < 0) {
                    continue;
                }
            }
            requestTransaction(replica, machine, root, machine.getArc().extent());
        }
    }

    /** Only a later vote of its participant removes an unfinished commit, and no write requests one once change sets are enabled. */
    private void finishCommit(ArcReplica replica, ArcStateMachine machine) {
        if (machine.usesChangeSets()
                || machine.getTransactions().isOpen()
                || !context.topology().isEnabled(Feature.CHANGE_SETS)) {
            return;
        }
        Transactions.UnfinishedCommit commit =
                machine.getTransactions().findUnfinishedCommit(machine.getArc().extent());
        if (commit != null) {
            requestTransaction(replica, machine, commit.id().root(), commit.extent());
        }
    }

    private void requestTransaction(ArcReplica replica, ArcStateMachine machine, Position root, Extent participant) {
        // An unapplied entry may end the lock, and a suspended replica would keep the requested transaction open.
        if (replica.isApplied() && !machine.getDamage().isSuspended()) {
            unsealer.requestUnsealing(replica.getArcId(), root, choosePosition(participant));
        }
    }

    /** No document has the successor of a position, so that addresses all stripes there. */
    private static Position choosePosition(Extent extent) {
        Position start = extent.interval().start();
        return extent.stripe() == null ? start : start.getSuccessor();
    }
}
