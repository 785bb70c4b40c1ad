package io.arcstore.storage.common;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs short tasks that arrive together one after another, on one thread of a pool. That saves a wake-up for each, and the later
 * ones find their code in the processor's caches; see journal/page-cost.md. The first task of a batch starts at once, and a batch takes
 * no further task once it has had {@link #MAX_TASK_COUNT}. It is thread-safe.
 */
public final class TaskBatcher {
    static final int MAX_TASK_COUNT = 8;

    /** An older batch may be waiting for a slow disk. The next task starts another, which takes over the waiting ones. */
    static final long MAX_AGE_NANOS = 1_000_000;

    private final Consumer<WorkerPool.Task> pool;
    private final LongSupplier clock;

    /** Guarded by this, like the fields of every batch. */
    private @Nullable Batch openBatch;

    private static final class Batch {
        final Queue<WorkerPool.Task> tasks = new ArrayDeque<>(MAX_TASK_COUNT);
        final long startNanos;
        int remainingCapacity = MAX_TASK_COUNT;

        Batch(long startNanos) {
            this.startNanos = startNanos;
        }
    }

    public TaskBatcher(Consumer<WorkerPool.Task> pool, LongSupplier clock) {
        this.pool = pool;
        this.clock = clock;
    }

    public void submitTask(WorkerPool.Task task) {
        Batch created = addTask(task, clock.getAsLong());
        if (created != null) {
            pool.accept(() -> runBatch(created));
        }
    }

    /** Returns the batch of {@code task} if that is new. */
    private synchronized @Nullable Batch addTask(WorkerPool.Task task, long nowNanos) {
        Batch batch = openBatch;
        Batch created = null;
        if (batch == null || batch.remainingCapacity <= 0 || nowNanos - batch.startNanos > MAX_AGE_NANOS) {
            created = openBatch = new Batch(nowNanos);
            if (batch != null && nowNanos - batch.startNanos > MAX_AGE_NANOS) {
                created.tasks.addAll(batch.tasks);
                created.remainingCapacity -= batch.tasks.size();
                batch.tasks.clear();
            }
            batch = created;
        }
        batch.remainingCapacity--;
        batch.tasks.add(task);
        return created;
    }

    private void runBatch(Batch batch) throws Exception {
        for (WorkerPool.Task task = takeTask(batch); task != null; task = takeTask(batch)) {
            task.run();
        }
    }

    private synchronized WorkerPool.@Nullable Task takeTask(Batch batch) {
        if (batch.tasks.isEmpty()) {
            batch.remainingCapacity = 0;
        }
        return batch.tasks.poll();
    }
}
