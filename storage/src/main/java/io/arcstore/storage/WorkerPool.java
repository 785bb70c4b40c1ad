package io.arcstore.storage;

import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * Threads that run the tasks of a store in FIFO order, and exit when idle. A task that throws fails the store. Once the
 * store has failed or is closing, no task starts.
 */
final class WorkerPool implements AutoCloseable {
    /** The node bounds its requests in flight far below this, so a full queue is a fatal error. */
    static final int MAX_QUEUED_TASKS = 1 << 20;

    private static final long IDLE_TIMEOUT_SECONDS = 10;

    private final ThreadPoolExecutor executor;
    private final CallbackDispatcher dispatcher;
    private final @Nullable Lock taskLock;

    interface Task {
        void run() throws Exception;
    }

    WorkerPool(String name, int threadCount, CallbackDispatcher dispatcher) {
        this(name, threadCount, dispatcher, null);
    }

    /** @param taskLock held while a task runs */
    WorkerPool(String name, int threadCount, CallbackDispatcher dispatcher, @Nullable Lock taskLock) {
        this.taskLock = taskLock;
        this.dispatcher = dispatcher;
        executor = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                IDLE_TIMEOUT_SECONDS,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(MAX_QUEUED_TASKS),
                Thread.ofPlatform().name(name + "-", 0).daemon().factory(),
                (_, _) -> dispatcher.reportFailure(
                        new IllegalStateException("queue " + name + " exceeds " + MAX_QUEUED_TASKS + " tasks")));
        executor.allowCoreThreadTimeOut(true);
    }

    void submitTask(Task task) {
        executor.execute(() -> {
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
        });
    }

    /** Waits for the running tasks. The dispatcher must be stopped first. */
    @Override
    public void close() {
        executor.close();
    }
}
