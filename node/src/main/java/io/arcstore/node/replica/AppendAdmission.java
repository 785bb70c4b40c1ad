package io.arcstore.node.replica;

import io.arcstore.node.core.NodeContext;
import io.arcstore.raft.Entry;
import io.arcstore.raft.RaftMessage;
import java.util.concurrent.TimeUnit;

/** Drops the appends for which a follower has no memory, and detects whether the commits of its arc then wait for it. */
final class AppendAdmission {
    /** Less than the interval in which a leader repeats a dropped append. */
    private static final long COMMIT_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final long NO_INDEX = -1;

    private final ArcReplica replica;
    private final NodeContext context;
    private final WriteBudgets budgets;

    /** The leader's commit index at the last dropped append, until a later append has a higher one. */
    private long stalledCommitIndex = NO_INDEX;

    private long stallStartNanos;
    private boolean isBlockingCommit;
    private boolean isOverEntryBudget;

    AppendAdmission(ArcReplica replica, NodeContext context, WriteBudgets budgets) {
        this.replica = replica;
        this.context = context;
        this.budgets = budgets;
    }

    /** Returns whether the leader's commit index has stayed constant between two dropped appends, and since. */
    boolean isBlockingCommit() {
        return isBlockingCommit;
    }

    boolean isOverEntryBudget() {
        return isOverEntryBudget;
    }

    /** @param isBacklogFull whether the replica has its maximum of committed, unapplied entries */
    boolean admitAppend(RaftMessage.Append append, boolean isBacklogFull) {
        if (append.commitIndex() != stalledCommitIndex) {
            stalledCommitIndex = NO_INDEX;
            isBlockingCommit = false;
        }
        if (append.entries().isEmpty() || (!isBacklogFull && hasNodeCapacity(append))) {
            return true;
        }
        if (stalledCommitIndex == NO_INDEX) {
            stalledCommitIndex = append.commitIndex();
            stallStartNanos = context.getNanos();
        }
        isBlockingCommit = context.getNanos() - stallStartNanos >= COMMIT_STALL_NANOS;
        return false;
    }

    private boolean hasNodeCapacity(RaftMessage.Append append) {
        if (context.log().isOverCapacity()) {
            return false;
        }
        long byteCount = 0;
        for (Entry entry : append.entries()) {
            byteCount += entry.getByteCount();
        }
        boolean isCatchUp = !isBlockingCommit
                && append.commitIndex()
                        >= append.previousIndex() + append.entries().size();
        isOverEntryBudget = !budgets.admitAppend(replica, byteCount, isCatchUp);
        if (isOverEntryBudget && isBlockingCommit) {
            budgets.recordBlockedCommit();
        }
        return !isOverEntryBudget;
    }
}
