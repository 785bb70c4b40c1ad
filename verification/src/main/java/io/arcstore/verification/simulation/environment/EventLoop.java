package io.arcstore.verification.simulation.environment;

import static io.arcstore.verification.simulation.environment.EventQueue.MICROSECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;

import io.arcstore.protocol.Scheduler;
import java.util.ArrayList;
import java.util.List;

/**
 * The event loop and the clock of one process. While it is paused its inputs wait; they then run in any order that
 * keeps each {@link Channel} in sequence. After {@link #stop} nothing runs. An exception from a task fails the run.
 */
public final class EventLoop implements Scheduler {
    public static final long WALL_CLOCK_ORIGIN_SECOND = 1_800_000_000;

    private static final long MAX_DISPATCH_NANOS = 20 * MICROSECOND;

    private final String name;
    private final EventQueue events;
    private final RandomSource random;
    private final Channel deferredTasks;
    private final List<Runnable> pausedTasks = new ArrayList<>();
    private final List<Runnable> frozenTimers = new ArrayList<>();
    private boolean isStopped;
    private boolean isPaused;
    private boolean isClockFrozen;
    private long stallEndNanos;
    private double utilization;

    /** The local time minus the simulated time or, while the clock is frozen, the local time. */
    private long clockNanos;

    private long wallClockOffsetMillis = WALL_CLOCK_ORIGIN_SECOND * 1000;
    private long maxMillisBeforeJump;

    public EventLoop(String name, EventQueue events, RandomSource random) {
        this.name = name;
        this.events = events;
        this.random = random;
        this.deferredTasks = createChannel();
        this.clockNanos = random.nextLong(-(1L << 60), 1L << 60);
    }

    @Override
    public long getNanos() {
        return isClockFrozen ? clockNanos : clockNanos + events.getNanos();
    }

    @Override
    public double getUtilization() {
        return utilization;
    }

    /** Sets what the node is told. It changes no delay. */
    public void setUtilization(double utilization) {
        this.utilization = utilization;
    }

    @Override
    public long getWallClockMillis() {
        return wallClockOffsetMillis + events.getNanos() / MILLISECOND;
    }

    @Override
    public void defer(Runnable task) {
        deferredTasks.post(random.nextLong(1, MAX_DISPATCH_NANOS), task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        scheduleAt(getNanos() + delayNanos, task);
    }

    /** Returns the highest time that the wall clock has shown. */
    public long getMaxWallClockMillis() {
        return Math.max(maxMillisBeforeJump, getWallClockMillis());
    }

    /** Returns the time of the simulation, which no clock fault affects. */
    long getSimulatedNanos() {
        return events.getNanos();
    }

    public Channel createChannel() {
        return new Channel(events, this);
    }

    /** Runs {@code task} after a delay in simulated time, whatever the local clock does. */
    public void post(long delayNanos, Runnable task) {
        events.schedule(delayNanos, () -> execute(task));
    }

    /** Runs {@code task} now, unless the process is paused, stalled or stopped. */
    public void execute(Runnable task) {
        if (isPaused && !isStopped) {
            pausedTasks.add(task);
        } else if (events.getNanos() < stallEndNanos) {
            post(stallEndNanos - events.getNanos(), task);
        } else if (!isStopped) {
            try {
                task.run();
            } catch (RuntimeException exception) {
                throw new AssertionError(name + " threw " + exception, exception);
            }
        }
    }

    public boolean isStopped() {
        return isStopped;
    }

    public void stop() {
        isStopped = true;
    }

    public void setPaused(boolean shouldPause) {
        isPaused = shouldPause;
        if (!isPaused) {
            pausedTasks.forEach(task -> post(random.nextLong(MAX_DISPATCH_NANOS), task));
            pausedTasks.clear();
        }
    }

    /** Runs no task for {@code durationNanos}, independently of {@link #setPaused}. */
    public void stallFor(long durationNanos) {
        stallEndNanos = Math.max(stallEndNanos, events.getNanos() + durationNanos);
    }

    public void setClockFrozen(boolean shouldFreeze) {
        long localNanos = getNanos();
        isClockFrozen = shouldFreeze;
        clockNanos = isClockFrozen ? localNanos : localNanos - events.getNanos();
        if (!isClockFrozen) {
            frozenTimers.forEach(Runnable::run);
            frozenTimers.clear();
        }
    }

    /** Moves the monotonic clock forward, and the wall clock in either direction. */
    public void jumpClock(long forwardNanos, long wallClockMillis) {
        maxMillisBeforeJump = getMaxWallClockMillis();
        clockNanos += forwardNanos;
        wallClockOffsetMillis += wallClockMillis;
    }

    private void scheduleAt(long deadlineNanos, Runnable task) {
        post(deadlineNanos - getNanos() + random.nextLong(1, MAX_DISPATCH_NANOS), () -> {
            if (getNanos() - deadlineNanos >= 0) {
                task.run();
            } else if (isClockFrozen) {
                frozenTimers.add(() -> scheduleAt(deadlineNanos, task));
            } else {
                scheduleAt(deadlineNanos, task);
            }
        });
    }
}
