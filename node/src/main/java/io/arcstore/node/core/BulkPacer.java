package io.arcstore.node.core;

import io.arcstore.protocol.DeferredTask;
import io.arcstore.protocol.Scheduler;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Starts large requests in arrival order and, while the node serves pages, at a fixed rate of bytes. Each byte costs time on the
 * event loop and in the garbage collector, which pages share, however many cores there are. The budgets of requests and of
 * results bound the queue. See journal/heavy-users.md.
 */
public final class BulkPacer {
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final Scheduler scheduler;
    private final PageActivity pages;
    private final long bytesPerSecond;
    private final DeferredTask pollTask;
    private final Queue<Waiter> waiters = new ArrayDeque<>();
    private long nextStartNanos;

    private record Waiter(
            long byteCount, BooleanSupplier isExempt, BooleanSupplier isExpired, Runnable task, Runnable onExpired) {}

    public BulkPacer(Scheduler scheduler, PageActivity pages, long bytesPerSecond) {
        this.scheduler = scheduler;
        this.pages = pages;
        this.bytesPerSecond = bytesPerSecond;
        this.pollTask = new DeferredTask(scheduler, POLL_INTERVAL_NANOS, this::startWaiters);
        this.nextStartNanos = scheduler.getNanos();
    }

    /** Runs {@code task}, possibly at once, and delays the following ones for {@code byteCount} bytes. */
    public void submitTask(long byteCount, Runnable task) {
        submitTask(byteCount, /* isExempt= */ () -> false, /* isExpired= */ () -> false, task, () -> {});
    }

    /**
     * Also checks two conditions while the task is the oldest waiter. If {@code isExempt} holds, {@code task} runs without a charge.
     * Otherwise, if {@code isExpired} holds, {@code onExpired} runs instead.
     */
    public void submitTask(
            long byteCount, BooleanSupplier isExempt, BooleanSupplier isExpired, Runnable task, Runnable onExpired) {
        if (waiters.isEmpty() && tryCharge(byteCount)) {
            task.run();
        } else {
            waiters.add(new Waiter(byteCount, isExempt, isExpired, task, onExpired));
            pollTask.request();
        }
    }

    /** Takes back the part of a charge that its task has not used. */
    public void refundBytes(long byteCount) {
        nextStartNanos -= toNanos(byteCount);
    }

    private void startWaiters() {
        while (!waiters.isEmpty()) {
            Waiter oldest = waiters.element();
            if (oldest.isExempt().getAsBoolean()) {
                waiters.remove().task().run();
            } else if (oldest.isExpired().getAsBoolean()) {
                waiters.remove().onExpired().run();
            } else if (tryCharge(oldest.byteCount())) {
                waiters.remove().task().run();
            } else {
                pollTask.request();
                return;
            }
        }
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
