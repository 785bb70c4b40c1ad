package io.arcstore.node.state;

import io.arcstore.model.Interval;
import io.arcstore.protocol.Mutation;
import java.util.List;

/** What one replica knows about the damage to its documents. It is not replicated; the store has the marks. */
public final class ArcDamage {
    private Runnable listener = () -> {};
    private boolean wasIntact = true;
    private boolean hasMarks;
    private boolean hasRefusedWrite;
    private boolean isNextEntryUnreadable;
    private boolean isFrozen;
    private boolean isRebuilding;
    private boolean isUnrepairable;
    private List<Interval> unsavedIntervals = List.of();

    /** {@code newListener} runs whenever the replica ceases to be intact, or becomes intact again. */
    public void setListener(Runnable newListener) {
        listener = newListener;
    }

    public Integrity getIntegrity() {
        if (!hasMarks && !isSuspended()) {
            return Integrity.INTACT;
        }
        return isUnrepairable && !isRebuilding ? Integrity.UNREPAIRABLE : Integrity.DAMAGED;
    }

    /** Returns whether a request should fail for good. A frozen replica may not know yet that another one is salvaged. */
    public boolean isLossCertain() {
        return getIntegrity() == Integrity.UNREPAIRABLE && !isFrozen;
    }

    /** Returns whether the replica applies no entry, for any cause. */
    public boolean isSuspended() {
        return isNextEntryUnreadable || isFrozen || isRebuilding;
    }

    /** Returns whether the replica is suspended, or has refused a write because of marks that it still has. */
    public boolean isBlockingWrites() {
        return isSuspended() || hasRefusedWrite;
    }

    public void recordRefusedWrite() {
        hasRefusedWrite = hasMarks;
    }

    public boolean hasMarks() {
        return hasMarks;
    }

    public boolean isFrozen() {
        return isFrozen;
    }

    /** Returns what a salvage without this replica has emptied. The replica must save that before its rebuild. */
    public List<Interval> getUnsavedIntervals() {
        return unsavedIntervals;
    }

    public void setUnsavedIntervals(List<Interval> intervals) {
        unsavedIntervals = intervals;
    }

    /** Returns whether the damage is established. A failed read alone may still be followed by a successful one. */
    public boolean isConfirmed() {
        return hasMarks || isFrozen;
    }

    /** Returns whether the marks are new. */
    public boolean updateMarks(boolean isMarked) {
        boolean isNew = isMarked && !hasMarks;
        hasMarks = isMarked;
        hasRefusedWrite &= isMarked;
        isUnrepairable &= isConfirmed();
        reportChange();
        return isNew;
    }

    public void setNextEntryUnreadable(boolean isUnreadable) {
        isNextEntryUnreadable = isUnreadable;
        reportChange();
    }

    /** A frozen replica applies nothing until a snapshot replaces it, or its own salvage ends. */
    public void setFrozen(boolean shouldBeFrozen) {
        isFrozen = shouldBeFrozen;
        reportChange();
    }

    /** Returns whether a snapshot is arriving, whose index the replica must not pass. */
    public boolean isRebuilding() {
        return isRebuilding;
    }

    public void setRebuilding(boolean isSnapshotArriving) {
        isRebuilding = isSnapshotArriving;
        reportChange();
    }

    public void setUnrepairable(boolean hasNoIntactOwner) {
        isUnrepairable = hasNoIntactOwner;
    }

    /** Returns whether an entry with {@code mutations} might not be applicable now. */
    public boolean preventsApplying(List<Mutation> mutations) {
        return isSuspended() || (hasMarks && mutations.stream().anyMatch(WorkingSet::readsDocument));
    }

    private void reportChange() {
        if (wasIntact != (getIntegrity() == Integrity.INTACT)) {
            wasIntact = !wasIntact;
            listener.run();
        }
    }
}
