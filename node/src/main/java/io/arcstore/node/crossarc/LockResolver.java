package io.arcstore.node.crossarc;

import io.arcstore.model.Extent;
import io.arcstore.model.Position;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.RecoveryCommands;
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

    boolean isEnabled() {
        return RecoveryCommands.isEnabled(context);
    }

    void runMaintenance() {
        Map<TransactionId, Long> previousDeadlinesNanos = deadlinesNanos;
        deadlinesNanos = new HashMap<>();
        for (ArcReplica replica : replicas.getAll()) {
            ArcStateMachine machine = replica.findMachine();
            Position root = machine == null ? null : machine.getTransactions().findLockedRoot();
            if (machine == null || root == null || !replica.getRaft().isEstablishedLeader() || !isEnabled()) {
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
            // An unapplied entry may end the lock, and a suspended replica would keep the requested transaction open.
            if (replica.isApplied() && !machine.getDamage().isSuspended()) {
                unsealer.requestUnsealing(
                        replica.getArcId(),
                        root,
                        choosePosition(machine.getArc().extent()));
            }
        }
    }

    /** No document has the successor of a position, so that addresses all stripes there. */
    private static Position choosePosition(Extent extent) {
        Position start = extent.interval().start();
        return extent.stripe() == null ? start : start.getSuccessor();
    }
}
