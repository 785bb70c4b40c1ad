package io.arcstore.node.core;

import io.arcstore.protocol.RestartableTimer;
import io.arcstore.protocol.Scheduler;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Runs the periodic work of a node: often while the node is active, and rarely once it is idle. The first activity of an
 * idle node starts a round at once. See journal/idle-nodes.md.
 */
public final class ActivityTimer {
    static final long ACTIVE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    static final long IDLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final int LAG_ROUND_COUNT = 50;

    private final Scheduler scheduler;
    private final long[] lagNanos = new long[LAG_ROUND_COUNT];
    private final RestartableTimer roundTimer;
    private final long activeRoundCount;
    private final Runnable periodicWork;
    private long roundsSinceActivity;
    private long dueNanos;
    private int nextLagIndex;
    private volatile boolean isActive;
    private volatile boolean hasConcurrentActivity;

    /** The node is idle after more than {@code idleTimeoutNanos} without activity. */
    public ActivityTimer(Scheduler scheduler, long idleTimeoutNanos, Runnable periodicWork) {
        this.scheduler = scheduler;
        this.roundTimer = new RestartableTimer(scheduler, this::runRound);
        this.activeRoundCount = Math.ceilDiv(idleTimeoutNanos, ACTIVE_INTERVAL_NANOS) + 1;
        this.periodicWork = periodicWork;
    }

    /** Runs the first round. */
    public void start() {
        dueNanos = scheduler.getNanos();
        runRound();
    }

    public void recordActivity() {
        if (isIdle()) {
            scheduleRound(0);
        }
        roundsSinceActivity = 0;
    }

    /** Like {@link #recordActivity}, for any thread. Returns false if the node is idle, which only its event loop can end. */
    public boolean tryRecordActivity() {
        if (!isActive) {
            return false;
        }
        if (!hasConcurrentActivity) {
            hasConcurrentActivity = true;
        }
        return true;
    }

    boolean isIdle() {
        return roundsSinceActivity > activeRoundCount;
    }

    /** Returns how late a tenth of the last rounds have started: the process was frozen or starved, or its loop was busy. */
    long computeLagMicros() {
        long[] sortedNanos = lagNanos.clone();
        Arrays.sort(sortedNanos);
        return TimeUnit.NANOSECONDS.toMicros(sortedNanos[LAG_ROUND_COUNT - LAG_ROUND_COUNT / 10]);
    }

    long getLastLagMicros() {
        return TimeUnit.NANOSECONDS.toMicros(lagNanos[Math.floorMod(nextLagIndex - 1, LAG_ROUND_COUNT)]);
    }

    private void scheduleRound(long delayNanos) {
        dueNanos = scheduler.getNanos() + delayNanos;
        roundTimer.start(delayNanos);
    }

    private void runRound() {
        lagNanos[nextLagIndex] = Math.max(0, scheduler.getNanos() - dueNanos);
        nextLagIndex = (nextLagIndex + 1) % LAG_ROUND_COUNT;
        if (hasConcurrentActivity) {
            hasConcurrentActivity = false;
            roundsSinceActivity = 0;
        }
        roundsSinceActivity++;
        isActive = !isIdle();
        scheduleRound(isIdle() ? IDLE_INTERVAL_NANOS : ACTIVE_INTERVAL_NANOS);
        periodicWork.run();
    }
}
