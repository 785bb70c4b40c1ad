package io.arcstore.verification.simulation.environment;

import java.util.ArrayDeque;
import java.util.Deque;

/** An ordered input of an {@link EventLoop}, such as a socket or the completions of a disk. */
public final class Channel {
    private final EventQueue events;
    private final EventLoop loop;
    private final Deque<Runnable> tasks = new ArrayDeque<>();
    private final Runnable runNextTask = this::runNextTask;
    private long lastDueNanos;
    private boolean isHeld;
    private int heldCount;

    Channel(EventQueue events, EventLoop loop) {
        this.events = events;
        this.loop = loop;
    }

    /** Runs {@code task} after {@code delayNanos}, and after every task posted before it. */
    public void post(long delayNanos, Runnable task) {
        tasks.add(task);
        lastDueNanos = Math.max(lastDueNanos, events.getNanos() + delayNanos);
        loop.post(lastDueNanos - events.getNanos(), runNextTask);
    }

    /** While the channel is held, its tasks wait. */
    public void setHeld(boolean shouldHold) {
        isHeld = shouldHold;
        for (; !isHeld && heldCount > 0; heldCount--) {
            loop.post(0, runNextTask);
        }
    }

    /** Runs the oldest task that is waiting, although the channel is held. */
    void releaseOldestTask() {
        if (heldCount == 0) {
            throw new IllegalStateException("no task is waiting");
        }
        heldCount--;
        loop.post(0, tasks.remove());
    }

    private void runNextTask() {
        if (isHeld) {
            heldCount++;
        } else {
            tasks.remove().run();
        }
    }
}
