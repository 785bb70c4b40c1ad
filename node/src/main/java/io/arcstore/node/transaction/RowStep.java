package io.arcstore.node.transaction;

import io.arcstore.model.row.Row;
import io.arcstore.node.change.ChangeSet;
import io.arcstore.node.change.TransactionRow;
import io.arcstore.node.change.TransactionStep;
import io.arcstore.node.evaluation.Evaluation;
import io.arcstore.protocol.CommitResponse;
import io.arcstore.protocol.Response;
import java.util.List;
import java.util.function.Consumer;

/** The steps that only read or delete transaction rows. One of its methods runs once the leader is ready, and answers. */
final class RowStep extends Step {
    private final Consumer<RowStep> action;

    /** Starts steps at the own leader. */
    interface Submitter {
        void submitStep(Consumer<RowStep> action, Consumer<Response> responder);
    }

    RowStep(StepCall call, Consumer<RowStep> action) {
        super(call, List.of(), null);
        this.action = action;
    }

    @Override
    public void onEvaluated(Evaluation evaluation, List<Row> rows) {
        action.accept(this);
    }

    /** The decider does not list {@code intentId}, nor therefore its successors. Nothing depends on the answer, so it need not wait for a pending deletion. */
    void abortIntent(long intentId) {
        if (leader.getLocks().findIntent(intentId) == null
                && transactions.getRows().findCommit(intentId) == null) {
            sendResponse(new Response.Done());
        } else {
            deleteRows(leader.getLocks().listWithSuccessors(intentId));
        }
    }

    void forgetCommits(List<Long> ids) {
        deleteRows(ids);
    }

    /**
     * An attempt that neither runs nor has a row here can commit only under a later leader, and the committed entry proves that there was
     * none when the intent existed. A row that is already forgotten implies that its intents are finished.
     */
    void reportStatus(long attemptId, long intentId) {
        TransactionRow.Commit commit = transactions.getRows().findCommit(attemptId);
        if (transactions.isAttemptRunning(attemptId) || (commit != null && commit.listsIntent(intentId))) {
            sendResponse(new CommitResponse.IntentStatus(/* isAborted= */ false));
        } else {
            answerAfterCommit(new CommitResponse.IntentStatus(/* isAborted= */ true));
        }
    }

    /** The caller has seen an effect of {@code attemptId}, so a current leader without its row has forgotten it. */
    void awaitFinish(long attemptId) {
        TransactionRow.Commit commit = transactions.getRows().findCommit(attemptId);
        if (commit == null) {
            answerAfterCommit(new Response.Done());
        } else {
            transactions.finisher.awaitFinish(commit, _ -> sendResponse(new Response.Done()), this::sendRefusal);
        }
    }

    private void deleteRows(List<Long> ids) {
        ChangeSet changeSet = new ChangeSet(leader.chooseTime(0), 0, List.of(), null, TransactionStep.ofDeleted(ids));
        commitEntry(changeSet, List.of(), 0, () -> sendResponse(new Response.Done()));
    }
}
