package io.arcstore.node.core;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.TimeUnit;

/**
 * Paces the return of leaderships to a peer that was slow, unreachable or restarted. After a delay, each step admits another
 * share of the arcs, so that a cold or still slow peer affects few writes. The delay doubles while the peer keeps becoming slow
 * again. The share depends only on the arc id and the time, so the leaders need not coordinate.
 */
final class LeadershipReturn {
    private static final int STEP_COUNT = 10;
    private static final long STEP_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long MIN_SLOW_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long MAX_SLOW_DELAY_NANOS = TimeUnit.SECONDS.toNanos(80);

    /** For how long after the last step a slow peer counts as having relapsed. */
    private static final long RELAPSE_NANOS = TimeUnit.SECONDS.toNanos(30);

    private int completedStepCount = STEP_COUNT;
    private long firstStepNanos;
    private long slowDelayNanos;
    private boolean hasStartedSinceSlow;

    boolean admitsArc(long arcId) {
        return Math.floorMod(HashCommon.mix(arcId), STEP_COUNT) < completedStepCount;
    }

    /** Starts over, with a first step no earlier than {@code nanos}. */
    void postponeUntil(long nanos) {
        firstStepNanos = completedStepCount > 0 ? nanos : Math.max(firstStepNanos, nanos);
        completedStepCount = 0;
    }

    void recordSlowness(long nowNanos) {
        if (slowDelayNanos == 0 || nowNanos - firstStepNanos > STEP_COUNT * STEP_NANOS + RELAPSE_NANOS) {
            slowDelayNanos = MIN_SLOW_DELAY_NANOS;
        } else if (hasStartedSinceSlow) {
            slowDelayNanos = Math.min(2 * slowDelayNanos, MAX_SLOW_DELAY_NANOS);
        }
        hasStartedSinceSlow = false;
        postponeUntil(nowNanos + slowDelayNanos);
    }

    /** Takes the steps that are due, and returns whether there were any. */
    boolean advance(long nowNanos) {
        if (completedStepCount == STEP_COUNT || nowNanos - firstStepNanos < completedStepCount * STEP_NANOS) {
            return false;
        }
        completedStepCount = (int) Math.min(STEP_COUNT, 1 + (nowNanos - firstStepNanos) / STEP_NANOS);
        hasStartedSinceSlow = true;
        return true;
    }
}
