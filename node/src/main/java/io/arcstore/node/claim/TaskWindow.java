package io.arcstore.node.claim;

import io.arcstore.protocol.Scheduler;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Queue;
import java.util.function.BiConsumer;

/** Runs an asynchronous task for each of some items, a bounded number at a time. */
public final class TaskWindow<T> {
    private static final int MAX_RUNNING_COUNT = 128;

    private final Scheduler scheduler;
    private final BiConsumer<T, Runnable> task;
    private final Runnable onIdle;
    private final Queue<T> waitingItems = new ArrayDeque<>();
    private int runningCount;

    /** {@code task} gets the action that ends it. {@code onIdle} runs, from a new stack, whenever the last one has ended. */
    TaskWindow(Scheduler scheduler, BiConsumer<T, Runnable> task, Runnable onIdle) {
        this.scheduler = scheduler;
        this.task = task;
        this.onIdle = onIdle;
    }

    /** Runs {@code task} for all {@code items}, and then {@code onDone}, which is at once if there are none. */
    public static <T> void runTasks(
            Scheduler scheduler, Collection<T> items, BiConsumer<T, Runnable> task, Runnable onDone) {
        if (items.isEmpty()) {
            onDone.run();
        } else {
            new TaskWindow<>(scheduler, task, onDone).addItems(items);
        }
    }

    void addItems(Collection<T> items) {
        waitingItems.addAll(items);
        while (runningCount < MAX_RUNNING_COUNT && !waitingItems.isEmpty()) {
            runningCount++;
            task.accept(waitingItems.remove(), () -> scheduler.defer(this::endTask));
        }
    }

    int getWaitingCount() {
        return waitingItems.size();
    }

    private void endTask() {
        if (!waitingItems.isEmpty()) {
            task.accept(waitingItems.remove(), () -> scheduler.defer(this::endTask));
        } else if (--runningCount == 0) {
            onIdle.run();
        }
    }
}
