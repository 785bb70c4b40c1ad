package io.arcstore.node.evaluation;

import io.arcstore.model.Position;
import io.arcstore.node.change.Lock;
import io.arcstore.protocol.IdempotencyKey;
import io.arcstore.protocol.write.TransactionAttempt;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The locks that one part needs, and its state while it waits for them in a {@link LockTable}. */
public final class LockRequest {
    final long rootHash;
    final List<Lock> locks;
    final @Nullable IdempotencyKey key;
    final long startStamp;

    /** The attempt that will hold the locks, or null for a decider, which only needs them to be free. */
    final @Nullable TransactionAttempt holder;

    /** Whether it may increment a position after an unfinished intent of the same decider, instead of waiting. */
    final Predicate<Position> canFollowIntent;

    /** Present while the part waits. */
    @Nullable
    Runnable onWake;

    boolean isQueued;

    /** {@code locks} come from {@link Lock#listLocks}, and {@code startStamp} is as in {@link TransactionAttempt}. */
    public LockRequest(
            long rootHash,
            List<Lock> locks,
            @Nullable IdempotencyKey key,
            long startStamp,
            @Nullable TransactionAttempt holder,
            Predicate<Position> canFollowIntent) {
        this.rootHash = rootHash;
        this.locks = locks;
        this.key = key;
        this.startStamp = startStamp;
        this.holder = holder;
        this.canFollowIntent = canFollowIntent;
    }

    public long getStartStamp() {
        return startStamp;
    }

    /** Returns whether it can take {@code lock} after {@code predecessor}, if that stores the document. */
    boolean canFollow(Lock lock, @Nullable TransactionAttempt predecessor) {
        return holder != null
                && predecessor != null
                && lock.mode() == Lock.Mode.EXCLUSIVE
                && holder.decider().equals(predecessor.decider())
                && canFollowIntent.test(lock.position());
    }

    boolean conflictsWith(LockRequest other) {
        int otherIndex = 0;
        for (int index = 0; index < locks.size() && otherIndex < other.locks.size(); ) {
            Lock lock = locks.get(index);
            Lock otherLock = other.locks.get(otherIndex);
            if ((lock.isExclusive() || otherLock.isExclusive())
                    && lock.getInterval().overlaps(otherLock.getInterval())
                    && !(canFollow(lock, other.holder) && other.canFollow(otherLock, holder))) {
                return true;
            }
            if (lock.position().isBefore(otherLock.position())) {
                index++;
            } else {
                otherIndex++;
            }
        }
        return false;
    }
}
