package io.arcstore.storage.common;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * Threads that run the tasks of a store in FIFO order, and exit when idle. A task that throws fails the store. Once the
 * store has failed or is closing, no task starts.
 */
public final class WorkerPool implements AutoCloseable {
    /** The node bounds its requests in flight far below this, so a full queue is a fatal error. */
    static final int MAX_QUEUED_TASKS = 1 << 20;

    private static final long IDLE_TIMEOUT_SECONDS = 10;

    /** It wakes the thread that became idle last, whose caches are warm, and so lets the others exit. */
    private final ThreadPoolExecutor executor;

    private final String name;
    private final IntSupplier maxThreadCount;
    private final CallbackDispatcher dispatcher;
    private final @Nullable Lock taskLock;

    // Guarded by this.
    private final Deque<Task> queuedTasks = new ArrayDeque<>();
    private int runningCount;

    public interface Task {
        void run() throws Exception;
    }

    public WorkerPool(String name, int threadCount, CallbackDispatcher dispatcher) {
        this(name, threadCount, dispatcher, null);
    }

    public WorkerPool(String name, int threadCount, CallbackDispatcher dispatcher, @Nullable Lock taskLock) {
        this(name, () -> threadCount, dispatcher, taskLock);
    }

    /**
     * @param maxThreadCount how many tasks may run at once, at least 1
     * @param taskLock held while a task runs
     */
    public WorkerPool(String name, IntSupplier maxThreadCount, CallbackDispatcher dispatcher, @Nullable Lock taskLock) {
        this.name = name;
        this.maxThreadCount = maxThreadCount;
        this.taskLock = taskLock;
        this.dispatcher = dispatcher;
        executor = new ThreadPoolExecutor(
                0,
                Integer.MAX_VALUE,
                IDLE_TIMEOUT_SECONDS,
                TimeUnit.SECONDS,
                new SynchronousQueue<>(),
                Thread.ofPlatform().name(name + "-", 0).daemon().factory(),
                new ThreadPoolExecutor.DiscardPolicy());
    }

    public void submitTask(Task task) {
        int queuedCount;
        Task first;
        synchronized (this) {
            queuedTasks.addLast(task);
            queuedCount = queuedTasks.size();
            first = startQueuedTask();
        }
        if (first != null) {
            executor.execute(() -> runTasks(first));
        } else if (queuedCount > MAX_QUEUED_TASKS) {
            dispatcher.reportFailure(
                    new IllegalStateException("queue " + name + " exceeds " + MAX_QUEUED_TASKS + " tasks"));
        }
    }

    /** Waits for the running tasks. The dispatcher must be stopped first. */
    @Override
    public void close() {
        executor.close();
    }

    private synchronized @Nullable Task startQueuedTask() {
        if (queuedTasks.isEmpty() || runningCount >= maxThreadCount.getAsInt()) {
            return null;
        }
        runningCount++;
        return queuedTasks.removeFirst();
    }

    /** Ends a running task, and returns the next one for its thread. */
    private synchronized @Nullable Task finishTask() {
        runningCount--;
        return startQueuedTask();
    }

    private void runTasks(Task first) {
        for (Task task = first; task != null; task = finishTask()) {
            runTask(task);
        }
    }

    private void runTask(Task task) {
        if (taskLock != null) {
            taskLock.lock();
        }
        try {
            if (!dispatcher.isStopped()) {
                task.run();
            }
        } catch (RocksDBException exception) {
            dispatcher.reportFailure(RocksErrors.toFatalError(exception));
        } catch (Throwable failure) {
            dispatcher.reportFailure(failure);
        } finally {
            if (taskLock != null) {
                taskLock.unlock();
            }
        }
    }
}
