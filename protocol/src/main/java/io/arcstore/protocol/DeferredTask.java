package io.arcstore.protocol;

/** A task that runs once after a delay, or after the inputs that are ready now, however often it is requested until then. */
public final class DeferredTask {
    private final Scheduler scheduler;
    private final long delayNanos;
    private final Runnable runner;
    private boolean isRequested;

    public DeferredTask(Scheduler scheduler, long delayNanos, Runnable task) {
        this.scheduler = scheduler;
        this.delayNanos = delayNanos;
        this.runner = () -> {
            isRequested = false;
            task.run();
        };
    }

    public void request() {
        if (isRequested) {
            return;
        }
        isRequested = true;
        if (delayNanos == 0) {
            scheduler.defer(runner);
        } else {
            scheduler.schedule(delayNanos, runner);
        }
    }
}
