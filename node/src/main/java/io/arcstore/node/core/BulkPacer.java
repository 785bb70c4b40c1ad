package io.arcstore.node.core;

import io.arcstore.protocol.DeferredTask;
import io.arcstore.protocol.Scheduler;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Starts large requests in the order in which their calls started and, while the node serves pages, at a fixed rate of bytes. Each byte costs time on the
 * event loop and in the garbage collector, which pages share, however many cores there are. The budgets of requests and of
 * results bound the queue. See journal/heavy-users.md.
 */
public final class BulkPacer {
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long SWEEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final Scheduler scheduler;
    private final PageActivity pages;
    private final long bytesPerSecond;
    private final DeferredTask pollTask;
    private final DeferredTask sweepTask;
    private final NavigableSet<Waiter> waiters = new TreeSet<>(Waiter::compareStartOrder);
    private long nextSequenceNumber;
    private long nextStartNanos;

    private record Waiter(
            long byteCount,
            long callStartNanos,
            long sequenceNumber,
            BooleanSupplier isExempt,
            BooleanSupplier isExpired,
            Runnable task,
            Runnable onExpired) {
        int compareStartOrder(Waiter other) {
            return callStartNanos != other.callStartNanos
                    ? Long.signum(callStartNanos - other.callStartNanos)
                    : Long.compare(sequenceNumber, other.sequenceNumber);
        }
    }

    public BulkPacer(Scheduler scheduler, PageActivity pages, long bytesPerSecond) {
        this.scheduler = scheduler;
        this.pages = pages;
        this.bytesPerSecond = bytesPerSecond;
        this.pollTask = new DeferredTask(scheduler, POLL_INTERVAL_NANOS, this::startWaiters);
        this.sweepTask = new DeferredTask(scheduler, SWEEP_INTERVAL_NANOS, this::sweepWaiters);
        this.nextStartNanos = scheduler.getNanos();
    }

    /** Runs {@code task}, possibly at once, and delays the following ones for {@code byteCount} bytes. */
    public void submitTask(long byteCount, Runnable task) {
        submitTask(
                byteCount,
                scheduler.getNanos(),
                /* isExempt= */ () -> false,
                /* isExpired= */ () -> false,
                task,
                () -> {});
    }

    /**
     * Also checks two conditions periodically while the task waits. If {@code isExempt} holds, {@code task} runs without a charge.
     * Otherwise, if {@code isExpired} holds, {@code onExpired} runs instead.
     */
    public void submitTask(
            long byteCount,
            long callStartNanos,
            BooleanSupplier isExempt,
            BooleanSupplier isExpired,
            Runnable task,
            Runnable onExpired) {
        if (waiters.isEmpty() && tryCharge(byteCount)) {
            task.run();
        } else {
            waiters.add(
                    new Waiter(byteCount, callStartNanos, nextSequenceNumber++, isExempt, isExpired, task, onExpired));
            sweepTask.request();
            pollTask.request();
        }
    }

    /** Takes back the part of a charge that its task has not used. */
    public void refundBytes(long byteCount) {
        nextStartNanos -= toNanos(byteCount);
    }

    private void startWaiters() {
        while (!waiters.isEmpty()) {
            Waiter oldest = waiters.first();
            if (tryFinishWithoutCharge(oldest)) {
                continue;
            }
            if (!tryCharge(oldest.byteCount())) {
                pollTask.request();
                return;
            }
            waiters.removeFirst().task().run();
        }
    }

    /** A client sends no new attempt while its obsolete one waits here, so that one must not wait for the head of the queue. */
    private void sweepWaiters() {
        for (Waiter waiter : List.copyOf(waiters)) {
            tryFinishWithoutCharge(waiter);
        }
        if (!waiters.isEmpty()) {
            sweepTask.request();
        }
    }

    private boolean tryFinishWithoutCharge(Waiter waiter) {
        boolean isExempt = waiter.isExempt().getAsBoolean();
        if (!isExempt && !waiter.isExpired().getAsBoolean()) {
            return false;
        }
        waiters.remove(waiter);
        (isExempt ? waiter.task() : waiter.onExpired()).run();
        return true;
    }

    /** Returns whether {@code byteCount} bytes may start now, and if so delays the following ones. */
    public boolean tryCharge(long byteCount) {
        long nowNanos = scheduler.getNanos();
        if (pages.isActive() && nowNanos - nextStartNanos < 0) {
            return false;
        }
        nextStartNanos = nowNanos + toNanos(byteCount);
        return true;
    }

    private long toNanos(long byteCount) {
        return byteCount * TimeUnit.SECONDS.toNanos(1) / bytesPerSecond;
    }
}
