package io.arcstore.node.state;

import io.arcstore.model.Arc;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.node.change.Change;
import io.arcstore.node.change.ChangeSet;
import io.arcstore.node.change.TransactionRow;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The positions that one replica has recently changed, for reads at a snapshot of {@link #getPrimary}. A change is <em>ordered</em> if it
 * finishes a transaction which that primary has decided, so that its commit time tells whether a snapshot includes it. It is not replicated.
 */
public final class ChangeHistory {

    /** Of each of the two queues. */
    private static final int MAX_QUEUE_BYTES = 128 << 10;

    private static final int CHANGE_OVERHEAD_BYTES = 80;

    private final Arc primary;
    private final ChangeQueue orderedChanges = new ChangeQueue();
    private final ChangeQueue otherChanges = new ChangeQueue();

    /** The validation numbers since which, and up to which, every change has been recorded. */
    private long firstNumber;

    private long lastNumber;

    /**
     * The change of one document or subtree.
     *
     * @param stamp the commit time of an ordered change, and otherwise the validation number after it
     * @param maxStamp the highest stamp of its queue up to this change
     * @param isInsert whether it is ordered, and its position had no document before
     */
    public record RecentChange(Position position, boolean isSubtree, boolean isInsert, long stamp, long maxStamp) {

        public boolean overlaps(Interval interval) {
            return isSubtree ? interval.overlaps(Interval.ofSubtree(position)) : interval.contains(position);
        }

        private int countBytes() {
            return CHANGE_OVERHEAD_BYTES + position.bytes().length;
        }
    }

    private static final class ChangeQueue {
        private final Deque<RecentChange> changes = new ArrayDeque<>();
        private long maxStamp;
        private long maxEvictedStamp;
        private int byteCount;

        void addChange(Change.DocumentChange change, boolean isInsert, long stamp) {
            maxStamp = Math.max(maxStamp, stamp);
            changes.add(new RecentChange(
                    change.position(), change instanceof Change.DeleteSubtree, isInsert, stamp, maxStamp));
            byteCount += changes.getLast().countBytes();
            while (byteCount > MAX_QUEUE_BYTES) {
                RecentChange evicted = changes.remove();
                byteCount -= evicted.countBytes();
                maxEvictedStamp = evicted.maxStamp();
            }
        }

        /** Adds the changes with a higher stamp to {@code target}, and returns false if one has been evicted. */
        boolean collectChangesAfter(long stamp, List<RecentChange> target) {
            for (RecentChange change : changes.reversed()) {
                if (change.maxStamp() <= stamp) {
                    break;
                } else if (change.stamp() > stamp) {
                    target.add(change);
                }
            }
            return maxEvictedStamp <= stamp;
        }
    }

    public ChangeHistory(Arc primary, long validationNumber) {
        this.primary = primary;
        this.firstNumber = validationNumber;
        this.lastNumber = validationNumber;
    }

    public Arc getPrimary() {
        return primary;
    }

    /**
     * Returns the changes that a snapshot of the primary at {@code timeMicros} may lack, or null if they are unknown. It includes all up to the
     * validation number {@code knownNumber}, and the arc is now at {@code currentNumber}.
     */
    public @Nullable List<RecentChange> findLaterChanges(long timeMicros, long knownNumber, long currentNumber) {
        skipGap(currentNumber);
        List<RecentChange> changes = new ArrayList<>();
        boolean isComplete = firstNumber <= knownNumber
                && knownNumber <= currentNumber
                && orderedChanges.collectChangesAfter(timeMicros, changes)
                && otherChanges.collectChangesAfter(knownNumber, changes);
        return isComplete ? changes : null;
    }

    /** {@code changeSet} raises the validation number from {@code previousNumber} to {@code number}. Its step is not yet applied to {@code secondaries}. */
    void recordChangeSet(ChangeSet changeSet, SecondaryIntents secondaries, long previousNumber, long number) {
        skipGap(previousNumber);
        lastNumber = number;
        TransactionRow.Intent intent =
                changeSet.step() == null || changeSet.step().commitTimeMicros() == 0
                        ? null
                        : secondaries.findIntent(changeSet.step().deletedIds().getFirst());
        boolean isOrdered = intent != null
                && intent.primary().equals(intent.attempt().decider())
                && primary.extent().contains(intent.primary());
        boolean isInsert = intent != null && intent.isInsertOnly();
        for (Change change : changeSet.changes()) {
            if (change instanceof Change.DocumentChange document && isOrdered) {
                orderedChanges.addChange(document, isInsert, changeSet.getCommitTimeMicros());
            } else if (change instanceof Change.DocumentChange document) {
                otherChanges.addChange(document, /* isInsert= */ false, number);
            }
        }
    }

    /** An entry that is no change set, such as a salvage, can have changed any document. */
    private void skipGap(long currentNumber) {
        if (currentNumber != lastNumber) {
            firstNumber = currentNumber;
            lastNumber = currentNumber;
        }
    }
}
