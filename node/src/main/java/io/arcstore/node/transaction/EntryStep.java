package io.arcstore.node.transaction;

import io.arcstore.model.Position;
import io.arcstore.model.index.GlobalEntry;
import io.arcstore.model.row.Row;
import io.arcstore.model.row.RowKey;
import io.arcstore.node.change.Change;
import io.arcstore.node.change.ChangeSet;
import io.arcstore.node.change.EntryRow;
import io.arcstore.node.evaluation.Evaluation;
import io.arcstore.node.write.DiskAdmission;
import io.arcstore.protocol.CommitRequest;
import io.arcstore.protocol.CommitResponse;
import io.arcstore.protocol.Response;
import java.util.ArrayList;
import java.util.List;

/** Changes the candidates of one row of a global index. It changes no document, so it passes a fence. */
final class EntryStep extends Step {
    private final CommitRequest.UpdateEntry update;
    private final GlobalEntry entry;
    private final RowKey key;

    EntryStep(StepCall call, CommitRequest.UpdateEntry update) {
        super(call, List.of(), null);
        this.update = update;
        this.entry = update.entry();
        this.key = entry.createKey();
    }

    @Override
    public List<RowKey> listRowKeys() {
        return List.of(key);
    }

    @Override
    public boolean admitPart() {
        if (!super.admitPart()) {
            return false;
        }
        if (machine.getIndexes().getState().findIndex(entry.indexId()) == null) {
            // The index is deleted, and the sweep of this arc may have passed the row.
            answerAfterCommit(new Response.Done());
        } else if (update.isAdded() && DiskAdmission.isAnyDiskFull(services.context(), machine.getArc())) {
            sendRefusal(DiskAdmission.createRefusal(replica.getArcId()));
        } else {
            return admitMemory();
        }
        return false;
    }

    @Override
    protected boolean mustWait() {
        return super.mustWait() || machine.getIndexes().getState().epoch() < entry.buildEpoch();
    }

    /** A row that is not committed may be shown, because its stamp matches only if it is. */
    @Override
    public void onEvaluated(Evaluation evaluation, List<Row> rows) {
        EntryRow row = rows.isEmpty() ? EntryRow.ABSENT : EntryRow.decodeRow(rows.getFirst());
        List<Position> candidates = new ArrayList<>(row.candidates());
        if (update.isAdded()) {
            candidates.remove(entry.document());
        }
        boolean hasStamp = !rows.isEmpty() && row.stamp() == update.stamp();
        if (!hasStamp && !(update.isAdded() && candidates.isEmpty())) {
            sendResponse(new CommitResponse.EntryUnchanged(row.stamp(), row.candidates()));
            return;
        }
        candidates.removeAll(update.removed());
        if (update.isAdded()) {
            candidates.add(entry.document());
        }
        List<Change> changes = List.of(new EntryRow(transactions.services.createId() | 1, candidates).toChange(key));
        commitEntry(
                new ChangeSet(leader.chooseTime(0), 0, changes, null),
                changes,
                0,
                () -> sendResponse(new Response.Done()));
    }
}
