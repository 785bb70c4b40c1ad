package io.arcstore.node.core;

import io.arcstore.protocol.Scheduler;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/** Whether this node is serving small reads, to which large requests then yield. */
public final class PageActivity {
    private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Fewer reads in a period, such as those of a health check or of the bulk user itself, do not count. */
    private static final int MIN_READ_COUNT = 10;

    private final Scheduler scheduler;
    private long periodStartNanos;
    private final LongAdder readCount = new LongAdder();
    private boolean wasActive;

    public PageActivity(Scheduler scheduler) {
        this.scheduler = scheduler;
        this.periodStartNanos = scheduler.getNanos();
    }

    /** Any thread may call it. */
    public void countSmallRead() {
        readCount.increment();
    }

    /** The first call after a pause averages over all of it. */
    public boolean isActive() {
        long elapsedNanos = scheduler.getNanos() - periodStartNanos;
        if (elapsedNanos >= PERIOD_NANOS) {
            wasActive = readCount.sumThenReset() >= MIN_READ_COUNT * (elapsedNanos / PERIOD_NANOS);
            periodStartNanos += elapsedNanos;
        }
        return wasActive || readCount.sum() >= MIN_READ_COUNT;
    }
}
