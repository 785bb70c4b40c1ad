package io.arcstore.node.crossarc;

import io.arcstore.model.Position;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Command;
import io.arcstore.protocol.PartitionRequest;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scheduler;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Removes the seals of a partition that logs change sets, and the lock that an accepted loss has left there. Its leader has the coordinator arc
 * log {@link Command.InvalidateSeals}, and then logs {@link Command.RemoveSeals}. Nothing is locked, and a closed fence refuses neither.
 *
 * <p>Safety: a reader notes the index of the coordinator arc before it requests a seal, and relies on that seal until an invalidation above
 * that index. The invalidation is requested after the removed seals were applied, so it has such an index. A seal that is logged meanwhile is a
 * barrier of the leader, which then does not log the removal. Nothing here is durable: whoever waits repeats the request.
 */
public final class SealRemover {
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final Scheduler scheduler;
    private final ReplicaRegistry replicas;
    private final PartitionRouter router;
    private final Set<Long> removingArcIds = new HashSet<>();

    public SealRemover(Scheduler scheduler, ReplicaRegistry replicas, PartitionRouter router) {
        this.scheduler = scheduler;
        this.replicas = replicas;
        this.router = router;
    }

    /** Returns false if only a transaction of the old protocol can unlock or unseal the partition {@code arcId} of {@code root}. */
    public boolean tryRemoveSeals(long arcId, Position root) {
        ArcReplica replica = replicas.find(arcId);
        ArcStateMachine machine = replica == null ? null : replica.findMachine();
        if (replica == null
                || machine == null
                || !machine.usesChangeSets()
                || machine.getTransactions().prepared() != null) {
            return false;
        }
        if (isReady(replica) && removingArcIds.add(arcId)) {
            invalidateSeals(replica, root);
        }
        return true;
    }

    private void invalidateSeals(ArcReplica replica, Position root) {
        long term = replica.getRaft().getTerm();
        long barrierIndex = replica.getBarrierIndex();
        Runnable onEnd = () -> removingArcIds.remove(replica.getArcId());
        router.callCoordinatorArc(
                root,
                coordinatorArc ->
                        new PartitionRequest.InvalidateSeals(coordinatorArc.id(), coordinatorArc.extent(), root),
                reply -> {
                    if (reply.response() instanceof Response.Done
                            && isReady(replica)
                            && isUnchanged(replica, term, barrierIndex)) {
                        replica.propose(root.getRootHash(), new Command.RemoveSeals(), _ -> onEnd.run());
                    } else {
                        scheduler.schedule(RETRY_DELAY_NANOS, onEnd);
                    }
                });
    }

    private static boolean isUnchanged(ArcReplica replica, long term, long barrierIndex) {
        return replica.getRaft().getTerm() == term && replica.getBarrierIndex() == barrierIndex;
    }

    private static boolean isReady(ArcReplica replica) {
        return !replica.isClosed() && replica.getRaft().canPropose() && replica.hasAppliedBarrier();
    }
}
