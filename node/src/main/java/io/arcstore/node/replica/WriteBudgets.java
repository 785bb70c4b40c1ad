package io.arcstore.node.replica;

import io.arcstore.node.core.ByteSemaphore;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.protocol.Request;
import io.arcstore.raft.RaftLog;
import java.util.Collection;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the heap that the writes of all arcs of a node take together. Entries are refused before they enter the log. A
 * committed entry cannot be refused, so it waits, and holds nothing but its encoded bytes meanwhile. No outcome depends on
 * these limits, which differ between nodes. See journal/write-memory.md.
 */
public final class WriteBudgets {
    /** An arc may always hold this much, so that large writes elsewhere do not stop small ones, elections or moves. */
    private static final long GUARANTEED_ARC_BYTES = 64 << 10;

    /** Two uncommitted entries could each keep the other from a majority, so they exclude further entries only this long. */
    private static final long COMMIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Entries that are committed without this node leave a part of the limit to those for which writes wait. */
    private static final double CATCH_UP_SHARE = 0.5;

    private final NodeContext context;
    private final ApplyScheduler applyScheduler;
    private final Collection<ArcReplica> replicas;
    private final ByteSemaphore runs;
    private final ByteSemaphore largeWrites;
    private long lastAdmissionNanos;
    private long evaluatedBytes;

    /** {@code replicas} is a live view. */
    WriteBudgets(NodeContext context, Collection<ArcReplica> replicas) {
        this.context = context;
        this.replicas = replicas;
        this.applyScheduler = new ApplyScheduler(context.store(), context.scheduler());
        this.runs = new ByteSemaphore(context.options().memory().getApplyRunBytes());
        this.largeWrites = new ByteSemaphore(context.options().memory().getLargeWriteBytes());
        this.lastAdmissionNanos = context.getNanos();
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

    /** Returns whether the leader {@code replica} may propose {@code write} now. The limit of requests bounds the small ones. */
    public boolean admitWrite(ArcReplica replica, Request.Write write) {
        return admitWrite(replica, write.countBytes());
    }

    /** The same for a part of a transaction, whose statements have {@code byteCount} bytes. */
    public boolean admitWrite(ArcReplica replica, long byteCount) {
        return byteCount <= GUARANTEED_ARC_BYTES
                || (hasRoomBesideTransactions() && admitEntries(replica, byteCount, /* isCatchUp= */ false));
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

    /** Returns whether the log of {@code replica} may grow by {@code byteCount} bytes now. */
    boolean admitEntries(ArcReplica replica, long byteCount, boolean isCatchUp) {
        if (byteCount + countUnappliedBytes(replica, true) <= GUARANTEED_ARC_BYTES) {
            return true;
        }
        boolean isCommitOverdue = context.getNanos() - lastAdmissionNanos > COMMIT_TIMEOUT_NANOS;
        long nodeBytes = 0;
        for (ArcReplica other : replicas) {
            nodeBytes += countUnappliedBytes(other, isCommitOverdue);
        }
        boolean isAdmitted = nodeBytes
                < (isCatchUp ? CATCH_UP_SHARE : 1) * context.options().memory().getUnappliedLogBytes();
        if (isAdmitted) {
            lastAdmissionNanos = context.getNanos();
        }
        return isAdmitted;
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

    private static long countUnappliedBytes(ArcReplica replica, boolean isCommittedOnly) {
        ArcStateMachine machine = replica.findMachine();
        RaftLog log = replica.getRaft().getLog();
        return machine == null
                ? 0
                : log.getByteCount(
                        machine.getAppliedIndex(), isCommittedOnly ? log.getCommitIndex() : log.getLastIndex());
    }
}
