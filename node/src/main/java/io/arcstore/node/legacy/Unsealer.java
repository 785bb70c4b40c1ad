package io.arcstore.node.legacy;

import io.arcstore.model.Position;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.crossarc.PartitionRouter;
import io.arcstore.node.crossarc.SealRemover;
import io.arcstore.node.crossarc.StepProposer;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Command;
import io.arcstore.protocol.PartitionRequest;
import io.arcstore.protocol.Response;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Removes the seals of a partition for a waiting put, by a transaction that changes no document. Nothing here is durable:
 * the put repeats the request for as long as it waits. A partition that logs change sets uses the {@link SealRemover} instead.
 */
final class Unsealer {
    /** The time that a transaction gets to complete before its partition may request another. */
    private static final long REQUEST_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final long TRANSACTION_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final NodeContext context;
    private final ReplicaRegistry replicas;
    private final PartitionRouter router;
    private final StepProposer proposer;
    private final SealRemover sealRemover;
    private final Set<Long> requestingArcIds = new HashSet<>();

    Unsealer(NodeContext context, ReplicaRegistry replicas, PartitionRouter router, StepProposer proposer) {
        this.context = context;
        this.replicas = replicas;
        this.router = router;
        this.proposer = proposer;
        this.sealRemover = new SealRemover(context.scheduler(), replicas, router);
    }

    /** On the leader of the partition {@code arcId}: asks the coordinator arc for the transaction. */
    void requestUnsealing(long arcId, Position root, Position position) {
        if (!sealRemover.tryRemoveSeals(arcId, root) && requestingArcIds.add(arcId)) {
            router.callCoordinatorArc(
                    root,
                    coordinatorArc -> new PartitionRequest.UnsealPartition(
                            coordinatorArc.id(), coordinatorArc.extent(), root, position),
                    _ -> context.scheduler().schedule(REQUEST_INTERVAL_NANOS, () -> requestingArcIds.remove(arcId)));
        }
    }

    /** On the coordinator arc: opens the transaction when the current one ends, ahead of the writes that wait for that too. */
    void onRequest(PartitionRequest.UnsealPartition request, Consumer<Response> responder) {
        Command begin = new Command.BeginUnsealing(request.root(), request.position());
        Runnable proposal = () -> proposer.proposeStep(request, request.root(), begin, responder);
        ArcReplica replica = replicas.find(request.arcId());
        if (replica != null && isCoordinating(replica)) {
            replica.await(() -> !isCoordinating(replica), context.getNanos() + TRANSACTION_TIMEOUT_NANOS, proposal);
        } else {
            proposal.run();
        }
    }

    private static boolean isCoordinating(ArcReplica replica) {
        ArcStateMachine machine = replica.findMachine();
        return machine != null
                && replica.getRaft().isLeader()
                && machine.getTransactions().coordinated() != null;
    }
}
