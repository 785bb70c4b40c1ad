package io.arcstore.node.legacy;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Extent;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.crossarc.PartitionRouter;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Transactions;
import io.arcstore.protocol.PartitionRequest.FinishParticipant;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Repeats the finishes that participants have not answered before their transaction was closed. Until the answer, writes that address such a
 * participant wait outside a transaction, where they would delay all others.
 *
 * <p>Nothing here is durable. A prepared participant that never gets its finish is unlocked by its {@link LockResolver}.
 */
final class PendingFinishes {
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final NodeContext context;
    private final PartitionRouter router;
    private final Set<Extent> extents = new HashSet<>();

    PendingFinishes(NodeContext context, PartitionRouter router) {
        this.context = context;
        this.router = router;
    }

    void addFinish(ArcReplica coordinatorArc, FinishParticipant finish) {
        if (extents.add(finish.extent())) {
            sendFinish(coordinatorArc, finish);
        }
    }

    /** The last partition of a root can also be the coordinator arc of another, and is no participant there. */
    boolean hasParticipantOf(Request.Write write) {
        return !extents.isEmpty()
                && extents.stream()
                        .anyMatch(extent ->
                                !extent.contains(write.root()) && Transactions.isAddressed(extent, write.mutations()));
    }

    private void sendFinish(ArcReplica coordinatorArc, FinishParticipant finish) {
        ArcStateMachine machine = coordinatorArc.findMachine();
        if (machine == null || !coordinatorArc.getRaft().isLeader()) {
            extents.remove(finish.extent());
            return;
        }
        router.learnSplit(machine);
        router.callPartition(finish.id().root(), finish, reply -> {
            if (reply.response() instanceof Response.ErrorResponse error && error.code() != ErrorCode.STALE_EPOCH) {
                context.scheduler().schedule(RETRY_NANOS, () -> sendFinish(coordinatorArc, finish));
            } else {
                extents.remove(finish.extent());
            }
        });
    }
}
