package io.arcstore.node.transaction;

import io.arcstore.model.Arc;
import io.arcstore.node.core.LazyTimeouts;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.crossarc.PartitionRouter;
import io.arcstore.node.evaluation.ArcLeader;
import io.arcstore.node.port.ReplyChannel;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.topology.PositionCheck;
import io.arcstore.node.write.Arrival;
import io.arcstore.node.write.WriteAttempt;
import io.arcstore.node.write.WriteServices;
import io.arcstore.protocol.CommitRequest;
import io.arcstore.protocol.CommitResponse;
import io.arcstore.protocol.Response;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The entry points of this package. */
public final class CommitService {
    private final CommitServices services;
    private final Map<Long, LeaderTransactions> transactionsByArcId = new HashMap<>();

    public CommitService(WriteServices writes, PartitionRouter router, PositionCheck positionCheck) {
        NodeContext context = writes.context();
        TransactionMemory memory = new TransactionMemory(
                writes.replicas(),
                context.scheduler(),
                context.options().memory().getOpenTransactionBytes());
        this.services = new CommitServices(
                writes,
                router,
                positionCheck,
                memory,
                new ResultMemory(context.options().memory().getOpenTransactionBytes()),
                new StepSender(context, router),
                new LazyTimeouts(context.scheduler()));
    }

    /** Decides a valid write that can span arcs. */
    public void startTransaction(WriteAttempt attempt) {
        ArcLeader leader = services.writes().findLeaderOrRefuse(attempt);
        if (leader == null) {
            return;
        }
        LeaderTransactions transactions = getTransactions(leader);
        boolean isAdmitted = transactions.admission.submitTask(endTurn ->
                Decider.startAttempt(transactions, attempt.withResponder(response -> {
                    endTurn.run();
                    attempt.responder().accept(response);
                })));
        if (!isAdmitted) {
            attempt.responder()
                    .accept(services.writes()
                            .errorResponses()
                            .createOverloaded(attempt.write().arcId()));
        }
    }

    /** Returns whether {@link #startTransaction} would refuse a write of the arc as overloaded. */
    public boolean isDeciderFull(long arcId) {
        LeaderTransactions transactions = transactionsByArcId.get(arcId);
        return transactions != null && !transactions.admission.hasQueueCapacity();
    }

    public void onRequest(CommitRequest request, ReplyChannel channel, Consumer<Response> responder) {
        WriteServices writes = services.writes();
        ArcLeader leader = findLeader(request.arcId());
        if (request instanceof CommitRequest.StepGroup group) {
            if (leader == null) {
                responder.accept(writes.errorResponses()
                        .createNotOwner(group.arcId(), group.address().position(), "does not lead"));
            } else {
                services.steps().forwardGroup(group, responder);
            }
            return;
        }
        if (leader == null) {
            relayRequest(request, responder);
            return;
        }
        LeaderTransactions transactions = getTransactions(leader);
        StepCall call = new StepCall(
                transactions, request.address(), Arrival.ofStep(writes.context().getNanos(), channel), responder);
        leader.submitPart(
                switch (request) {
                    case CommitRequest.Prepare prepare -> new PrepareStep(call, prepare);
                    case CommitRequest.Finish finish -> new FinishStep(call, finish);
                    case CommitRequest.UpdateEntry update -> new EntryStep(call, update);
                    case CommitRequest.ProbeDocument probe -> new ProbeStep(call, probe);
                    case CommitRequest.Abort abort -> new RowStep(call, step -> step.abortIntent(abort.intentId()));
                    case CommitRequest.Forget forget ->
                        new RowStep(call, step -> step.forgetCommits(List.of(forget.intentId())));
                    case CommitRequest.QueryIntent query ->
                        new RowStep(call, step -> step.reportStatus(query.attemptId(), query.intentId()));
                    case CommitRequest.AwaitFinish await ->
                        new RowStep(call, step -> step.awaitFinish(await.attemptId()));
                    case CommitRequest.StepGroup _ ->
                        throw new IllegalStateException("a StepGroup is no step of arc " + request.arcId());
                });
    }

    /** Takes note of a change of the leadership, or of an applied entry that is no change set. The first entry of each term is one. */
    public void onArcChanged(long arcId) {
        transactionsByArcId.computeIfPresent(arcId, (_, known) -> known.leader.isLeading() ? known : null);
        ArcReplica replica = services.writes().replicas().find(arcId);
        ArcStateMachine machine = replica == null ? null : replica.findMachine();
        if (machine != null && !machine.getTransactionRows().isEmpty()) {
            // The replica is in the middle of its own work.
            services.scheduler().defer(() -> {
                ArcLeader leader = findLeader(arcId);
                if (leader != null) {
                    getTransactions(leader).resumeRows();
                }
            });
        }
    }

    /** The answer names the leader, since the caller would otherwise send all further steps here. */
    private void relayRequest(CommitRequest request, Consumer<Response> responder) {
        ArcReplica replica = services.writes().replicas().find(request.arcId());
        String leaderId = replica == null ? null : replica.getRaft().getLeaderId();
        services.writes()
                .errorResponses()
                .relayOrRefuse(
                        request.arcId(),
                        request.address().position(),
                        request,
                        response -> responder.accept(
                                leaderId == null
                                                || response instanceof Response.ErrorResponse
                                                || response instanceof CommitResponse.Relayed
                                        ? response
                                        : new CommitResponse.Relayed(leaderId, response)));
    }

    private @Nullable ArcLeader findLeader(long arcId) {
        ArcReplica replica =
                arcId == Arc.CONTROLLER_ID ? null : services.writes().replicas().find(arcId);
        return replica == null ? null : services.writes().leaders().findLeader(replica);
    }

    private LeaderTransactions getTransactions(ArcLeader leader) {
        return transactionsByArcId.compute(
                leader.getReplica().getArcId(),
                (_, known) -> known != null && known.leader.equals(leader)
                        ? known
                        : new LeaderTransactions(services, leader));
    }
}
