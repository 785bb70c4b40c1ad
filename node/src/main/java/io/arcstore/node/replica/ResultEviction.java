package io.arcstore.node.replica;

import io.arcstore.model.Feature;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.core.TopologyCache;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Command;
import io.arcstore.node.state.DeduplicationTable;
import io.arcstore.node.state.KeyClock;
import io.arcstore.protocol.Scheduler;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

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
    private final RowSweeper keySweeper;
    private long lastRunNanos;

    public ResultEviction(NodeContext context, ReplicaRegistry replicas) {
        this.context = context;
        this.replicas = replicas;
        this.keySweeper = new RowSweeper(new KeySweepPolicy(), context.store(), context.scheduler(), replicas::getAll);
        this.lastRunNanos = context.getNanos();
    }

    /** Proposes the next tick of {@code keyClock} if {@code replica} can propose. */
    public static void proposeKeyTick(ArcReplica replica, KeyClock keyClock) {
        if (replica.getRaft().canPropose()) {
            replica.propose(ArcReplica.NO_ROOT_KEY, keyClock.createTick(), outcome -> {});
        }
    }

    /** Returns the time for an entry that records a result. A wall clock that is ahead would evict the results of pending retries. */
    public static long getResultTimeMillis(TopologyCache topology, Scheduler scheduler) {
        return topology.isEnabled(Feature.RESULT_EVICTION_BY_INDEX)
                ? DeduplicationTable.NO_TIME
                : scheduler.getWallClockMillis();
    }

    public void runMaintenance() {
        for (ArcReplica replica : replicas.getAll()) {
            ArcStateMachine machine = replica.findMachine();
            if (machine != null
                    && (machine.getResults().getKeyCount() > 0
                            || machine.getKeyRowClock().needsTicks())
                    && machine.getResults().getKeyClock().isTickDue()) {
                proposeKeyTick(replica, machine.getResults().getKeyClock());
            }
        }
        replicas.getResultMemory().trimValues(context.options().memory().getResultValueBytes());
        if (context.getNanos() - lastRunNanos >= INTERVAL_NANOS) {
            lastRunNanos = context.getNanos();
            proposeEvictions();
            keySweeper.startDuePass();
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

        for (ArcReplica replica : replicas.getAll()) {
            ArcStateMachine machine = replica.findMachine();
            if (machine == null) {
                continue;
            }
            machine.getResults().sampleAges(context.getNanos());
            if (!replica.getRaft().canPropose()) {
                continue;
            }
            if (machine.getResults().getRequestCount() > trimmedCount) {
                replica.propose(ArcReplica.NO_ROOT_KEY, new Command.TrimResults(trimmedCount), outcome -> {});
            }
            Command command = createEviction(machine.getResults(), isUrgent);
            if (command != null) {
                replica.propose(ArcReplica.NO_ROOT_KEY, command, outcome -> {});
            }
        }
    }

    private @Nullable Command createEviction(DeduplicationTable results, boolean isUrgent) {
        if (context.topology().isEnabled(Feature.RESULT_EVICTION_BY_INDEX)) {
            return results.createEviction(isUrgent, context.getNanos());
        }
        Command.EvictResults eviction =
                new Command.EvictResults(context.scheduler().getWallClockMillis(), isUrgent, 0);
        return results.isEvictionDue(eviction) ? eviction : null;
    }
}
