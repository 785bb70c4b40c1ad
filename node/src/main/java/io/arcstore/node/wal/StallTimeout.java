package io.arcstore.node.wal;

import java.util.concurrent.TimeUnit;

/**
 * How long an append may be pending before the disk counts as stalled. The peers of a stalled node treat it as unreachable, which
 * stops an arc if its other owners are as slow. So the timeout follows the appends that this disk has recently completed. A hung
 * disk completes none, and keeps its timeout.
 */
final class StallTimeout {
    private static final long MIN_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Leaves a second of the five in which the arcs of a hung disk must serve again. */
    private static final long MAX_NANOS = TimeUnit.SECONDS.toNanos(4);

    private static final long MAX_NANOS_BESIDE_SLOW_PEER = TimeUnit.SECONDS.toNanos(30);

    /** An append can wait for several syncs: its own, the previous one, and those that start a segment. */
    private static final int APPEND_DURATION_RATIO = 4;

    private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(60);

    private long periodStartNanos;
    private long maxAppendNanos;
    private long previousMaxAppendNanos;

    StallTimeout(long nowNanos) {
        periodStartNanos = nowNanos;
    }

    /** Only an append ends a period, so an idle disk keeps its timeout. */
    void recordAppend(long durationNanos, long nowNanos) {
        if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
            periodStartNanos = nowNanos;
            previousMaxAppendNanos = maxAppendNanos;
            maxAppendNanos = 0;
        }
        maxAppendNanos = Math.max(maxAppendNanos, durationNanos);
    }

    long getNanos(boolean canPeersTakeOver) {
        return Math.clamp(
                APPEND_DURATION_RATIO * Math.max(maxAppendNanos, previousMaxAppendNanos),
                MIN_NANOS,
                canPeersTakeOver ? MAX_NANOS : MAX_NANOS_BESIDE_SLOW_PEER);
    }
}
