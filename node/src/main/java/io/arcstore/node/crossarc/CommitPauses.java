package io.arcstore.node.crossarc;

import io.arcstore.node.replica.ArcReplica;
import io.arcstore.protocol.Scheduler;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Pauses the commits of arcs that this node leads, so that a cross-arc read validates under write load. No promise
 * depends on a commit pause. Readers share it, and each one's duration counts from the start of the commit pause, so overlapping readers
 * cannot starve the writes.
 */
final class CommitPauses {
    private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final Scheduler scheduler;
    private final Map<Long, CommitPause> commitPauses = new HashMap<>();

    private static final class CommitPause {
        final ArcReplica replica;
        final long startNanos;
        final Set<Long> commitPauseIds = new HashSet<>();
        long durationNanos;

        CommitPause(ArcReplica replica, long startNanos) {
            this.replica = replica;
            this.startNanos = startNanos;
        }
    }

    CommitPauses(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    void acquire(ArcReplica replica, long commitPauseId, long durationNanos) {
        CommitPause commitPause = commitPauses.computeIfAbsent(
                replica.getArcId(), arcId -> new CommitPause(replica, scheduler.getNanos()));
        boolean isNew = commitPause.commitPauseIds.isEmpty();
        commitPause.commitPauseIds.add(commitPauseId);
        commitPause.durationNanos = Math.clamp(durationNanos, commitPause.durationNanos, MAX_PAUSE_NANOS);
        if (isNew) {
            replica.getRaft().setCommitPaused(true);
            expireWhenDue(commitPause);
        }
    }

    void release(long arcId, long commitPauseId) {
        CommitPause commitPause = commitPauses.get(arcId);
        if (commitPause != null
                && commitPause.commitPauseIds.remove(commitPauseId)
                && commitPause.commitPauseIds.isEmpty()) {
            endPause(commitPause);
        }
    }

    private void expireWhenDue(CommitPause commitPause) {
        long remainingNanos = commitPause.startNanos + commitPause.durationNanos - scheduler.getNanos();
        if (remainingNanos > 0 && !commitPause.commitPauseIds.isEmpty()) {
            scheduler.schedule(remainingNanos, () -> expireWhenDue(commitPause));
        } else {
            endPause(commitPause);
        }
    }

    private void endPause(CommitPause commitPause) {
        if (commitPauses.remove(commitPause.replica.getArcId(), commitPause)) {
            commitPause.replica.getRaft().setCommitPaused(false);
            commitPause.replica.markDirty();
        }
    }
}
