package io.arcstore.node.legacy;

import io.arcstore.model.Position;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.crossarc.PartitionRouter;
import io.arcstore.node.crossarc.StepProposer;
import io.arcstore.node.replica.ErrorResponses;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.replica.ResultEviction;
import io.arcstore.node.write.LegacyPath;
import io.arcstore.node.write.WriteAttempt;
import io.arcstore.node.write.WriteServices;
import io.arcstore.protocol.PartitionRequest;
import io.arcstore.protocol.Response;
import java.util.function.Consumer;

/** The entry points of this package. */
public final class LegacyService implements LegacyPath {
    private final Participant participant;
    private final Unsealer unsealer;
    private final LockResolver lockResolver;
    private final TransactionCoordinator coordinator;
    private final LegacyWrite.Services services;

    public LegacyService(NodeContext context, ReplicaRegistry replicas, PartitionRouter router) {
        ErrorResponses errorResponses = new ErrorResponses(context, replicas);
        StepProposer proposer = new StepProposer(replicas, errorResponses);
        PendingFinishes pendingFinishes = new PendingFinishes(context, router);
        participant = new Participant(context, proposer, errorResponses);
        unsealer = new Unsealer(context, replicas, router, proposer);
        lockResolver = new LockResolver(context, replicas, unsealer);
        coordinator = new TransactionCoordinator(context, replicas, router, pendingFinishes);
        TransactionGroups groups = new TransactionGroups(
                context.scheduler(),
                () -> ResultEviction.getResultTimeMillis(context.topology(), context.scheduler()),
                coordinator);
        services = new LegacyWrite.Services(groups, pendingFinishes, new KeyAdmission(context, replicas));
    }

    @Override
    public Write createWrite(
            WriteServices writeServices, Consumer<WriteAttempt> changeSetStarter, WriteAttempt attempt) {
        return new LegacyWrite(writeServices, services, changeSetStarter, attempt);
    }

    @Override
    public void requestUnsealing(long arcId, Position root, Position position) {
        unsealer.requestUnsealing(arcId, root, position);
    }

    /** Returns false if {@code request} is no step of this protocol. */
    public boolean tryServeRequest(PartitionRequest request, Consumer<Response> responder) {
        switch (request) {
            case PartitionRequest.PrepareParticipant prepare -> participant.onPrepare(prepare, responder);
            case PartitionRequest.FinishParticipant finish -> participant.onFinish(finish, responder);
            case PartitionRequest.UnsealPartition unseal -> unsealer.onRequest(unseal, responder);
            default -> {
                return false;
            }
        }
        return true;
    }

    /** Reports a new leadership or an applied transaction step. */
    public void onArcChanged(long arcId) {
        coordinator.onArcChanged(arcId);
    }

    public void runMaintenance() {
        lockResolver.runMaintenance();
    }
}
