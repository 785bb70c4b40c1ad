package io.arcstore.protocol;

/**
 * The clock and task queue of one event loop. Tasks never run concurrently, and all methods are called on the loop.
 * Time affects only liveness: no promise depends on it.
 */
public interface Scheduler {
    /** Returns a monotonic time with an arbitrary origin. */
    long getNanos();

    /** Returns the wall-clock time since 1970, which may jump. */
    long getWallClockMillis();

    /** Runs {@code task} after the inputs that are ready now, so that their effects can be batched. */
    void defer(Runnable task);

    /** Runs {@code task} once, no earlier than {@code delayNanos} from now. It cannot be cancelled. */
    void schedule(long delayNanos, Runnable task);

    /** Returns the highest share of a core that the thread of the tasks has used for about a second, with a slow decay, or 0 if that is unknown. */
    default double getUtilization() {
        return 0;
    }
}
