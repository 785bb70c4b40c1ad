package io.arcstore.server.net;

import io.arcstore.client.SystemClockScheduler;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The one thread that runs a node and all of its sockets. An iteration reads the ready sockets, runs the deferred tasks,
 * then flushes each connection that has output. Peers get theirs after each round of tasks, because other requests wait
 * for it. After the first failure it runs no further task.
 */
public final class NodeLoop implements SystemClockScheduler, Executor, AutoCloseable {
    /** Tasks that keep deferring further tasks yield to the sockets after this many rounds. */
    private static final int MAX_DEFERRED_ROUNDS = 8;

    /** The time between two syncs of the log while many clients are active; see journal/event-loop.md. */
    private static final long CONCURRENT_SYNC_INTERVAL_NANOS = 2_500_000;

    private final PacedEventLoop eventLoop = new PacedEventLoop();
    private final Consumer<Throwable> onFailure;
    private final Queue<Runnable> deferredTasks = new ArrayDeque<>();
    private final Queue<Connection> unflushedConnections = new ArrayDeque<>();
    private final Queue<Connection> unflushedPeerConnections = new ArrayDeque<>();
    private final Runnable iterationEnd = this::finishIteration;
    private boolean isIterationEndQueued;
    private volatile boolean isStopped;

    /** {@code onFailure} receives each exception of a task, and each one passed to {@link #reportFailure}. */
    public NodeLoop(Consumer<Throwable> onFailure) {
        this.onFailure = onFailure;
    }

    @Override
    public void defer(Runnable task) {
        deferredTasks.add(task);
        queueIterationEnd();
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        var _ = eventLoop.schedule(() -> runGuarded(task), delayNanos, TimeUnit.NANOSECONDS);
    }

    /** Runs {@code task} on the loop, unless the loop has stopped. Any thread may call it. */
    @Override
    public void execute(Runnable task) {
        try {
            eventLoop.execute(() -> runGuarded(task));
        } catch (RejectedExecutionException e) {
            if (!isStopped) {
                throw e;
            }
        }
    }

    /** Returns the least time between two syncs of the log at the current load. Any thread may call it. */
    public long getMinSyncIntervalNanos() {
        return eventLoop.getConcurrency().scaleInterval(CONCURRENT_SYNC_INTERVAL_NANOS);
    }

    /** Stops the node for good. Any thread may call it. */
    public void reportFailure(Throwable failure) {
        isStopped = true;
        onFailure.accept(failure);
    }

    /** Closes every socket and waits for the thread to end. */
    @Override
    public void close() {
        isStopped = true;
        var _ = eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    PacedEventLoop getEventLoop() {
        return eventLoop;
    }

    /** Runs code of the node. Netty would log its exception and carry on with a broken invariant. */
    void runGuarded(Runnable task) {
        if (!isStopped) {
            try {
                task.run();
            } catch (Throwable failure) {
                reportFailure(failure);
            }
        }
    }

    void requestFlush(Connection connection) {
        (connection.isPeer() ? unflushedPeerConnections : unflushedConnections).add(connection);
        queueIterationEnd();
    }

    private void queueIterationEnd() {
        if (!isIterationEndQueued && !isStopped) {
            isIterationEndQueued = true;
            eventLoop.execute(iterationEnd);
        }
    }

    private void flushConnections(Queue<Connection> connections) {
        while (!isStopped && !connections.isEmpty()) {
            connections.remove().flush();
        }
    }

    private void finishIteration() {
        for (int round = 0; round < MAX_DEFERRED_ROUNDS; round++) {
            for (int count = deferredTasks.size(); count > 0; count--) {
                runGuarded(deferredTasks.remove());
            }
            flushConnections(unflushedPeerConnections);
        }
        flushConnections(unflushedConnections);
        isIterationEndQueued = !deferredTasks.isEmpty();
        if (isIterationEndQueued) {
            // Netty polls the sockets before it looks at its timers again.
            schedule(0, iterationEnd);
        }
    }
}
