package io.arcstore.node.core;

import io.arcstore.protocol.DeferredTask;
import io.arcstore.protocol.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Timeouts that are usually obsolete long before they are due. A timer cannot be cancelled, so it would lengthen the scheduler's queue and keep
 * its objects until the collector has moved them. Here only a timeout that is still needed at the next sweep gets a timer.
 */
public final class LazyTimeouts {

    private static final long SWEEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Scheduler scheduler;
    private final DeferredTask sweepTask;
    private final List<Timeout> timeouts = new ArrayList<>();

    private record Timeout(long deadlineNanos, BooleanSupplier isNeeded, Runnable task) {

        void runIfNeeded() {
            if (isNeeded.getAsBoolean()) {
                task.run();
            }
        }
    }

    public LazyTimeouts(Scheduler scheduler) {
        this.scheduler = scheduler;
        this.sweepTask = new DeferredTask(scheduler, SWEEP_INTERVAL_NANOS, this::scheduleNeededTimeouts);
    }

    /** Runs {@code task} after {@code delayNanos}, if it {@code isNeeded} then. That must stay false once it is. */
    public void scheduleTimeout(long delayNanos, BooleanSupplier isNeeded, Runnable task) {
        Timeout timeout = new Timeout(scheduler.getNanos() + delayNanos, isNeeded, task);
        if (delayNanos <= SWEEP_INTERVAL_NANOS) {
            scheduler.schedule(delayNanos, timeout::runIfNeeded);
        } else {
            timeouts.add(timeout);
            sweepTask.request();
        }
    }

    private void scheduleNeededTimeouts() {
        long nowNanos = scheduler.getNanos();
        for (Timeout timeout : timeouts) {
            if (timeout.isNeeded().getAsBoolean()) {
                scheduler.schedule(Math.max(0, timeout.deadlineNanos() - nowNanos), timeout::runIfNeeded);
            }
        }
        timeouts.clear();
    }
}
