package io.arcstore.node.legacy;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Extent;
import io.arcstore.model.Feature;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.crossarc.PartitionRouter;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.replica.ResultEviction;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Command;
import io.arcstore.node.state.MutationEvaluator;
import io.arcstore.node.state.Outcome;
import io.arcstore.node.state.Transactions;
import io.arcstore.node.write.DiskAdmission;
import io.arcstore.protocol.Decision;
import io.arcstore.protocol.Mutation;
import io.arcstore.protocol.PartitionRequest;
import io.arcstore.protocol.PrepareResult;
import io.arcstore.protocol.RequestId;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.TransactionKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Takes the open transaction of a coordinator arc through two-phase commit, on its leader. The
 * next step always follows from the applied log, so a new leader continues from there.
 *
 * <p>A write is ordered among those of its partitions only by the decision. So it commits only if that is proposed before its deadline. A new
 * leader knows no deadline, and aborts without a result, after which a retry starts another transaction.
 */
final class TransactionCoordinator {
    /** After this time without all votes, the transaction aborts, which unlocks the participants that have voted. */
    private static final long PREPARE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Applies instead while every missing vote is being evaluated. Merging the largest patches takes seconds. */
    private static final long EVALUATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** After this time, an unanswered finish goes to {@link PendingFinishes} and the transaction closes. */
    private static final long FINISH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final NodeContext context;
    private final ReplicaRegistry replicas;
    private final PartitionRouter router;
    private final PendingFinishes pendingFinishes;
    private final Map<Long, Map<RequestId, BooleanSupplier>> expiryChecksByArcId = new HashMap<>();

    /** The coordinator arcs that have a step in progress. */
    private final Set<Long> activeArcIds = new HashSet<>();

    TransactionCoordinator(
            NodeContext context, ReplicaRegistry replicas, PartitionRouter router, PendingFinishes pendingFinishes) {
        this.context = context;
        this.replicas = replicas;
        this.router = router;
        this.pendingFinishes = pendingFinishes;
    }

    void setExpiryChecks(long arcId, Map<RequestId, BooleanSupplier> expiryChecks) {
        expiryChecksByArcId.put(arcId, expiryChecks);
    }

    void onArcChanged(long arcId) {
        ArcReplica replica = replicas.find(arcId);
        ArcStateMachine machine = replica == null ? null : replica.findMachine();
        if (replica == null || !replica.getRaft().isLeader()) {
            expiryChecksByArcId.remove(arcId);
        }
        if (replica == null || machine == null || !replica.getRaft().isEstablishedLeader()) {
            return;
        }
        Transactions.Coordinated transaction = machine.getTransactions().coordinated();
        if (transaction != null && activeArcIds.add(arcId)) {
            context.scheduler().defer(new Phase(replica, machine, transaction)::startPhase);
        }
    }

    /** Prepares and decides, or finishes and forgets. */
    private final class Phase {
        private final ArcReplica replica;
        private final ArcStateMachine machine;
        private final Transactions.Coordinated transaction;

        /** The coordinator arc does not split while the transaction is open. */
        private final Extent coordinatorExtent;

        private final long startNanos = context.getNanos();

        /** The participants that are known to have the mutations, so that a repeated request omits them. */
        private final Set<Extent> informedExtents = new HashSet<>();

        /** The participants that have acknowledged their {@link Transactions#unfinishedCommits}. */
        private final Set<Extent> finishedExtents = new HashSet<>();

        private final Set<Extent> preparedExtents = new LinkedHashSet<>();

        Phase(ArcReplica replica, ArcStateMachine machine, Transactions.Coordinated transaction) {
            this.replica = replica;
            this.machine = machine;
            this.transaction = transaction;
            this.coordinatorExtent = machine.getArc().extent();
        }

        /** No participant may learn a decision before the log has the outcome on which it rests. */
        void startPhase() {
            if (!transaction.isDecided()) {
                callParticipants();
                return;
            }
            replica.confirmOutcome(new Outcome.Completed(), outcome -> {
                if (outcome instanceof Outcome.Completed) {
                    callParticipants();
                } else {
                    endPhase();
                }
            });
        }

        private void callParticipants() {
            if (!transaction.isDecided() && countUnexpiredWrites() == 0) {
                continuePhase(/* isComplete= */ true, () -> proposeDecision(createExpiryVote(0), List.of()));
                return;
            }
            router.learnSplit(machine);
            List<Arc> participants = router.findPartitions(transaction.id().root());
            // A deposed leader must not prepare a participant that was split from the coordinator arc after the
            // transaction was
            // over.
            if (participants == null
                    || participants.stream()
                            .noneMatch(participant -> participant.extent().equals(coordinatorExtent))) {
                continuePhase(
                        !transaction.isDecided() && hasElapsed(PREPARE_TIMEOUT_NANOS),
                        () -> proposeDecision(
                                createAbortVote("the participants of the root are not known"), List.of()));
                return;
            }
            List<PartitionRequest> requests = participants.stream()
                    .filter(participant -> !participant.extent().equals(coordinatorExtent))
                    .filter(participant ->
                            listWritesBefore(participant.extent()).size()
                                    < transaction.writes().size())
                    .map(this::createRequest)
                    .toList();
            router.callPartitions(transaction.id().root(), requests, responses -> {
                if (transaction.isDecided()) {
                    onFinishResponses(requests, responses);
                    return;
                }
                informedExtents.clear();
                for (int index = 0; index < requests.size(); index++) {
                    recordProgress(requests.get(index), responses.get(index));
                }
                onVotes(requests.stream().map(PartitionRequest::extent).toList(), responses);
            });
        }

        private void recordProgress(PartitionRequest request, Response response) {
            if (!(response instanceof Response.ErrorResponse)) {
                (request instanceof PartitionRequest.FinishParticipant ? finishedExtents : informedExtents)
                        .add(request.extent());
            }
            if (response instanceof Response.PrepareResponse) {
                preparedExtents.add(request.extent());
            }
        }

        /** Returns the writes before the first one that addresses {@code extent}. */
        private List<List<Mutation>> listWritesBefore(Extent extent) {
            return transaction.getMutations().stream()
                    .takeWhile(mutations -> !Transactions.isAddressed(extent, mutations))
                    .toList();
        }

        /** Turns a refusal of all writes by the participant with {@code extent} into a failure of the first one that addresses it. */
        private PrepareResult attributeRefusal(PrepareResult vote, Extent extent) {
            PrepareResult.Failure failure = vote.failure();
            if (failure == null || failure.mutationIndex() >= 0 || failure.code() == ErrorCode.OUTCOME_UNKNOWN) {
                return vote;
            }
            int mutationIndex = countMutations(listWritesBefore(extent));
            return new PrepareResult(
                    vote.lastVersion(), new PrepareResult.Failure(mutationIndex, failure.code(), failure.message()));
        }

        /** Returns every write that the fence or a full disk of {@code extent} refuses, so that none needs a transaction of its own. */
        private List<Command.WriteRefusal> listRefusals(PrepareResult vote, Extent extent) {
            PrepareResult.Failure failure = vote.failure();
            if (failure == null || (failure.code() != ErrorCode.DRAINING && failure.code() != ErrorCode.DISK_FULL)) {
                return List.of();
            }
            List<List<Mutation>> writes = transaction.getMutations();
            List<List<Mutation>> participantWrites = ParticipantWrites.selectWrites(writes, extent);
            IntStream writeIndexes = failure.code() == ErrorCode.DRAINING
                    ? IntStream.range(0, writes.size())
                            .filter(index -> Transactions.isAddressed(extent, writes.get(index)))
                    : IntStream.range(0, participantWrites.size())
                            .filter(index -> DiskAdmission.addsData(participantWrites.get(index)));
            return writeIndexes
                    .mapToObj(index -> new Command.WriteRefusal(index, failure))
                    .toList();
        }

        private PartitionRequest createRequest(Arc participant) {
            Decision decision = transaction.decision();
            if (decision != null) {
                // A participant that no committed write addresses aborts, since it may have refused to evaluate them.
                boolean isCommitted = listWritesBefore(participant.extent()).size() < decision.committedCount();
                return new PartitionRequest.FinishParticipant(
                        participant.id(),
                        participant.extent(),
                        transaction.id(),
                        isCommitted ? decision : new Decision(0, decision.firstVersion()));
            }
            // A prepare would abort the earlier transaction.
            for (Transactions.UnfinishedCommit commit :
                    machine.getTransactions().unfinishedCommits()) {
                if (commit.extent().equals(participant.extent()) && !finishedExtents.contains(commit.extent())) {
                    return new PartitionRequest.FinishParticipant(
                            participant.id(), commit.extent(), commit.id(), commit.decision());
                }
            }
            if (informedExtents.contains(participant.extent())) {
                return new PartitionRequest.PrepareParticipant(
                        participant.id(), participant.extent(), transaction.id(), List.of(), List.of());
            }
            return new PartitionRequest.PrepareParticipant(
                    participant.id(),
                    participant.extent(),
                    transaction.id(),
                    ParticipantWrites.selectWrites(transaction.getMutations(), participant.extent()),
                    TransactionKey.listKeys(transaction.writes(), participant.extent()));
        }

        private void onVotes(List<Extent> extents, List<Response> responses) {
            PrepareResult prepareResult = new PrepareResult(0, null);
            List<Command.WriteRefusal> refusals = new ArrayList<>();
            boolean isComplete = true;
            long timeoutNanos = EVALUATION_TIMEOUT_NANOS;
            for (int index = 0; index < responses.size(); index++) {
                Response response = responses.get(index);
                if (response instanceof Response.PrepareResponse result) {
                    prepareResult = prepareResult.combine(attributeRefusal(result.prepareResult(), extents.get(index)));
                    refusals.addAll(listRefusals(result.prepareResult(), extents.get(index)));
                    result.keyFailures()
                            .forEach(failure -> refusals.add(new Command.WriteRefusal(
                                    MutationEvaluator.countValidWrites(transaction.getMutations(), failure), failure)));
                } else if (response instanceof Response.ErrorResponse refusal
                        && (refusal.code() == ErrorCode.DATA_DAMAGED || refusal.code() == ErrorCode.DISK_FULL)) {
                    // A retry brings back neither lost documents nor disk space, so these refusals count as votes.
                    prepareResult =
                            prepareResult.combine(attributeRefusal(createAbortVote(refusal), extents.get(index)));
                    refusals.addAll(listRefusals(createAbortVote(refusal), extents.get(index)));
                } else if (response instanceof Response.ErrorResponse errorResponse) {
                    prepareResult =
                            prepareResult.combine(attributeRefusal(createAbortVote(errorResponse), extents.get(index)));
                    isComplete = false;
                    timeoutNanos = PREPARE_TIMEOUT_NANOS;
                } else {
                    prepareResult = prepareResult.combine(attributeRefusal(
                            createAbortVote("a participant has not finished evaluating it"), extents.get(index)));
                    isComplete = false;
                }
            }
            PrepareResult votes = prepareResult;
            continuePhase(isComplete || hasElapsed(timeoutNanos), () -> proposeDecision(votes, refusals));
        }

        /** A new leader may know only the parent of a prepared participant, so it defers a commit only for an extent that has voted. */
        private void onFinishResponses(List<PartitionRequest> requests, List<Response> responses) {
            List<PartitionRequest.FinishParticipant> unanswered = IntStream.range(0, requests.size())
                    .filter(index -> responses.get(index) instanceof Response.ErrorResponse)
                    .mapToObj(index -> (PartitionRequest.FinishParticipant) requests.get(index))
                    .toList();
            List<Extent> unfinishedExtents = unanswered.stream()
                    .filter(finish -> finish.decision().committedCount() > 0)
                    .map(PartitionRequest::extent)
                    .toList();
            boolean canClose = hasElapsed(FINISH_TIMEOUT_NANOS)
                    && transaction.preparedExtents().containsAll(unfinishedExtents);
            continuePhase(unanswered.isEmpty() || canClose, () -> {
                unanswered.forEach(finish -> pendingFinishes.addFinish(replica, finish));
                proposeCommand(new Command.ForgetTransaction(transaction.id(), unfinishedExtents));
            });
        }

        /** Runs {@code proposal} if {@code isComplete}, and otherwise calls the participants again. */
        private void continuePhase(boolean isComplete, Runnable proposal) {
            if (!replica.getRaft().isLeader() || isSuperseded()) {
                endPhase();
            } else if (isComplete && replica.getRaft().canPropose()) {
                proposal.run();
            } else {
                context.scheduler().schedule(RETRY_NANOS, this::callParticipants);
            }
        }

        private void proposeDecision(PrepareResult votes, List<Command.WriteRefusal> refusals) {
            int unexpiredCount = countUnexpiredWrites();
            PrepareResult prepareResult = unexpiredCount < transaction.writes().size()
                    ? votes.combine(createExpiryVote(unexpiredCount))
                    : votes;
            context.counters()
                    .add(Counter.CROSS_ARC_WRITES, transaction.writes().size());
            context.counters().increment(Counter.CROSS_ARC_TRANSACTIONS);
            proposeCommand(new Command.DecideTransaction(
                    transaction.id(),
                    ResultEviction.getResultTimeMillis(context.topology(), context.scheduler()),
                    prepareResult,
                    unexpiredCount == 0
                            || isAttributedByRefusals(prepareResult, refusals)
                            || isRetriedWithChangeSets(prepareResult),
                    List.copyOf(preparedExtents),
                    refusals));
        }

        /** A participant that has switched to change sets refuses the transaction, and the retry takes the new protocol. */
        private boolean isRetriedWithChangeSets(PrepareResult prepareResult) {
            PrepareResult.Failure failure = prepareResult.failure();
            return failure != null
                    && failure.code() == ErrorCode.UNAVAILABLE
                    && context.topology().isEnabled(Feature.CHANGE_SETS);
        }

        /** A full participant aborts the first write that addresses it, but DISK_FULL is the result only of the writes in {@code refusals}. */
        private boolean isAttributedByRefusals(PrepareResult prepareResult, List<Command.WriteRefusal> refusals) {
            PrepareResult.Failure failure = prepareResult.failure();
            return failure != null && failure.code() == ErrorCode.DISK_FULL && !refusals.isEmpty();
        }

        private PrepareResult createExpiryVote(int writeIndex) {
            return new PrepareResult(
                    0,
                    new PrepareResult.Failure(
                            countMutations(transaction.getMutations().subList(0, writeIndex)),
                            ErrorCode.UNAVAILABLE,
                            "the deadline of the write passed before its partitions had voted"));
        }

        private boolean hasElapsed(long durationNanos) {
            return context.getNanos() - startNanos >= durationNanos;
        }

        /** Returns the number of writes before the first whose call may have ended. Checks overwrite nothing, and so never expire. */
        private int countUnexpiredWrites() {
            Map<RequestId, BooleanSupplier> expiryChecks =
                    expiryChecksByArcId.getOrDefault(replica.getArcId(), Map.of());
            return (int) transaction.writes().stream()
                    .takeWhile(write ->
                            !expiryChecks.getOrDefault(write.id(), () -> true).getAsBoolean()
                                    || write.mutations().stream()
                                            .allMatch(mutation -> mutation.kind() == Mutation.Kind.CHECK))
                    .count();
        }

        /** A new leader can start a phase before it has applied the entries in which its predecessor completed it. */
        private boolean isSuperseded() {
            Transactions.Coordinated current = machine.getTransactions().coordinated();
            return current == null
                    || !current.id().equals(transaction.id())
                    || current.isDecided() != transaction.isDecided();
        }

        private void proposeCommand(Command command) {
            replica.propose(transaction.id().root().getRootHash(), command, outcome -> endPhase());
        }

        private void endPhase() {
            activeArcIds.remove(replica.getArcId());
            onArcChanged(replica.getArcId());
        }
    }

    private static int countMutations(List<List<Mutation>> writes) {
        return writes.stream().mapToInt(List::size).sum();
    }

    private static PrepareResult createAbortVote(Response.ErrorResponse refusal) {
        return refusal.code() == ErrorCode.DISK_FULL
                ? new PrepareResult(0, new PrepareResult.Failure(-1, refusal.code(), refusal.message()))
                : createAbortVote(refusal.message());
    }

    private static PrepareResult createAbortVote(String reason) {
        return new PrepareResult(
                0, new PrepareResult.Failure(-1, ErrorCode.UNAVAILABLE, "the write was aborted: " + reason));
    }
}
