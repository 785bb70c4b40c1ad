package io.arcstore.node.state;

import io.arcstore.model.ChangeRecord;
import io.arcstore.node.change.ChangeSet;
import io.arcstore.node.change.ExpiryRows;
import io.arcstore.node.change.ExpiryState;
import io.arcstore.node.store.BufferedRows;
import org.jspecify.annotations.Nullable;

/** The part of an {@link ArcStateMachine} that concerns its {@link ExpiryRows}. */
public final class ArcExpiry {
    private @Nullable ExpiryState state;
    private long firstAddedSecond = ExpiryRows.NO_ROW;

    ArcExpiry(@Nullable ExpiryState state) {
        this.state = state;
    }

    /** Returns null if the arc has never had a document with an expiry time. */
    public @Nullable ExpiryState findState() {
        return state;
    }

    /** Returns the first second of the rows that this replica has added since the last call, or {@link ExpiryRows#NO_ROW}. */
    public long takeFirstAddedSecond() {
        long second = firstAddedSecond;
        firstAddedSecond = ExpiryRows.NO_ROW;
        return second;
    }

    void applyChangeSet(ChangeSet changeSet, BufferedRows rows) {
        long second = ExpiryRows.writeRows(changeSet, rows);
        firstAddedSecond = Math.min(firstAddedSecond, second);
        if (state == null
                && second != ExpiryRows.NO_ROW
                && changeSet.changes().stream().anyMatch(ExpiryRows::hasExpiryTime)) {
            state = new ExpiryState(changeSet.timeMicros() / ChangeRecord.MICROS_PER_SECOND, changeSet.version(), 0);
        }
    }

    void applyLoss(long index) {
        state = state == null ? null : state.withLoss(index);
    }

    void applyAudit(ExpiryState audit) {
        state = state == null ? null : state.withAudit(audit);
    }
}
