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
 * depends on a hold. Readers share it, and each one's duration counts from the start of the hold, so overlapping readers
 * cannot starve the writes.
 */
final class CommitHolds {
    private static final long MAX_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final Scheduler scheduler;
    private final Map<Long, Hold> holds = new HashMap<>();

    private static final class Hold {
        final ArcReplica replica;
        final long startNanos;
        final Set<Long> holdIds = new HashSet<>();
        long durationNanos;

        Hold(ArcReplica replica, long startNanos) {
            this.replica = replica;
            this.startNanos = startNanos;
        }
    }

    CommitHolds(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    void acquire(ArcReplica replica, long holdId, long durationNanos) {
        Hold hold = holds.computeIfAbsent(replica.getArcId(), arcId -> new Hold(replica, scheduler.getNanos()));
        boolean isNew = hold.holdIds.isEmpty();
        hold.holdIds.add(holdId);
        hold.durationNanos = Math.clamp(durationNanos, hold.durationNanos, MAX_HOLD_NANOS);
        if (isNew) {
            replica.getRaft().setCommitHeld(true);
            expireWhenDue(hold);
        }
    }

    void release(long arcId, long holdId) {
        Hold hold = holds.get(arcId);
        if (hold != null && hold.holdIds.remove(holdId) && hold.holdIds.isEmpty()) {
            endHold(hold);
        }
    }

    private void expireWhenDue(Hold hold) {
        long remainingNanos = hold.startNanos + hold.durationNanos - scheduler.getNanos();
        if (remainingNanos > 0 && !hold.holdIds.isEmpty()) {
            scheduler.schedule(remainingNanos, () -> expireWhenDue(hold));
        } else {
            endHold(hold);
        }
    }

    private void endHold(Hold hold) {
        if (holds.remove(hold.replica.getArcId(), hold)) {
            hold.replica.getRaft().setCommitHeld(false);
            hold.replica.markDirty();
        }
    }
}
