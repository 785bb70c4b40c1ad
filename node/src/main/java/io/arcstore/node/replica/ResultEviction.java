package io.arcstore.node.replica;

import io.arcstore.node.core.NodeContext;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Command;
import io.arcstore.raft.Entry;
import java.util.concurrent.TimeUnit;

/**
 * Frees the recorded write results of arcs that get no further write, which would otherwise evict them. The results are
 * replicated state, so the leader does it with a log entry.
 */
public final class ResultEviction {
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** The heap that one result takes, with its index and unused capacity. */
    private static final int RESULT_BYTES = 128;

    private final NodeContext context;
    private final ReplicaSet replicas;

    public ResultEviction(NodeContext context, ReplicaSet replicas) {
        this.context = context;
        this.replicas = replicas;
    }

    public void start() {
        context.scheduler().schedule(INTERVAL_NANOS, () -> {
            proposeEvictions();
            start();
        });
    }

    private void proposeEvictions() {
        long resultCount = replicas.getAll().stream()
                .map(ArcReplica::findMachine)
                .mapToLong(machine -> machine == null ? 0 : machine.getResults().getRequestCount())
                .sum();
        // The results may take as much memory as the retained log entries.
        boolean isUrgent = resultCount
                > Math.max(
                        context.options().retainedLogBytes() / RESULT_BYTES,
                        context.options().maxRecordedResults());
        Command.EvictResults command =
                new Command.EvictResults(context.scheduler().getWallClockMillis(), isUrgent);
        for (ArcReplica replica : replicas.getAll()) {
            ArcStateMachine machine = replica.findMachine();
            if (machine != null
                    && replica.getRaft().canPropose()
                    && machine.getResults().isEvictionDue(command)) {
                // Any key other than ALL_KEYS, so that reads on followers do not wait for the entry.
                replica.propose(~Entry.ALL_KEYS, command, outcome -> {});
            }
        }
    }
}
