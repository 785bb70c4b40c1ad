package io.arcstore.node.transaction;

import io.arcstore.model.Position;
import io.arcstore.model.row.Row;
import io.arcstore.node.change.Change;
import io.arcstore.node.change.ChangeSet;
import io.arcstore.node.change.TransactionRow;
import io.arcstore.node.change.TransactionStep;
import io.arcstore.node.evaluation.Evaluation;
import io.arcstore.node.state.IdempotencyRow;
import io.arcstore.protocol.CommitRequest;
import io.arcstore.protocol.CommitResponse;
import io.arcstore.protocol.IdempotencyKey;
import io.arcstore.protocol.write.Condition;
import io.arcstore.protocol.write.Expiry;
import io.arcstore.protocol.write.Operation;
import io.arcstore.protocol.write.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Turns a committed intent into the changes of its documents. It passes a fence, a full disk and every limit of admission. Without the
 * intent it still commits an entry, because the finish that has deleted it may be pending.
 *
 * <p>The pending state takes no patch, so those of the intent are this part's statements, and are evaluated again.
 */
final class FinishStep extends Step {
    private final CommitRequest.Finish finish;

    /** The positions of the patches whose base an accepted loss has removed. */
    private final List<Position> lostPositions;

    FinishStep(StepCall call, CommitRequest.Finish finish) {
        this(call, finish, List.of(), List.of());
    }

    private FinishStep(
            StepCall call, CommitRequest.Finish finish, List<Statement> patches, List<Position> lostPositions) {
        super(call, patches, null);
        this.finish = finish;
        this.lostPositions = lostPositions;
    }

    /** The predecessors of a committed intent have committed before it, so their finishes are on their way. */
    @Override
    protected boolean mustWait() {
        return super.mustWait() || hasPredecessor();
    }

    @Override
    public boolean derivesRows() {
        return false;
    }

    private boolean hasPredecessor() {
        TransactionRow.Intent intent = leader.getLocks().findIntent(finish.intentId());
        return intent != null
                && !leader.getLocks().findPredecessors(intent.locks(), intent).isEmpty();
    }

    @Override
    public void onEvaluated(Evaluation evaluation, List<Row> rows) {
        TransactionRow.Intent intent = leader.getLocks().findIntent(finish.intentId());
        if (intent == null) {
            commitPendingState(this::sendFinished);
        } else if (evaluation instanceof Evaluation.Failure failure) {
            Position lost = getStatements().get(failure.operationIndex()).position();
            resolvePatches(
                    intent,
                    Stream.concat(lostPositions.stream(), Stream.of(lost)).toList());
        } else if (getStatements().isEmpty()
                && !listPatches(intent, lostPositions).isEmpty()) {
            resolvePatches(intent, lostPositions);
        } else {
            commitChanges(intent, ((Evaluation.Success) evaluation).resolvedChanges());
        }
    }

    /** This part ends here, and the next one gives its answer. */
    private void resolvePatches(TransactionRow.Intent intent, List<Position> skippedPositions) {
        releaseResources();
        StepCall next = new StepCall(transactions, call.address(), arrival, this::sendResponse);
        FinishStep step = new FinishStep(next, finish, listPatches(intent, skippedPositions), skippedPositions);
        transactions.services.scheduler().defer(() -> leader.submitPart(step));
    }

    private static List<Statement> listPatches(TransactionRow.Intent intent, List<Position> skippedPositions) {
        List<Statement> patches = new ArrayList<>();
        for (Change change : intent.changes()) {
            if (change instanceof Change.Patch patch && !skippedPositions.contains(patch.position())) {
                patches.add(new Statement(
                        patch.position(),
                        new Operation.Patch(patch.mergePatch(), Expiry.fromTime(patch.expiresAt())),
                        List.of(new Condition.HasVersion(patch.baseVersion()))));
            }
        }
        return patches;
    }

    private void commitChanges(TransactionRow.Intent intent, List<Change> patchResults) {
        Map<Position, Change> putsByPosition = new HashMap<>();
        for (Change change : patchResults) {
            if (change instanceof Change.Put put) {
                putsByPosition.put(put.position(), put);
            }
        }
        List<Change> logged = new ArrayList<>();
        List<Change> resolved = new ArrayList<>();
        for (Change change : intent.changes()) {
            Change result = change instanceof Change.Patch patch ? putsByPosition.get(patch.position()) : change;
            if (result != null) {
                logged.add(change);
                resolved.add(result);
            }
        }
        if (intent.key() != null) {
            Change keyRow = new Change.PutRow(createKeyRow(intent, intent.key()));
            logged.add(keyRow);
            resolved.add(keyRow);
        }
        TransactionRow.Commit commit = finish.secondaries().isEmpty()
                ? null
                : new TransactionRow.Commit(
                        intent.id(),
                        intent.attempt(),
                        intent.primary(),
                        finish.version(),
                        finish.commitTimeMicros(),
                        finish.secondaries(),
                        null);
        ChangeSet changeSet = new ChangeSet(
                leader.chooseTime(finish.commitTimeMicros() + 1),
                intent.changesDocuments() ? finish.version() : 0,
                logged,
                null,
                new TransactionStep(
                        List.of(intent.id()),
                        commit,
                        machine.getCapture().settings().isRecording() || intent.isSecondaryWrite()
                                ? finish.commitTimeMicros()
                                : 0));
        commitEntry(changeSet, resolved, 0, this::sendFinished);
    }

    private Row createKeyRow(TransactionRow.Intent intent, IdempotencyKey key) {
        return new IdempotencyRow(
                        key.requestHash(),
                        machine.getKeyRowClock().getExpiryTickCount(),
                        finish.version(),
                        finish.keyResults(),
                        intent.attempt().decider(),
                        intent.attempt().id())
                .toRow(IdempotencyRow.createKey(intent.address().position(), key));
    }

    private void sendFinished() {
        sendResponse(new CommitResponse.Finished(machine.getLineage()
                .createPosition(machine.getArc(), machine.getAppliedTerm(), machine.getAppliedIndex())));
    }
}
