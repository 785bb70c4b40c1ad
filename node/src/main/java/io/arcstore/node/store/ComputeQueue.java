package io.arcstore.node.store;

import io.arcstore.storage.api.DocumentStore;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs long computations on the reader threads of the store, on so few at a time that cold reads find a free one. */
final class ComputeQueue {
    private static final int MAX_RUNNING_TASKS = 2;

    private final DocumentStore store;

    /** Bounded by the requests in progress, and one task per arc. */
    private final Queue<Runnable> waitingTasks = new ArrayDeque<>();

    private int runningCount;

    ComputeQueue(DocumentStore store) {
        this.store = store;
    }

    <T> void submitTask(Supplier<T> task, Consumer<T> callback) {
        waitingTasks.add(() -> store.read(view -> task.get(), result -> {
            runningCount--;
            startNextTask();
            callback.accept(result);
        }));
        startNextTask();
    }

    private void startNextTask() {
        if (runningCount < MAX_RUNNING_TASKS && !waitingTasks.isEmpty()) {
            runningCount++;
            waitingTasks.remove().run();
        }
    }
}
