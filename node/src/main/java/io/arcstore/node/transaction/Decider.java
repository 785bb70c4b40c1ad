package io.arcstore.node.transaction;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.History;
import io.arcstore.model.Position;
import io.arcstore.model.RootDepths;
import io.arcstore.node.change.TransactionRow;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.crossarc.PartitionRouter;
import io.arcstore.node.evaluation.ArcLeader;
import io.arcstore.node.evaluation.Evaluation;
import io.arcstore.node.state.IdempotencyRow;
import io.arcstore.node.state.Outcome;
import io.arcstore.node.write.DecidingPart;
import io.arcstore.node.write.WriteAttempt;
import io.arcstore.node.write.WriteServices;
import io.arcstore.protocol.ArcPosition;
import io.arcstore.protocol.CommitRequest;
import io.arcstore.protocol.CommitResponse;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.SignedPosition;
import io.arcstore.protocol.write.PartAddress;
import io.arcstore.protocol.write.Statement;
import io.arcstore.protocol.write.TransactionAttempt;
import io.arcstore.protocol.write.WriteResult;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of a request that can span arcs, at the leader of its decider. It prepares the other parts, then evaluates its own, and
 * decides in one entry. Its own part takes no lock, so the increments of its counter pipeline like those of plain writes.
 *
 * <p>A failover before that entry is committed aborts the attempt, because only this object can commit it. After it, the commit row has
 * all that the {@link CommitFinisher} of any leader needs.
 */
final class Decider extends DecidingPart implements VoteCollector.Listener {
    private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(32);

    /** An attempt gets this fraction of the age of its call for the votes, even if it starts late, as it does after a failover. */
    private static final int VOTE_TIMEOUT_DIVISOR = 8;

    /** Above the timeout of the call that gets a vote. */
    private static final long MAX_SCHEDULED_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** A large request restarts here for longer, 4 s at the maximum size, because its client's retry is uploaded and validated again. */
    private static final long RESTART_NANOS_PER_BYTE = 250;

    /** A predecessor can itself wait for this attempt in another arc. */
    private static final long MAX_PREDECESSOR_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final LeaderTransactions transactions;
    private final WriteAttempt request;
    private final PartPlan ownPart;
    private final TransactionAttempt attempt;
    private final long backoffNanos;

    /** The refusal if the client's time ends during this attempt. */
    private final ErrorCode timeoutCode;

    private @Nullable VoteCollector votes;

    /** Whether a commit row is proposed, so that only a decider that is current may abort the intents. */
    private boolean mayBeCommitted;

    /**
     * Whether its own part is likely to fail, and is therefore evaluated once before the others are prepared. That part must have the
     * idempotency key, because the result of a repetition overrides any refusal.
     */
    private boolean isFailureLikely;

    /** Continues the attempt while it waits for a predecessor. */
    private @Nullable Runnable predecessorListener;

    private Decider(
            LeaderTransactions transactions, WriteAttempt request, PartPlan ownPart, @Nullable Restart restart) {
        super(
                transactions.services.writes(),
                transactions.leader,
                request,
                ownPart.statements(),
                ownPart.hasFirstStatement());
        this.transactions = transactions;
        this.request = request;
        this.ownPart = ownPart;
        this.attempt = new TransactionAttempt(
                transactions.services.createId(),
                ownPart.primary(),
                restart == null ? getStartStamp() : restart.startStamp());
        this.isFailureLikely = ownPart.hasFirstStatement() && transactions.recentFailures.contains(ownPart.primary());
        this.backoffNanos = restart == null ? MIN_BACKOFF_NANOS : restart.backoffNanos();
        this.timeoutCode = restart == null ? ErrorCode.UNAVAILABLE : restart.finalCode();
    }

    /** What an attempt inherits from the one before. */
    private record Restart(long startStamp, long backoffNanos, ErrorCode finalCode) {}

    static void startAttempt(LeaderTransactions transactions, WriteAttempt request) {
        startAttempt(transactions, request, null);
    }

    private static void startAttempt(LeaderTransactions transactions, WriteAttempt request, @Nullable Restart restart) {
        ArcLeader leader = transactions.leader;
        PartPlan ownPart = PartPlan.planDecider(
                request.write(), request.statements(), leader.getMachine().getArc(), getRootDepths(transactions));
        leader.submitPart(new Decider(transactions, request, ownPart, restart));
    }

    /** Another attempt of the same request would conflict with the running one, whose result it needs anyway. */
    @Override
    protected boolean mustWait() {
        return super.mustWait() || (votes == null && transactions.isRequestRunning(write.id()));
    }

    @Override
    protected boolean admitOtherParts() {
        if (!machine.getArc().extent().equals(ownPart.arc().extent())) {
            restartRequest(ErrorCode.UNAVAILABLE, "arc " + write.arcId() + " has been split");
            return false;
        }
        if (votes != null) {
            return votes.isComplete();
        }
        if (isFailureLikely) {
            return true;
        }
        PartitionRouter router = transactions.services.router();
        router.learnSplit(machine);
        List<PartPlan> parts =
                PartPlan.planOthers(write, request.statements(), ownPart, getRootDepths(transactions), router);
        if (parts == null) {
            restartRequest(
                    ErrorCode.UNAVAILABLE, "arc " + write.arcId() + " does not know all arcs of the transaction yet");
        } else if (!transactions.services.memory().admitRow(transactions.getRows(), 0, attempt.id())) {
            refuseAsOverloaded();
        } else {
            transactions.addAttempt(attempt.id(), write.id());
            votes = new VoteCollector(transactions.services, attempt, parts, this);
            scheduleVoteTimeout(votes);
            VoteCollector started = votes;
            transactions.services.steps().sendTogether(getRootHash(), () -> started.sendPrepares(write));
            return parts.isEmpty();
        }
        return false;
    }

    @Override
    public void onAllVotes() {
        // A chain is evaluated in its order, and so shares its loads from the store.
        if (!awaitPredecessors(DecisionOrder.Stage.EVALUATING, this::onAllVotes)) {
            transactions.order.advanceAttempt(attempt.id(), DecisionOrder.Stage.EVALUATING, null);
            submitAgain();
        }
    }

    @Override
    public void onOtherResponse(PartPlan part, Response response) {
        endAttempt();
        switch (response) {
            case CommitResponse.KeyResult key ->
                awaitKeyedRequest(
                        key.decider(),
                        key.attemptId(),
                        () -> sendRecordedOutcome(new Outcome.Applied(key.version()), key.results()));
            case CommitResponse.ReusedKey reused -> refuseAttempt(ErrorCode.INVALID_REQUEST, reused.message());
            case CommitResponse.MissingPosition _ ->
                sendResponse(new Response.PositionRefusal(
                        /* isApplied= */ false, part.arc().id()));
            case CommitResponse.Conflict conflict -> onLockConflict(conflict.message());
            case Response.ErrorResponse error
            when error.code() == ErrorCode.OVERLOADED || error.code() == ErrorCode.DATA_DAMAGED ->
                refuseAttempt(error.code(), error.message());
            case Response.ErrorResponse error -> restartRequest(ErrorCode.UNAVAILABLE, error.message());
            default ->
                throw new IllegalStateException("arc " + part.arc().id() + " answered a prepare with " + response);
        }
    }

    @Override
    protected void decideRequest(Evaluation evaluation) {
        VoteCollector allVotes = votes;
        if (evaluation instanceof Evaluation.Failure failure
                && ownPart.hasAllOperationsThrough(failure.operationIndex())) {
            transactions.recentFailures.add(ownPart.primary());
            if (allVotes == null) {
                commitFailure(new Outcome.Refused(failure.code(), failure.message(), true, failure.operationIndex()));
                return;
            }
        } else if (allVotes == null) {
            transactions.recentFailures.remove(ownPart.primary());
            isFailureLikely = false;
            submitAgain();
            return;
        }
        boolean isIndependentFailure = evaluation instanceof Evaluation.Failure own
                && allVotes.precedesSpeculation(ownPart.operationIndexes().get(own.operationIndex()));
        if (!isIndependentFailure && !admitPredecessors(allVotes)) {
            return;
        }
        if (evaluation instanceof Evaluation.Success success
                && allVotes.findFailure() == null
                && !admitEntryChanges(allVotes.listEntryChanges(success.changes()), attempt.id())) {
            return;
        }
        switch (evaluation) {
            case Evaluation.Success success -> allVotes.addResults(ownPart, success.results());
            case Evaluation.Failure failure ->
                allVotes.addFailure(ownPart, failure.code(), failure.message(), failure.operationIndex());
        }
        Outcome.Refused failure = allVotes.findFailure();
        if (failure != null) {
            commitFailure(failure);
        } else {
            commitRequest((Evaluation.Success) evaluation, allVotes);
        }
    }

    /** The intents end before the failure is committed, so that they delay other writers as little as possible. */
    @Override
    protected void commitFailure(Outcome.Refused refusal) {
        super.commitFailure(refusal);
        endAttempt();
    }

    /** The children of a split inherit all results, but each only its own commit rows. */
    @Override
    protected void awaitRecordedRequest(Runnable onVisible) {
        endAttempt();
        TransactionRow.Commit commit = transactions.getRows().findDecision(getRecordedId());
        if (!machine.getArc().extent().contains(write.getDeciderPosition())) {
            refuseAttempt(ErrorCode.STALE_EPOCH, "arc " + write.arcId() + " has been split");
        } else if (commit == null) {
            onVisible.run();
        } else {
            transactions.finisher.awaitFinish(commit, _ -> onVisible.run(), this::sendRefusal);
        }
    }

    @Override
    protected void awaitKeyedRequest(@Nullable Position decider, long attemptId, Runnable onVisible) {
        endAttempt();
        if (decider == null) {
            onVisible.run();
            return;
        }
        PartAddress address = PartAddress.ofPosition(decider);
        transactions.services.callPart(
                address, arcId -> new CommitRequest.AwaitFinish(arcId, address, attemptId), response -> {
                    if (response instanceof Response.ErrorResponse error) {
                        refuseAttempt(
                                ErrorCode.OUTCOME_UNKNOWN,
                                "an earlier request with the idempotency key has committed, but may not be visible yet: "
                                        + error.message());
                    } else {
                        onVisible.run();
                    }
                });
    }

    @Override
    protected boolean holdsOtherLocks() {
        return votes != null && votes.hasParts();
    }

    @Override
    protected int countWideParts() {
        return votes == null ? 0 : votes.countWideParts();
    }

    @Override
    protected void onLockConflict(String message) {
        restartRequest(ErrorCode.OVERLOADED, message);
    }

    @Override
    protected void sendResponse(Response response) {
        endAttempt();
        if (votes != null) {
            votes.releaseResults();
        }
        super.sendResponse(response);
    }

    /** Returns whether the commit rows of all predecessors are in the log. Otherwise this attempt waits or ends. */
    private boolean admitPredecessors(VoteCollector allVotes) {
        if (awaitPredecessors(DecisionOrder.Stage.PROPOSED, this::submitAgain)) {
            return false;
        }
        for (CommitResponse.Predecessor predecessor : allVotes.getPredecessors()) {
            TransactionRow.Commit commit = transactions.order.findCommit(predecessor);
            if (commit == null) {
                onLockConflict("another transaction on a counter of the write has been aborted");
                return false;
            }
            allVotes.raiseMaxVersion(commit.version());
        }
        return true;
    }

    /** Returns whether a predecessor is before {@code stage}. Then {@code continuation} runs later, or the attempt ends. */
    private boolean awaitPredecessors(DecisionOrder.Stage stage, Runnable continuation) {
        List<CommitResponse.Predecessor> predecessors =
                Objects.requireNonNull(votes).getPredecessors();
        if (predecessors.isEmpty()
                || !transactions.order.awaitStage(predecessors, stage, () -> endWait(continuation, continuation))) {
            return false;
        }
        predecessorListener = continuation;
        transactions
                .services
                .scheduler()
                .schedule(
                        MAX_PREDECESSOR_WAIT_NANOS,
                        () -> endWait(
                                continuation,
                                () -> onLockConflict(
                                        "another transaction on a counter of the write is still undecided")));
        return true;
    }

    private void endWait(Runnable listener, Runnable action) {
        if (listener.equals(predecessorListener)) {
            predecessorListener = null;
            action.run();
        }
    }

    private void commitRequest(Evaluation.Success success, VoteCollector allVotes) {
        boolean isWrite = Statement.hasWrite(request.statements());
        long version = Math.max(leader.getLastVersion(), allVotes.getMaxVersion()) + (isWrite ? 1 : 0);
        long timeMicros = leader.chooseTime(allVotes.getMaxTimeMicros() + 1);
        WriteResult result = WriteResult.assignVersion(version, allVotes.listResults());
        if (!isRecorded() || !allVotes.hasParts()) {
            // Without changes, the intents only had to hold their locks until now, and the answer aborts them.
            commitSuccess(success, result, timeMicros, null, () -> sendResult(result, List.of()));
            return;
        }
        boolean keepsResults = write.id().key() != null
                && !ownPart.hasFirstStatement()
                && WriteResult.countBytes(result.results()) <= IdempotencyRow.MAX_RESULT_BYTES;
        TransactionRow.Commit commit = new TransactionRow.Commit(
                attempt.id(),
                attempt,
                write.getDeciderPosition(),
                version,
                timeMicros,
                allVotes.listPreparedParts(),
                new TransactionRow.Decision(getRecordedId(), keepsResults ? result.results() : null));
        mayBeCommitted = true;
        transactions.order.advanceAttempt(attempt.id(), DecisionOrder.Stage.PROPOSED, commit);
        transactions.services.counters().increment(Counter.TRANSACTION_COMMITS);
        commitSuccess(success, result, timeMicros, commit, () -> {
            endAttempt();
            transactions.finisher.awaitFinish(commit, positions -> sendResult(result, positions), this::sendRefusal);
        });
    }

    /** The server signs the positions, as it does that of the decider. */
    private void sendResult(WriteResult result, List<ArcPosition> positions) {
        History history = services.context().topology().get().getHistory();
        sendResponse(services.createResult(replica, result)
                .withPartPositions(positions.stream()
                        .map(position -> new SignedPosition(position, history.epoch(), history.getRecoveryId(), ""))
                        .toList()));
    }

    /** The oldest request gets a contended lock, so without this timeout the commits of an overloaded root would end after their calls. */
    private void scheduleVoteTimeout(VoteCollector pendingVotes) {
        long remainingNanos = arrival.getRemainingWaitNanos(services.context().getNanos());
        if (remainingNanos > MAX_SCHEDULED_TIMEOUT_NANOS) {
            return;
        }
        long delayNanos = Math.max(remainingNanos, getMinVoteTimeoutNanos());
        transactions
                .services
                .timeouts()
                .scheduleTimeout(
                        delayNanos,
                        () -> !pendingVotes.isComplete() && transactions.isAttemptRunning(attempt.id()),
                        () -> {
                            endAttempt();
                            refuseAfterWait(timeoutCode, "the other arcs of the transaction did not vote in time");
                        });
    }

    /**
     * Starts another attempt with the same age after a backoff. Once the request has waited long enough here, its client does that, if it has
     * the time.
     */
    private void restartRequest(ErrorCode finalCode, String reason) {
        endAttempt();
        releaseResources();
        NodeContext context = services.context();
        long remainingNanos = arrival.getRemainingWaitNanos(context.getNanos());
        long waitedNanos = context.getNanos() - arrival.nanos();
        if (finalCode == ErrorCode.OVERLOADED
                && waitedNanos >= getMinVoteTimeoutNanos()
                && remainingNanos
                        < Math.min(WriteServices.WAIT_NANOS, context.getNanos() - arrival.getCallStartNanos())) {
            // As one of the oldest, it would queue for the lock, and take that after its attempt has timed out.
            refuseFinally(finalCode, reason);
            return;
        }
        if (remainingNanos <= 0
                ? waitedNanos >= getMinVoteTimeoutNanos()
                : waitedNanos >= WriteServices.WAIT_NANOS + RESTART_NANOS_PER_BYTE * write.countBytes()
                        && remainingNanos > WriteServices.WAIT_NANOS) {
            refuseAfterWait(finalCode, reason);
            return;
        }
        context.counters().increment(Counter.TRANSACTION_RESTARTS);
        Restart restart = new Restart(attempt.startStamp(), Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS), finalCode);
        WriteAttempt next = request.withResponder(super::sendResponse);
        context.scheduler()
                .schedule(
                        context.random().nextLong(backoffNanos / 2, backoffNanos),
                        () -> startAttempt(transactions, next, restart));
    }

    private long getMinVoteTimeoutNanos() {
        return (services.context().getNanos() - arrival.getCallStartNanos()) / VOTE_TIMEOUT_DIVISOR;
    }

    private void endAttempt() {
        transactions.removeAttempt(attempt.id(), write.id());
        if (votes != null && !mayBeCommitted) {
            votes.abortParts();
        }
    }

    private static RootDepths getRootDepths(LeaderTransactions transactions) {
        return transactions
                .services
                .writes()
                .context()
                .topology()
                .get()
                .getSettings()
                .rootDepths();
    }
}
