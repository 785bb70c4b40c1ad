package io.arcstore.node.write;

import io.arcstore.model.Feature;
import io.arcstore.node.claim.GlobalEntries;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.evaluation.ArcLeader;
import io.arcstore.node.evaluation.ArcLeaders;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ErrorResponses;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.replica.WriteBudgets;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.write.WriteResult;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What the writes of one node share. */
public record WriteServices(
        NodeContext context,
        ReplicaRegistry replicas,
        ErrorResponses errorResponses,
        WritePacer pacer,
        CapacityWaiter capacityWaiter,
        LegacyPath legacy,
        ArcLeaders leaders,
        GlobalEntries entries) {
    /** How long a write waits for a transfer of the leadership, a transaction, or a placement operation that the arc is about to apply. */
    public static final long WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Returns the leader for {@code attempt}, or null after refusing that. */
    public @Nullable ArcLeader findLeaderOrRefuse(WriteAttempt attempt) {
        ArcLeader leader = leaders.findLeader(attempt.replica());
        if (leader == null) {
            attempt.responder()
                    .accept(errorResponses.createNotOwner(
                            attempt.write().arcId(), attempt.write().root(), "no longer leads"));
        }
        return leader;
    }

    public WriteBudgets budgets() {
        return replicas.getWriteBudgets();
    }

    /**
     * Returns whether {@code write} takes the path of change sets, on which it waits if the arc has not switched yet. No further
     * transaction of the old protocol begins once the cluster has enabled them, so that every arc can switch.
     */
    public boolean needsChangeSets(ArcStateMachine machine, Request.Write write) {
        return machine.usesChangeSets()
                || !write.statements().isEmpty()
                || write.transaction() != null
                || (write.isCrossArc() && context.topology().isEnabled(Feature.CHANGE_SETS));
    }

    /** Returns whether this node would apply {@code write}, rather than refuse it or answer with a recorded result. */
    public boolean isNewForLeader(Request.Write write) {
        ArcReplica replica = replicas.find(write.arcId());
        ArcStateMachine machine = replica == null || !replica.getRaft().isLeader() ? null : replica.findMachine();
        return machine != null
                && write.canTakeEffect()
                && write.arcEpoch() >= machine.getArc().getEpoch()
                && machine.getResults().find(write.id()) == null;
    }

    public Response.WriteResult createResult(ArcReplica replica, WriteResult result) {
        ArcStateMachine machine = replica.findMachine();
        return new Response.WriteResult(
                context.topology().get().getEpoch(),
                machine == null ? 0 : machine.getAppliedIndex(),
                result.version(),
                result.results(),
                null,
                List.of());
    }
}
