package io.arcstore.node.transaction;

import io.arcstore.model.index.CompiledIndex;
import io.arcstore.model.index.GlobalEntry;
import io.arcstore.model.row.Row;
import io.arcstore.node.change.Change;
import io.arcstore.node.change.TransactionRow;
import io.arcstore.node.evaluation.Evaluation;
import io.arcstore.protocol.CommitRequest;
import io.arcstore.protocol.CommitResponse;
import io.arcstore.protocol.CommitResponse.DocumentUse;
import io.arcstore.protocol.write.Operation;
import io.arcstore.protocol.write.OperationResult;
import io.arcstore.protocol.write.Statement;
import java.util.Arrays;
import java.util.List;

/** Tells whether a document has the values of a global entry. The commit of an entry proves that no later leader has a request for them. */
final class ProbeStep extends Step {
    private final CommitRequest.ProbeDocument probe;
    private final GlobalEntry entry;

    ProbeStep(StepCall call, CommitRequest.ProbeDocument probe) {
        super(call, List.of(new Statement(probe.entry().document(), new Operation.Get(), List.of())), null);
        this.probe = probe;
        this.entry = probe.entry();
    }

    @Override
    public void onEvaluated(Evaluation evaluation, List<Row> rows) {
        DocumentUse use = leader.getClaims().isClaimed(entry) || hasChangingIntent()
                ? DocumentUse.CHANGING
                : hasValues((Evaluation.Success) evaluation) ? DocumentUse.USED : DocumentUse.UNUSED;
        if (use == DocumentUse.UNUSED || (use == DocumentUse.USED && probe.confirmsUse())) {
            answerAfterCommit(new CommitResponse.Probed(use));
        } else {
            sendResponse(new CommitResponse.Probed(use));
        }
    }

    private boolean hasValues(Evaluation.Success success) {
        CompiledIndex index = machine.getIndexes().findCompiled(entry.indexId());
        return index != null
                && !success.results().isEmpty()
                && success.results().getFirst() instanceof OperationResult.FoundDocument found
                && Arrays.equals(index.findValues(found.json()), entry.values());
    }

    private boolean hasChangingIntent() {
        for (TransactionRow.Intent intent : leader.getLocks().listIntents()) {
            if (intent.getRootHash() == getRootHash()
                    && intent.attempt().id() != probe.attemptId()
                    && intent.changes().stream().anyMatch(this::changesEntry)) {
                return true;
            }
        }
        return false;
    }

    private boolean changesEntry(Change change) {
        return change instanceof Change.GlobalEntryChange global
                ? global.change().entry().equals(entry)
                : change instanceof Change.DeleteSubtree delete
                        && entry.document().startsWith(delete.position());
    }
}
