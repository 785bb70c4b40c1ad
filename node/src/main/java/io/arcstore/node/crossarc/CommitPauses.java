package io.arcstore.node.crossarc;

import io.arcstore.node.replica.ArcReplica;
import io.arcstore.protocol.Scheduler;
import io.arcstore.raft.RaftLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Pauses the commits of arcs that this node leads, so that a cross-arc read validates under write load. No promise
 * depends on a commit pause. Readers share it, and each one's duration counts from the start of the commit pause, so overlapping readers
 * cannot starve the writes.
 *
 * <p>Overlapping readers would still extend every pause to that limit. So while a pause delays a write, a reader whose rank is above
 * that of all its members waits for the next one. A reader waits only for lower ranks, so the waits at several partitions form no cycle.
 */
final class CommitPauses {
    /** The rank of a reader that never waits. */
    static final long LOWEST_RANK = Long.MIN_VALUE;

    private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final int MAX_WAITING_READERS = 1024;

    private final Scheduler scheduler;
    private final Map<Long, CommitPause> commitPauses = new HashMap<>();

    /** {@code onPaused} runs once the commits are paused for this reader, or once it has been released. */
    record Reader(long commitPauseId, long durationNanos, long rank, Runnable onPaused) {}

    private static final class CommitPause {
        final ArcReplica replica;
        final long startNanos;
        final Set<Long> commitPauseIds = new HashSet<>();
        final List<Reader> waitingReaders = new ArrayList<>();
        long durationNanos;
        long maxRank = LOWEST_RANK;

        CommitPause(ArcReplica replica, long startNanos) {
            this.replica = replica;
            this.startNanos = startNanos;
        }

        boolean defersReader(Reader reader) {
            RaftLog log = replica.getRaft().getLog();
            return reader.rank() > maxRank
                    && log.getLastIndex() > log.getCommitIndex()
                    && waitingReaders.size() < MAX_WAITING_READERS;
        }
    }

    CommitPauses(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    void acquire(ArcReplica replica, Reader reader) {
        CommitPause commitPause = commitPauses.get(replica.getArcId());
        if (commitPause != null && commitPause.defersReader(reader)) {
            commitPause.waitingReaders.add(reader);
        } else {
            joinPause(replica, reader);
            reader.onPaused().run();
        }
    }

    void release(long arcId, long commitPauseId) {
        CommitPause commitPause = commitPauses.get(arcId);
        if (commitPause == null) {
            return;
        }
        List<Reader> cancelledReaders = commitPause.waitingReaders.stream()
                .filter(reader -> reader.commitPauseId() == commitPauseId)
                .toList();
        commitPause.waitingReaders.removeAll(cancelledReaders);
        if (commitPause.commitPauseIds.remove(commitPauseId) && commitPause.commitPauseIds.isEmpty()) {
            endPause(commitPause);
        }
        cancelledReaders.forEach(reader -> reader.onPaused().run());
    }

    private void joinPause(ArcReplica replica, Reader reader) {
        CommitPause commitPause = commitPauses.computeIfAbsent(
                replica.getArcId(), arcId -> new CommitPause(replica, scheduler.getNanos()));
        boolean isNew = commitPause.commitPauseIds.isEmpty();
        commitPause.commitPauseIds.add(reader.commitPauseId());
        commitPause.maxRank = Math.max(commitPause.maxRank, reader.rank());
        commitPause.durationNanos = Math.clamp(reader.durationNanos(), commitPause.durationNanos, MAX_PAUSE_NANOS);
        if (isNew) {
            replica.getRaft().setCommitPaused(true);
            expireWhenDue(commitPause);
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

    /** Commits all that a quorum holds, and then starts the pause of the waiting readers. */
    private void endPause(CommitPause commitPause) {
        ArcReplica replica = commitPause.replica;
        if (commitPauses.remove(replica.getArcId(), commitPause)) {
            replica.getRaft().setCommitPaused(false);
            replica.markDirty();
            commitPause.waitingReaders.forEach(reader -> joinPause(replica, reader));
            commitPause.waitingReaders.forEach(reader -> reader.onPaused().run());
        }
    }
}
