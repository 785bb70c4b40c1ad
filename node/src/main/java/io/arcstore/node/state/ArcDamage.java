package io.arcstore.node.state;

import io.arcstore.model.Interval;
import io.arcstore.model.IntervalSet;
import io.arcstore.protocol.Mutation;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What one replica knows about the damage to its documents. It is neither replicated nor stored: the store has the marks. */
public final class ArcDamage {
    /** Positions that are marked in the store, and that no entry or repair has written since. */
    private IntervalSet intervals = new IntervalSet();

    /** While the marks are being read from a snapshot, the positions written since that snapshot. */
    private @Nullable IntervalSet writtenIntervals;

    private boolean isUnrepairable;
    private int failedRepairCount;
    private boolean isSuspended;
    private boolean hasDivergedState;
    private boolean isStoreBehind;

    public Integrity getIntegrity() {
        if (intervals.isEmpty()) {
            return isSuspended() ? Integrity.DAMAGED : Integrity.INTACT;
        }
        return isUnrepairable ? Integrity.UNREPAIRABLE : Integrity.DAMAGED;
    }

    /** Returns whether the replica applies no entry, because the next ones read damaged documents or its state is wrong. */
    public boolean isSuspended() {
        return isSuspended || hasDivergedState;
    }

    public void setSuspended(boolean shouldBeSuspended) {
        isSuspended = shouldBeSuspended;
    }

    public boolean hasDivergedState() {
        return hasDivergedState;
    }

    /** Suspends the replica until the state of another one replaces its own. */
    public void markStateDiverged() {
        hasDivergedState = true;
    }

    /** Returns whether the store has yet to write the documents of an adopted state. Only snapshots may read it until then. */
    public boolean isStoreBehind() {
        return isStoreBehind;
    }

    public void setStoreBehind(boolean isBehind) {
        isStoreBehind = isBehind;
    }

    /** Counts an attempt that found no intact copy, and returns their number since the last new damage. */
    public int countFailedRepair() {
        return ++failedRepairCount;
    }

    public void markUnrepairable() {
        isUnrepairable = true;
    }

    /** Returns the damaged parts of {@code interval}, in ascending order. */
    public List<Interval> findDamagedParts(Interval interval) {
        return intervals.intersect(interval);
    }

    /** Returns whether an entry with {@code mutations} could not be applied now. */
    public boolean preventsApplying(List<Mutation> mutations) {
        return isSuspended()
                || (!intervals.isEmpty()
                        && mutations.stream()
                                .filter(WorkingSet::readsDocument)
                                .map(mutation -> Interval.ofDocument(mutation.position()))
                                .anyMatch(
                                        document -> !findDamagedParts(document).isEmpty()));
    }

    /** Takes note that the content of {@code interval} is known. */
    public void recordWrite(Interval interval) {
        intervals.remove(interval);
        if (writtenIntervals != null) {
            writtenIntervals.add(interval);
        }
    }

    void recordEffect(Mutation effect) {
        if (!intervals.isEmpty() || writtenIntervals != null) {
            recordWrite(effect.getInterval());
        }
    }

    /** Precedes the opening of the snapshot whose marks {@link #finishListing} gets. */
    public void startListing() {
        writtenIntervals = new IntervalSet();
    }

    /** Replaces the damaged intervals, and returns whether any position is newly damaged. */
    public boolean finishListing(List<Interval> marks) {
        IntervalSet listed = IntervalSet.copyOf(marks);
        Objects.requireNonNull(writtenIntervals).toList().forEach(listed::remove);
        IntervalSet added = IntervalSet.copyOf(listed.toList());
        intervals.toList().forEach(added::remove);
        intervals = listed;
        writtenIntervals = null;
        if (!added.isEmpty()) {
            isUnrepairable = false;
            failedRepairCount = 0;
        }
        return !added.isEmpty();
    }
}
