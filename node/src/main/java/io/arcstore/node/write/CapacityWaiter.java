package io.arcstore.node.write;

import io.arcstore.protocol.Scheduler;
import java.util.concurrent.TimeUnit;

/**
 * Lets one write of a node wait for memory. A follower applies a write after its acknowledgement, so a single client can find the
 * memory of a node taken by its own previous write. That is no overload.
 */
public final class CapacityWaiter {
    /** Half the default timeout of a client, so that it receives the refusal instead of an unknown outcome. */
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final Scheduler scheduler;
    private boolean isWriteWaiting;

    CapacityWaiter(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Schedules {@code retry}, unless another write waits or this one has timed out. */
    public boolean tryAwaitCapacity(Arrival arrival, Runnable retry) {
        if (isWriteWaiting || scheduler.getNanos() - arrival.nanos() >= TIMEOUT_NANOS) {
            return false;
        }
        isWriteWaiting = true;
        scheduler.schedule(POLL_NANOS, () -> {
            isWriteWaiting = false;
            retry.run();
        });
        return true;
    }
}
