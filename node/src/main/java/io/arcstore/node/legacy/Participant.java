package io.arcstore.node.legacy;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Extent;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.crossarc.StepProposer;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ErrorResponses;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Command;
import io.arcstore.node.state.Outcome;
import io.arcstore.node.state.Transactions;
import io.arcstore.node.write.DiskAdmission;
import io.arcstore.protocol.PartitionRequest;
import io.arcstore.protocol.PrepareResult;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.TransactionId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Proposes the steps of a transaction to the log of one participant. */
final class Participant {
    /** Shorter than the timeout of the coordinator's call. */
    private static final long VOTE_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final NodeContext context;
    private final StepProposer proposer;
    private final ErrorResponses errorResponses;

    /** The prepares that are in a log but not applied. The coordinator repeats them, and each can have 16 MiB. */
    private final Map<PrepareKey, PendingPrepare> pendingPrepares = new HashMap<>();

    private record PrepareKey(long arcId, TransactionId id, Extent extent) {}

    private static final class PendingPrepare {
        @Nullable
        Outcome outcome;
    }

    Participant(NodeContext context, StepProposer proposer, ErrorResponses errorResponses) {
        this.context = context;
        this.proposer = proposer;
        this.errorResponses = errorResponses;
    }

    void onPrepare(PartitionRequest.PrepareParticipant request, Consumer<Response> responder) {
        ArcReplica replica = proposer.findProposer(request, request.id().root(), responder);
        if (replica != null) {
            prepareOnce(
                    replica,
                    new Command.PrepareTransaction(
                            request.id(),
                            request.extent(),
                            request.writes(),
                            request.keys(),
                            /* abortsEarlier= */ true),
                    responder);
        }
    }

    void onFinish(PartitionRequest.FinishParticipant request, Consumer<Response> responder) {
        proposer.proposeStep(
                request,
                request.id().root(),
                new Command.FinishTransaction(request.id(), request.extent(), request.decision()),
                responder);
    }

    private void prepareOnce(ArcReplica replica, Command.PrepareTransaction prepare, Consumer<Response> responder) {
        ArcStateMachine machine = Objects.requireNonNull(replica.findMachine());
        Transactions.Prepared prepared = machine.getTransactions().prepared();
        PrepareKey key = new PrepareKey(replica.getArcId(), prepare.id(), prepare.extent());
        if (prepared != null
                && prepared.id().equals(key.id())
                && machine.getArc().extent().equals(key.extent())) {
            sendVote(replica, key.id(), new Outcome.Voted(prepared.prepareResult()), responder);
        } else if (prepare.writes().isEmpty() && !pendingPrepares.containsKey(key)) {
            responder.accept(Response.ErrorResponse.of(
                    ErrorCode.NOT_FOUND, "the leader of arc " + key.arcId() + " has changed"));
        } else if (prepare.writes().stream().anyMatch(machine.getDamage()::preventsApplying)) {
            replica.recordDamageRefusal();
            responder.accept(errorResponses.createDamaged(key.arcId()));
        } else if (!pendingPrepares.containsKey(key)
                && DiskAdmission.isAnyDiskFull(context, machine.getArc())
                && prepare.writes().stream().anyMatch(DiskAdmission::addsData)) {
            responder.accept(
                    proposer.createResponse(key.arcId(), key.id().root(), DiskAdmission.createRefusal(key.arcId())));
        } else {
            PendingPrepare pending = proposeUnlessPending(replica, key, prepare);
            // The callback must not retain the mutations.
            replica.await(() -> pending.outcome != null, context.getNanos() + VOTE_WAIT_NANOS, () -> {
                if (pending.outcome == null) {
                    responder.accept(
                            proposer.createResponse(key.arcId(), key.id().root(), describeDelay(replica)));
                } else {
                    sendVote(replica, key.id(), pending.outcome, responder);
                }
            });
        }
    }

    private PendingPrepare proposeUnlessPending(
            ArcReplica replica, PrepareKey key, Command.PrepareTransaction prepare) {
        PendingPrepare created = new PendingPrepare();
        PendingPrepare existing = pendingPrepares.putIfAbsent(key, created);
        if (existing != null) {
            return existing;
        }
        replica.propose(prepare.id().root().getRootHash(), prepare, outcome -> {
            pendingPrepares.remove(key);
            created.outcome = outcome;
        });
        return created;
    }

    /** Without a vote, {@link Response.Done} tells the coordinator that the participant is evaluating, and so worth waiting for. */
    private static Outcome describeDelay(ArcReplica replica) {
        return replica.isApplyingLargeEntry()
                ? new Outcome.Completed()
                : new Outcome.Refused(ErrorCode.UNAVAILABLE, "arc " + replica.getArcId() + " has not voted yet", false);
    }

    /** The vote names only the first failed write. Each further one with a used key would need a transaction of its own. */
    private void sendVote(ArcReplica replica, TransactionId id, Outcome outcome, Consumer<Response> responder) {
        ArcStateMachine machine = replica.findMachine();
        Transactions.Prepared prepared =
                machine == null ? null : machine.getTransactions().prepared();
        List<PrepareResult.Failure> keyFailures =
                machine != null && prepared != null && prepared.id().equals(id)
                        ? machine.getResults().listKeyFailures(prepared.keys())
                        : List.of();
        replica.confirmOutcome(
                outcome,
                confirmed -> responder.accept(
                        confirmed instanceof Outcome.Voted voted
                                ? new Response.PrepareResponse(voted.prepareResult(), keyFailures)
                                : proposer.createResponse(replica.getArcId(), id.root(), confirmed)));
    }
}
