package io.arcstore.routing;

import java.util.concurrent.TimeUnit;

/** Decides for equal reads across partitions whether the client coordinates the next one, or delegates it to a node. */
final class DelegationPolicy {
    /** Further reads share the rounds of a node. */
    private static final int MAX_CONCURRENT_READS = 16;

    /** The rounds of a node pause commits, which reads at a snapshot avoid. So those have higher limits. */
    private static final int MAX_CONCURRENT_SNAPSHOT_READS = 256;

    private static final int MAX_EMPTY_SNAPSHOT_PARTITIONS = 4;

    private static final long FAILURE_DELEGATION_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    // Only a node skips empty partitions, so it gets the reads that keep finding more of them than this.
    private static final int MAX_EMPTY_PARTITIONS = 1;
    private static final long MIN_EMPTY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    // The client checks again whether they are empty once both have passed.
    private static final int RECHECK_INTERVAL_READS = 16;
    private static final long RECHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long NEVER = Long.MAX_VALUE;

    private int activeCount;
    private long failureDelegationEndNanos;
    private long emptyDelegationStartNanos = NEVER;
    private long recheckNanos;
    private int readsUntilRecheck;

    /** Returns true if the client coordinates a read, which must then {@link #endRead}. */
    boolean admitRead(long nowNanos, boolean usesSnapshot) {
        if (nowNanos < failureDelegationEndNanos
                || activeCount >= (usesSnapshot ? MAX_CONCURRENT_SNAPSHOT_READS : MAX_CONCURRENT_READS)) {
            return false;
        }
        if (nowNanos >= emptyDelegationStartNanos) {
            if (readsUntilRecheck > 0 || nowNanos < recheckNanos) {
                readsUntilRecheck = Math.max(0, readsUntilRecheck - 1);
                return false;
            }
            scheduleRecheck(nowNanos);
        }
        activeCount++;
        return true;
    }

    void endRead() {
        activeCount--;
    }

    /** Records a read that conflicted repeatedly or was refused. */
    void recordFailure(long nowNanos) {
        failureDelegationEndNanos = nowNanos + FAILURE_DELEGATION_NANOS;
    }

    void recordSnapshot(int emptyPartitionCount, boolean usesSnapshot, long nowNanos) {
        if (emptyPartitionCount <= (usesSnapshot ? MAX_EMPTY_SNAPSHOT_PARTITIONS : MAX_EMPTY_PARTITIONS)) {
            emptyDelegationStartNanos = NEVER;
        } else if (emptyDelegationStartNanos == NEVER) {
            emptyDelegationStartNanos = nowNanos + MIN_EMPTY_NANOS;
            scheduleRecheck(nowNanos);
        }
    }

    private void scheduleRecheck(long nowNanos) {
        recheckNanos = nowNanos + RECHECK_INTERVAL_NANOS;
        readsUntilRecheck = RECHECK_INTERVAL_READS;
    }
}
