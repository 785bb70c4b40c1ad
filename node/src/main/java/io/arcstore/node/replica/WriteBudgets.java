package io.arcstore.node.replica;

import io.arcstore.node.core.ByteSemaphore;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.protocol.Request;
import io.arcstore.raft.RaftLog;
import java.util.Collection;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/**
 * Bounds the heap that the writes of all arcs of a node take together. Entries are refused before they enter the log. A
 * committed entry cannot be refused, so it waits, and holds nothing but its encoded bytes meanwhile. No outcome depends on
 * these limits, which differ between nodes. See journal/write-memory.md.
 *
 * <p>Only other nodes can free the uncommitted entries of a leader, by accepting its appends. So those entries have a limit, and appends
 * have room beside them. See journal/puts-blocked-replication.md.
 */
public final class WriteBudgets {
    /** An arc may always hold this much, so that large writes elsewhere do not stop small ones, elections or moves. */
    private static final long GUARANTEED_ARC_BYTES = 64 << 10;

    /** Two uncommitted entries could each keep the other from a majority, so they exclude further entries only this long. */
    private static final long COMMIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Entries that are committed without this node leave a part of the limit to those for which writes wait. */
    private static final double CATCH_UP_SHARE = 0.5;

    /** Small writes of up to this size in total are admitted by one pass over the replicas. */
    private static final long MAX_SMALL_WRITE_CREDIT_BYTES = 1 << 20;

    private final NodeContext context;
    private final ApplyScheduler applyScheduler;
    private final Collection<ArcReplica> replicas;
    private final ByteSemaphore runs;
    private final ByteSemaphore largeWrites;
    private long lastAdmissionNanos;
    private long lastBlockedCommitNanos;
    private long smallWriteCreditBytes;
    private long evaluatedBytes;

    /** {@code replicas} is a live view. */
    WriteBudgets(NodeContext context, Collection<ArcReplica> replicas) {
        this.context = context;
        this.replicas = replicas;
        this.applyScheduler = new ApplyScheduler(context.store(), context.scheduler());
        this.runs = new ByteSemaphore(context.options().memory().getApplyRunBytes());
        this.largeWrites = new ByteSemaphore(context.options().memory().getLargeWriteBytes());
        this.lastAdmissionNanos = context.getNanos();
        this.lastBlockedCommitNanos = lastAdmissionNanos - COMMIT_TIMEOUT_NANOS;
    }

    ApplyScheduler getApplyScheduler() {
        return applyScheduler;
    }

    /** Returns the budget for validating, decoding and evaluating large writes. */
    public ByteSemaphore getLargeWrites() {
        return largeWrites;
    }

    /** Returns the budget for the documents that small writes wait for, and for decoded runs of small entries. */
    public ByteSemaphore getRuns() {
        return runs;
    }

    /** Returns whether the leader {@code replica} may propose {@code write} now. */
    public boolean admitWrite(ArcReplica replica, Request.Write write) {
        return admitWrite(replica, write.countBytes());
    }

    /** The same for a part of a transaction, whose statements have {@code byteCount} bytes. */
    public boolean admitWrite(ArcReplica replica, long byteCount) {
        if (byteCount <= GUARANTEED_ARC_BYTES) {
            return byteCount + countProposedBytes(replica) <= GUARANTEED_ARC_BYTES || admitSmallWrite(byteCount);
        }
        // A new write must not take the admission after the timeout from an append that would let an entry commit.
        boolean isBlockingCommit = context.getNanos() - lastBlockedCommitNanos < COMMIT_TIMEOUT_NANOS;
        return hasRoomBesideTransactions() && admitEntries(getLimitBytes(), isCommitOverdue() && !isBlockingCommit);
    }

    /** Counts the heap by which the evaluated, unapplied writes of a leader exceed their requests. */
    public void addEvaluatedBytes(long byteCount) {
        evaluatedBytes += byteCount;
    }

    /** Returns whether a leader that holds {@code arcBytes} of {@link #addEvaluatedBytes} may evaluate a write that reads documents. */
    public boolean admitEvaluation(long arcBytes) {
        return arcBytes < GUARANTEED_ARC_BYTES || admitLargeEvaluation();
    }

    /** No arc is guaranteed an evaluation on a worker thread, whose results can have 20 MiB. */
    public boolean admitLargeEvaluation() {
        return evaluatedBytes < context.options().memory().getOpenTransactionBytes();
    }

    /** Returns whether the log of the follower {@code replica} may grow by {@code byteCount} bytes now. */
    boolean admitAppend(ArcReplica replica, long byteCount, boolean isCatchUp) {
        if (byteCount + countUnappliedBytes(replica, true) <= GUARANTEED_ARC_BYTES) {
            return true;
        }
        long limitBytes = (long) ((isCatchUp ? CATCH_UP_SHARE : 1) * getLimitBytes());
        return admitEntries(limitBytes, /* isCommittedOnly= */ false)
                || hasRoomBesideProposals(byteCount, limitBytes)
                || (isCommitOverdue() && admitEntries(limitBytes, /* isCommittedOnly= */ true));
    }

    /** Takes note that this node has no memory for an append without which its arc does not commit. */
    void recordBlockedCommit() {
        lastBlockedCommitNanos = context.getNanos();
    }

    private boolean admitSmallWrite(long byteCount) {
        if (smallWriteCreditBytes <= 0) {
            long smallBytes = sumOverReplicas(WriteBudgets::estimateSmallProposedBytes);
            smallWriteCreditBytes = Math.min(getLimitBytes() - smallBytes, MAX_SMALL_WRITE_CREDIT_BYTES);
        }
        boolean isAdmitted = smallWriteCreditBytes > 0;
        smallWriteCreditBytes -= byteCount;
        return isAdmitted;
    }

    private boolean admitEntries(long limitBytes, boolean isCommittedOnly) {
        boolean isAdmitted = sumOverReplicas(replica -> countUnappliedBytes(replica, isCommittedOnly)) < limitBytes;
        if (isAdmitted) {
            lastAdmissionNanos = context.getNanos();
        }
        return isAdmitted;
    }

    /** The proposals of this node and all its other unapplied entries may each reach the limit, but not exceed twice that together. */
    private boolean hasRoomBesideProposals(long byteCount, long limitBytes) {
        long nodeBytes = sumOverReplicas(replica -> countUnappliedBytes(replica, false));
        return nodeBytes + byteCount <= 2 * getLimitBytes()
                && nodeBytes - sumOverReplicas(WriteBudgets::countProposedBytes) < limitBytes;
    }

    private boolean isCommitOverdue() {
        return context.getNanos() - lastAdmissionNanos > COMMIT_TIMEOUT_NANOS;
    }

    private long getLimitBytes() {
        return context.options().memory().getUnappliedLogBytes();
    }

    private long sumOverReplicas(ToLongFunction<ArcReplica> byteCounter) {
        long byteCount = 0;
        for (ArcReplica replica : replicas) {
            byteCount += byteCounter.applyAsLong(replica);
        }
        return byteCount;
    }

    /** The arcs of a transaction hold its mutations until all of them have finished it. */
    private boolean hasRoomBesideTransactions() {
        long openBytes = replicas.stream()
                .map(ArcReplica::findMachine)
                .mapToLong(machine ->
                        machine == null ? 0 : machine.getTransactions().countBytes())
                .sum();
        return openBytes < context.options().memory().getOpenTransactionBytes();
    }

    /** Returns the size of the uncommitted entries of a leader, and 0 for any other replica. */
    private static long countProposedBytes(ArcReplica replica) {
        RaftLog log = replica.getRaft().getLog();
        return replica.getRaft().isLeader() ? log.getByteCount(log.getCommitIndex(), log.getLastIndex()) : 0;
    }

    /** Returns an upper bound for the small ones among those entries, so that one large write does not exclude small ones. */
    private static long estimateSmallProposedBytes(ArcReplica replica) {
        RaftLog log = replica.getRaft().getLog();
        return Math.min(
                countProposedBytes(replica), (log.getLastIndex() - log.getCommitIndex()) * GUARANTEED_ARC_BYTES);
    }

    private static long countUnappliedBytes(ArcReplica replica, boolean isCommittedOnly) {
        ArcStateMachine machine = replica.findMachine();
        RaftLog log = replica.getRaft().getLog();
        return machine == null
                ? 0
                : log.getByteCount(
                        machine.getAppliedIndex(), isCommittedOnly ? log.getCommitIndex() : log.getLastIndex());
    }
}
