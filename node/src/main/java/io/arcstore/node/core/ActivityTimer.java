package io.arcstore.node.core;

import io.arcstore.protocol.RestartableTimer;
import io.arcstore.protocol.Scheduler;
import java.util.concurrent.TimeUnit;

/**
 * Runs the periodic work of a node: often while the node is active, and rarely once it is idle. The first activity of an
 * idle node starts a round at once. See journal/idle-nodes.md.
 */
public final class ActivityTimer {
    static final long ACTIVE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    static final long IDLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final RestartableTimer roundTimer;
    private final long activeRoundCount;
    private final Runnable periodicWork;
    private long roundsSinceActivity;

    /** The node is idle after more than {@code idleTimeoutNanos} without activity. */
    public ActivityTimer(Scheduler scheduler, long idleTimeoutNanos, Runnable periodicWork) {
        this.roundTimer = new RestartableTimer(scheduler, this::runRound);
        this.activeRoundCount = Math.ceilDiv(idleTimeoutNanos, ACTIVE_INTERVAL_NANOS) + 1;
        this.periodicWork = periodicWork;
    }

    /** Runs the first round. */
    public void start() {
        runRound();
    }

    public void recordActivity() {
        if (isIdle()) {
            roundTimer.start(0);
        }
        roundsSinceActivity = 0;
    }

    boolean isIdle() {
        return roundsSinceActivity > activeRoundCount;
    }

    private void runRound() {
        roundsSinceActivity++;
        roundTimer.start(isIdle() ? IDLE_INTERVAL_NANOS : ACTIVE_INTERVAL_NANOS);
        periodicWork.run();
    }
}
