package io.arcstore.node.crossarc;

import io.arcstore.model.Position;
import io.arcstore.node.core.NodeContext;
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
 * the put repeats the request for as long as it waits.
 */
final class Unsealer {
    /** The time that a transaction gets to complete before its partition may request another. */
    private static final long REQUEST_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final long TRANSACTION_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final NodeContext context;
    private final ReplicaRegistry replicas;
    private final PartitionRouter router;
    private final Participant participant;
    private final Set<Long> requestingArcIds = new HashSet<>();

    Unsealer(NodeContext context, ReplicaRegistry replicas, PartitionRouter router, Participant participant) {
        this.context = context;
        this.replicas = replicas;
        this.router = router;
        this.participant = participant;
    }

    /** On the leader of the partition {@code arcId}: asks the coordinator arc for the transaction. */
    void requestUnsealing(long arcId, Position root, Position position) {
        if (requestingArcIds.add(arcId)) {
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
        Runnable proposal = () -> participant.proposeStep(request.arcId(), request.root(), request, begin, responder);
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
