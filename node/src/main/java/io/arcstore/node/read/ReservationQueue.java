package io.arcstore.node.read;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Limits;
import io.arcstore.node.port.ReplyChannel;
import io.arcstore.node.read.ReadMemory.Requester;
import io.arcstore.protocol.DeferredTask;
import io.arcstore.protocol.Scheduler;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Grants reservations from one byte limit in arrival order, except that a few continuations precede each new read. A reservation above the limit is granted
 * when it is the only one. One whose channel is busy keeps its position, and delays no other channel.
 */
final class ReservationQueue {
    private static final int MAX_WAITER_COUNT = 2048;
    private static final int MAX_CONSECUTIVE_CONTINUATIONS = 4;

    /** Below a third of the default read timeout, after which a client sends the same node a duplicate. */
    private static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    /** Channels do not report that their output has left. */
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final Scheduler scheduler;
    private final long limitBytes;
    private final boolean isChannelLimited;
    private final DeferredTask dispatchTask;
    private final DeferredTask pollTask;
    private final Deque<Waiter> continuations = new ArrayDeque<>();
    private final Deque<Waiter> newWaiters = new ArrayDeque<>();
    private final Map<ReplyChannel, Long> reservedBytesByChannel = new HashMap<>();
    private final AtomicLong reservedBytes = new AtomicLong();
    private volatile boolean hasWaiters;
    private long consecutiveContinuationCount;

    private record Waiter(
            long byteCount,
            boolean isContinuation,
            long deadlineNanos,
            Requester requester,
            Consumer<Runnable> onGranted) {}

    /** With {@code isChannelLimited}, a channel must have capacity, and gets nothing more once it has reserved one full reply or half the limit. */
    ReservationQueue(Scheduler scheduler, long limitBytes, boolean isChannelLimited) {
        this.scheduler = scheduler;
        this.limitBytes = limitBytes;
        this.isChannelLimited = isChannelLimited;
        this.dispatchTask = new DeferredTask(scheduler, 0, this::dispatchWaiters);
        this.pollTask = new DeferredTask(scheduler, POLL_INTERVAL_NANOS, this::dispatchWaiters);
    }

    /** See {@link ReadMemory#reserveBytes}. */
    void reserveBytes(long byteCount, boolean isContinuation, Requester requester, Consumer<Runnable> onGranted) {
        if (getWaiterCount() == 0 && hasFreeBytes(byteCount) && isChannelReady(requester)) {
            grantReservation(byteCount, requester, onGranted);
        } else if (getWaiterCount() >= MAX_WAITER_COUNT) {
            requester.onRefused(ErrorCode.OVERLOADED, "has too many reads in progress for");
        } else {
            (isContinuation ? continuations : newWaiters)
                    .add(new Waiter(
                            byteCount, isContinuation, scheduler.getNanos() + MAX_WAIT_NANOS, requester, onGranted));
            hasWaiters = true;
            dispatchTask.request();
        }
    }

    /**
     * Reserves {@code byteCount} if nothing waits and they are free. Any thread may call it, so a concurrent grant of the event loop can
     * exceed the limit by one reservation.
     */
    boolean tryReserveBytes(long byteCount) {
        if (hasWaiters) {
            return false;
        }
        if (reservedBytes.addAndGet(byteCount) > limitBytes) {
            releaseBytes(byteCount);
            return false;
        }
        return true;
    }

    /** Ends a reservation of {@link #tryReserveBytes}. Waiters notice that at the next poll. */
    void releaseBytes(long byteCount) {
        reservedBytes.addAndGet(-byteCount);
    }

    private void dispatchWaiters() {
        if (consecutiveContinuationCount < MAX_CONSECUTIVE_CONTINUATIONS) {
            dispatchQueue(newWaiters, dispatchQueue(continuations, true));
        } else {
            dispatchQueue(continuations, dispatchQueue(newWaiters, true));
        }
        hasWaiters = getWaiterCount() > 0;
        if (hasWaiters) {
            pollTask.request();
        }
    }

    /** Returns whether later waiters may be granted, because none of these lacks free bytes. */
    private boolean dispatchQueue(Deque<Waiter> waiters, boolean mayGrant) {
        Deque<Waiter> skippedWaiters = new ArrayDeque<>();
        boolean isBlocked = false;
        while (!waiters.isEmpty() && !isBlocked) {
            Waiter waiter = waiters.remove();
            Requester requester = waiter.requester();
            if (scheduler.getNanos() - waiter.deadlineNanos() >= 0 || requester.isAbandoned()) {
                requester.onRefused(ErrorCode.NO_READ_MEMORY, "has no free memory for a read of");
            } else if (!isChannelReady(requester)) {
                skippedWaiters.push(waiter);
            } else if (mayGrant && hasFreeBytes(waiter.byteCount())) {
                consecutiveContinuationCount = waiter.isContinuation() ? consecutiveContinuationCount + 1 : 0;
                grantReservation(waiter.byteCount(), requester, waiter.onGranted());
            } else {
                skippedWaiters.push(waiter);
                isBlocked = true;
            }
        }
        skippedWaiters.forEach(waiters::addFirst);
        return !isBlocked;
    }

    private void grantReservation(long byteCount, Requester requester, Consumer<Runnable> onGranted) {
        ReplyChannel channel = requester.getChannel();
        addReservedBytes(channel, byteCount);
        onGranted.accept(() -> {
            addReservedBytes(channel, -byteCount);
            if (getWaiterCount() > 0) {
                dispatchTask.request();
            }
        });
    }

    private void addReservedBytes(ReplyChannel channel, long delta) {
        reservedBytes.addAndGet(delta);
        if (isChannelLimited && !channel.equals(ReplyChannel.UNBUFFERED)) {
            reservedBytesByChannel.merge(channel, delta, (held, _) -> held + delta == 0 ? null : held + delta);
        }
    }

    private boolean hasFreeBytes(long byteCount) {
        long usedBytes = reservedBytes.get();
        return usedBytes == 0 || usedBytes + byteCount <= limitBytes;
    }

    private boolean isChannelReady(Requester requester) {
        ReplyChannel channel = requester.getChannel();
        return !isChannelLimited
                || (channel.hasCapacity()
                        && reservedBytesByChannel.getOrDefault(channel, 0L)
                                < Math.min(limitBytes / 2, Limits.MAX_REPLY_BYTES));
    }

    private int getWaiterCount() {
        return continuations.size() + newWaiters.size();
    }
}
