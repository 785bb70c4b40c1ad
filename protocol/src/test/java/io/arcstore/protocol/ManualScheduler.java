package io.arcstore.protocol;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/** A scheduler whose clock only the test advances. */
public class ManualScheduler implements Scheduler {
    private final Queue<Timer> timers = new PriorityQueue<>(Comparator.comparingLong(Timer::dueNanos));
    private long nowNanos;

    private record Timer(long dueNanos, Runnable task) {}

    /** Runs the tasks that are due within {@code millis}; with 0, these are the deferred ones. */
    public void advanceMillis(long millis) {
        long endNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(millis);
        while (!timers.isEmpty() && timers.element().dueNanos() <= endNanos) {
            Timer timer = timers.remove();
            nowNanos = Math.max(nowNanos, timer.dueNanos());
            timer.task().run();
        }
        nowNanos = endNanos;
    }

    /** Advances the clock without running timers, as a pause of the process does. */
    public void skipMillis(long millis) {
        nowNanos += TimeUnit.MILLISECONDS.toNanos(millis);
    }

    public boolean hasTimers() {
        return !timers.isEmpty();
    }

    @Override
    public long getNanos() {
        return nowNanos;
    }

    @Override
    public long getWallClockMillis() {
        throw new AssertionError("the code under test must not read the wall clock");
    }

    @Override
    public void defer(Runnable task) {
        schedule(0, task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        timers.add(new Timer(nowNanos + delayNanos, task));
    }
}
