package io.arcstore.node.transaction;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Extent;
import io.arcstore.model.Position;
import io.arcstore.model.row.Row;
import io.arcstore.node.change.Change;
import io.arcstore.node.change.ChangeSet;
import io.arcstore.node.change.Lock;
import io.arcstore.node.change.TransactionRow;
import io.arcstore.node.change.TransactionStep;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.PeerCalls;
import io.arcstore.node.evaluation.Evaluation;
import io.arcstore.node.evaluation.LockTable;
import io.arcstore.node.state.IdempotencyRow;
import io.arcstore.node.state.Outcome;
import io.arcstore.node.write.DiskAdmission;
import io.arcstore.protocol.CommitRequest;
import io.arcstore.protocol.CommitResponse;
import io.arcstore.protocol.IdempotencyKey;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.write.Condition;
import io.arcstore.protocol.write.Operation;
import io.arcstore.protocol.write.OperationResult;
import io.arcstore.protocol.write.PartAddress;
import io.arcstore.protocol.write.Statement;
import io.arcstore.protocol.write.WriteResult;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a part other than the decider, and stores its intent.
 *
 * <p>A repeated prepare that finds its intent votes for it again: its locks have kept the documents unchanged. One that comes later stores
 * a new intent, whose id no commit row lists, and which the {@link IntentResolver} therefore aborts.
 *
 * <p>A failed statement gets an intent too, with shared locks and no changes. The failure of a request names its first failed operation, so
 * it must still hold when the decider evaluates the earlier ones.
 */
final class PrepareStep extends Step {
    private final CommitRequest.Prepare prepare;
    private final List<Lock> locks;

    /** The intents whose counters this turn's evaluation increments further. */
    private Map<Position, TransactionRow.Intent> predecessors = Map.of();

    private boolean maySpeculate;

    /** Whether an evaluation under shared locks has succeeded, so that the next one needs the exclusive ones. */
    private boolean hasSucceeded;

    private @Nullable ExpensivePrepare expensivePrepare;

    PrepareStep(StepCall call, CommitRequest.Prepare prepare) {
        super(call, prepare.statements(), prepare.key());
        this.prepare = prepare;
        this.locks = Lock.listLocks(prepare.statements());
        this.maySpeculate = prepare.address().equals(PartAddress.ofPosition(prepare.primary()));
    }

    @Override
    public boolean admitPart() {
        ExpensivePrepare running =
                expensivePrepare == null ? ExpensivePrepare.findRunning(transactions, prepare) : null;
        if (running != null) {
            releaseResources();
            running.addRepetition(this::sendResponse);
            return false;
        }
        if (expensivePrepare != null && expensivePrepare.isAborted()) {
            sendResponse(new CommitResponse.Conflict("the attempt has ended at its decider"));
            return false;
        }
        if (!super.admitPart()) {
            return false;
        }
        TransactionRow.Intent ownIntent = findOwnIntent();
        predecessors = leader.getLocks().findPredecessors(ownIntent == null ? locks : ownIntent.locks(), ownIntent);
        if (ownIntent != null && isPaced() && isSpeculative()) {
            sendResponse(new CommitResponse.Conflict("arc " + replica.getArcId() + " cannot repeat its vote"));
            return false;
        }
        if (ownIntent != null && ownIntent.changesDocuments() && !prepare.hasResults()) {
            // The vote needs nothing from a second evaluation, which could wait behind those of the other parts.
            answerAfterCommit(createVote(ownIntent, List.of()));
            return false;
        }
        if (ownIntent != null) {
            return true;
        }
        if (transactions.services.positionCheck().refusesWrite(replica.getArcId(), prepare.seenPosition())) {
            sendResponse(new CommitResponse.MissingPosition());
        } else if (transactions.isTryingToSplit()) {
            // Waiting could keep another part of the same attempt, and so the split, from ending.
            sendResponse(new CommitResponse.Conflict("arc " + replica.getArcId() + " is about to split"));
        } else if (!canStoreRow()) {
            if (PeerCalls.isSmallStep(prepare) && transactions.getRows().isBusy()) {
                refuseAsOverloaded();
            } else {
                // The intents of the previous attempt may still fill the memory, and a refusal would only start another
                // one.
                awaitCondition(
                        this::canStoreRow, ErrorCode.OVERLOADED, "has too many bytes of transactions in progress");
            }
        } else {
            // The holder may have failed, as all do on a sold-out item, and failures need not wait for each other.
            setSharedLocking(!hasSucceeded && leader.getLocks().hasSharedHolder(locks));
            return admitLocks(prepare.attempt()::startStamp, prepare.attempt()) && admitMemory();
        }
        return false;
    }

    @Override
    public void onEvaluated(Evaluation evaluation, List<Row> rows) {
        TransactionRow.Intent ownIntent = findOwnIntent();
        CommitResponse.Vote refusal = ownIntent == null ? findRefusal(rows) : null;
        if (refusal != null) {
            answerAfterCommit(refusal);
        } else if (evaluation instanceof Evaluation.Failure && ownIntent == null && isSpeculative()) {
            // The failure may rest on an intent that will be aborted.
            maySpeculate = false;
            submitAgain();
        } else if (evaluation instanceof Evaluation.Failure failure && ownIntent != null) {
            answerAfterCommit(createFailure(failure, ownIntent));
        } else if (evaluation instanceof Evaluation.Failure failure) {
            storeFailure(failure);
        } else if (ownIntent != null && !ownIntent.locks().equals(locks)) {
            // Only an accepted loss changes a locked document.
            sendResponse(new CommitResponse.Conflict("arc " + replica.getArcId() + " cannot repeat its vote"));
        } else if (ownIntent != null) {
            answerAfterCommit(createVote(ownIntent, ((Evaluation.Success) evaluation).results()));
        } else if (needsOnlySharedLocks()) {
            hasSucceeded = true;
            submitAgain();
        } else if (admitSeals()) {
            storeIntent((Evaluation.Success) evaluation);
        }
    }

    @Override
    public Change.@Nullable Put findSpeculativePut(Position position) {
        TransactionRow.Intent predecessor = predecessors.get(position);
        return predecessor == null ? null : LockTable.findPut(predecessor, position);
    }

    /** A get would return a version that the predecessor does not have yet. */
    @Override
    protected boolean canFollowIntent(Position position) {
        return maySpeculate
                && getStatements().stream()
                        .filter(statement -> statement.position().equals(position))
                        .allMatch(statement -> statement.operation() instanceof Operation.Increment);
    }

    @Override
    protected void onPacingStarted(long byteCount) {
        expensivePrepare = ExpensivePrepare.register(transactions, prepare, byteCount);
    }

    @Override
    protected void sendResponse(Response response) {
        if (expensivePrepare != null) {
            expensivePrepare.complete(response);
        }
        super.sendResponse(response);
    }

    @Override
    boolean isAddressed(Extent extent) {
        return extent.equals(prepare.extent());
    }

    @Override
    protected boolean holdsOtherLocks() {
        return true;
    }

    @Override
    protected int countWideParts() {
        return prepare.widePartCount();
    }

    @Override
    protected void onLockConflict(String message) {
        sendResponse(new CommitResponse.Conflict(message));
    }

    private boolean canStoreRow() {
        return transactions
                .services
                .memory()
                .admitRow(
                        transactions.getRows(),
                        Statement.countBytes(getStatements()),
                        prepare.attempt().id());
    }

    private boolean isInsertOnly() {
        for (Statement statement : getStatements()) {
            if (statement.operation().isWrite()
                    && !(statement.operation() instanceof Operation.Put
                            && statement.conditions().contains(new Condition.Absent()))) {
                return false;
            }
        }
        return true;
    }

    private boolean isSpeculative() {
        return !predecessors.isEmpty();
    }

    private TransactionRow.@Nullable Intent findOwnIntent() {
        return leader.getLocks().findIntent(prepare.attempt().id(), prepare.address());
    }

    /** Returns the vote that overrides the evaluation, or null. A repetition of a key passes a fence and a full disk. */
    private CommitResponse.@Nullable Vote findRefusal(List<Row> rows) {
        CommitResponse.Vote keyVote = prepare.key() == null ? null : findKeyVote(prepare.key(), rows);
        if (keyVote != null || !changesDocuments) {
            return keyVote;
        }
        if (findDesiredFence().isClosed()) {
            return createFailure(machine.createDrainingRefusal());
        }
        return needsDiskSpace() ? createFailure(DiskAdmission.createRefusal(replica.getArcId())) : null;
    }

    /** A key from before the arc logged change sets has no row, and its request has had no results. */
    private CommitResponse.@Nullable Vote findKeyVote(IdempotencyKey key, List<Row> rows) {
        IdempotencyRow row = IdempotencyRow.findUnexpired(rows, machine.getKeyRowClock());
        return switch (row == null ? machine.getResults().findByKey(key) : row.answerRepetition(key)) {
            case Outcome.Applied applied ->
                row == null
                        ? new CommitResponse.KeyResult(applied.version(), List.of(), null, 0)
                        : new CommitResponse.KeyResult(
                                applied.version(), row.results(), row.decider(), row.attemptId());
            case Outcome.Refused refused -> new CommitResponse.ReusedKey(refused.message());
            case null, default -> null;
        };
    }

    private void storeIntent(Evaluation.Success success) {
        TransactionRow.Intent intent = createIntent(success.changes(), locks);
        CommitResponse.Prepared vote = createVote(intent, success.results());
        if (isSpeculative()) {
            transactions.services.counters().increment(Counter.CHAINED_INTENTS);
        }
        commitIntent(intent, Change.countBytes(intent.changes()) + WriteResult.countBytes(vote.results()), vote);
    }

    private void storeFailure(Evaluation.Failure failure) {
        TransactionRow.Intent intent =
                createIntent(List.of(), Lock.listSharedLocks(getStatements().subList(0, failure.operationIndex() + 1)));
        commitIntent(intent, 0, createFailure(failure, intent));
    }

    private TransactionRow.Intent createIntent(List<Change> changes, List<Lock> heldLocks) {
        return new TransactionRow.Intent(
                transactions.services.createId(),
                prepare.attempt(),
                prepare.address(),
                prepare.primary(),
                leader.chooseTime(0),
                changes,
                heldLocks,
                prepare.key(),
                isInsertOnly());
    }

    private void commitIntent(TransactionRow.Intent intent, long valueBytes, CommitResponse.Vote vote) {
        if (expensivePrepare != null) {
            expensivePrepare.stopQueries();
        }
        commitEntry(
                new ChangeSet(intent.timeMicros(), 0, List.of(), null, TransactionStep.ofStored(intent)),
                List.of(),
                valueBytes,
                () -> {
                    transactions.resolver.watchIntents();
                    sendResponse(vote);
                });
    }

    private CommitResponse.Prepared createVote(TransactionRow.Intent intent, List<OperationResult> results) {
        return new CommitResponse.Prepared(
                intent.id(),
                leader.getLastVersion(),
                intent.timeMicros(),
                results,
                predecessors.values().stream()
                        .map(predecessor -> new CommitResponse.Predecessor(
                                predecessor.attempt().id(), predecessor.id()))
                        .toList(),
                Change.listEntryChanges(intent.changes()));
    }

    private static CommitResponse.Failed createFailure(Outcome.Refused refusal) {
        return new CommitResponse.Failed(refusal.code(), refusal.message(), null, null);
    }

    private static CommitResponse.Failed createFailure(Evaluation.Failure failure, TransactionRow.Intent intent) {
        return new CommitResponse.Failed(failure.code(), failure.message(), failure.operationIndex(), intent.id());
    }
}
