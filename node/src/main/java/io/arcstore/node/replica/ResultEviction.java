package io.arcstore.node.replica;

import io.arcstore.node.core.NodeContext;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Command;
import io.arcstore.node.state.KeyClock;
import io.arcstore.protocol.IdempotencyKey;
import java.util.concurrent.TimeUnit;

/**
 * Frees the recorded write results of arcs that get no further write, which would otherwise evict them, and bounds the
 * memory of the results of all arcs together. The results are replicated state, so the leader does both with log entries.
 */
public final class ResultEviction {
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** The heap that one result takes, with its index and unused capacity. */
    private static final int RESULT_BYTES = 128;

    private final NodeContext context;
    private final ReplicaRegistry replicas;
    private long lastRunNanos;

    public ResultEviction(NodeContext context, ReplicaRegistry replicas) {
        this.context = context;
        this.replicas = replicas;
        this.lastRunNanos = context.getNanos();
    }

    /** Proposes the next tick of {@code keyClock} if {@code replica} can propose, and the cluster has enabled ticks. */
    public static void proposeKeyTick(NodeContext context, ArcReplica replica, KeyClock keyClock) {
        if (replica.getRaft().canPropose()
                && context.topology().getVersion().enabled() >= IdempotencyKey.FORMAT_VERSION) {
            replica.propose(ArcReplica.NO_ROOT_KEY, keyClock.createTick(), outcome -> {});
        }
    }

    public void runMaintenance() {
        for (ArcReplica replica : replicas.getAll()) {
            ArcStateMachine machine = replica.findMachine();
            if (machine != null
                    && machine.getResults().getKeyCount() > 0
                    && machine.getResults().getKeyClock().isTickDue()) {
                proposeKeyTick(context, replica, machine.getResults().getKeyClock());
            }
        }
        if (context.getNanos() - lastRunNanos >= INTERVAL_NANOS) {
            lastRunNanos = context.getNanos();
            proposeEvictions();
        }
    }

    private void proposeEvictions() {
        long resultCount = replicas.getResultMemory().countRequestIds();
        // Above twice their budget, age no longer protects the results.
        int maxArcCount = context.options().maxDeduplicationEntries();
        long budgetCount = Math.max(context.options().memory().getWriteResultBytes() / RESULT_BYTES, maxArcCount);
        boolean isUrgent = resultCount > budgetCount;
        int trimmedCount = resultCount > 2 * budgetCount
                ? (int) Math.min(
                        maxArcCount, 1 + budgetCount / replicas.getAll().size())
                : Integer.MAX_VALUE;
        Command.EvictResults command =
                new Command.EvictResults(context.scheduler().getWallClockMillis(), isUrgent);
        for (ArcReplica replica : replicas.getAll()) {
            ArcStateMachine machine = replica.findMachine();
            if (machine == null || !replica.getRaft().canPropose()) {
                continue;
            }
            if (machine.getResults().getRequestCount() > trimmedCount) {
                replica.propose(ArcReplica.NO_ROOT_KEY, new Command.TrimResults(trimmedCount), outcome -> {});
            }
            if (machine.getResults().isEvictionDue(command)) {
                replica.propose(ArcReplica.NO_ROOT_KEY, command, outcome -> {});
            }
        }
    }
}
