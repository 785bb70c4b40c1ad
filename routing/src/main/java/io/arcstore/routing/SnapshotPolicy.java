package io.arcstore.routing;

import io.arcstore.model.Arc;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Decides for equal reads across partitions whether the next attempt reads at a snapshot of a primary, instead of pausing commits. */
final class SnapshotPolicy {

    private static final long NO_ARC = -1;

    /** The first attempt at a snapshot usually conflicts, which a query that is not repeated would never regain. */
    private static final int MIN_SINGLE_PRIMARY_ATTEMPTS = 2;

    /** The primary is dropped once its snapshots have listed no intent for this long. */
    private static final long MAX_IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(16);

    private long primaryArcId = NO_ARC;
    private int singlePrimaryCount;
    private long lastIntentNanos;
    private long backoffNanos;
    private long backoffEndNanos;

    /** The primary is kept during a backoff, because under overload no attempt with commit pauses would succeed and name it again. */
    boolean usesSnapshot(long nowNanos) {
        return primaryArcId != NO_ARC && nowNanos >= backoffEndNanos;
    }

    /** Returns the one of {@code partitions} whose snapshot an attempt is to read at, or null. */
    @Nullable
    Arc findPrimary(List<Arc> partitions, long nowNanos) {
        for (int index = 0; usesSnapshot(nowNanos) && index < partitions.size(); index++) {
            if (partitions.get(index).id() == primaryArcId) {
                return partitions.get(index);
            }
        }
        return null;
    }

    /** Records a successful attempt with commit pauses, after which its query has {@code recentPrimaries}. */
    void recordPausingAttempt(RecentPrimaries recentPrimaries, long nowNanos) {
        Long arcId = recentPrimaries.findOnlyArcId();
        singlePrimaryCount = arcId == null ? 0 : Math.min(singlePrimaryCount + 1, MIN_SINGLE_PRIMARY_ATTEMPTS);
        if (arcId == null) {
            primaryArcId = NO_ARC;
        } else if (singlePrimaryCount == MIN_SINGLE_PRIMARY_ATTEMPTS) {
            primaryArcId = arcId;
            lastIntentNanos = nowNanos;
        }
    }

    void recordSuccess(boolean hasListedIntent, long nowNanos) {
        backoffNanos /= 2;
        if (hasListedIntent) {
            lastIntentNanos = nowNanos;
        } else if (nowNanos - lastIntentNanos >= MAX_IDLE_NANOS) {
            primaryArcId = NO_ARC;
            singlePrimaryCount = 0;
        }
    }

    /** Records a read that has given up on snapshots. Those that have started before the last backoff ended count as one. */
    void recordFailure(long startNanos, long nowNanos) {
        if (startNanos >= backoffEndNanos) {
            backoffNanos = Math.max(MIN_BACKOFF_NANOS, Math.min(4 * backoffNanos, MAX_BACKOFF_NANOS));
            backoffEndNanos = nowNanos + backoffNanos;
        }
    }
}
