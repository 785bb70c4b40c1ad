package io.arcstore.protocol;

/** Runs a task after a delay. Each start cancels the pending run. */
public final class RestartableTimer {
    private final Scheduler scheduler;
    private final Runnable task;
    private long startCount;

    public RestartableTimer(Scheduler scheduler, Runnable task) {
        this.scheduler = scheduler;
        this.task = task;
    }

    public void start(long delayNanos) {
        long startNumber = ++startCount;
        scheduler.schedule(delayNanos, () -> {
            if (startNumber == startCount) {
                task.run();
            }
        });
    }
}
