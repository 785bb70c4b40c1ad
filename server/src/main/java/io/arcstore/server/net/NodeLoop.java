package io.arcstore.server.net;

import io.arcstore.client.SystemClockScheduler;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An event loop of a node: the one that runs the node and the sockets of its peers, or an I/O thread with sockets of clients. An iteration
 * reads the ready sockets and the input from other loops, runs the deferred tasks, then flushes each connection that has output. Peers
 * get theirs after each round of tasks, because other requests wait for it. After the first failure no loop of the node runs a further task.
 */
public final class NodeLoop implements SystemClockScheduler, Executor, AutoCloseable {
    /** Tasks that keep deferring further tasks yield to the sockets after this many rounds. */
    private static final int MAX_DEFERRED_ROUNDS = 8;

    private static final double UTILIZATION_DECAY_PER_SECOND = 0.05;

    private final PacedEventLoop eventLoop;
    private final List<NodeLoop> ioLoops = new CopyOnWriteArrayList<>();
    private final AtomicBoolean isStopped;
    private final Consumer<Throwable> onFailure;
    private final Queue<Runnable> deferredTasks = new ArrayDeque<>();
    private final Queue<Connection> unflushedConnections = new ArrayDeque<>();
    private final Queue<Connection> unflushedPeerConnections = new ArrayDeque<>();
    private final Runnable iterationEnd = this::finishIteration;
    private volatile @Nullable Channel listener;
    private boolean isIterationEndQueued;
    private double meanUtilization;
    private double peakUtilization;

    /** {@code onFailure} receives each exception of a task, and each one passed to {@link #reportFailure}. */
    public NodeLoop(Consumer<Throwable> onFailure) {
        this("arcstore-node", new ClientConcurrency(System.nanoTime()), new AtomicBoolean(), onFailure);
    }

    private NodeLoop(
            String threadName, ClientConcurrency concurrency, AtomicBoolean isStopped, Consumer<Throwable> onFailure) {
        this.eventLoop = new PacedEventLoop(threadName, concurrency, this::runGuarded);
        this.isStopped = isStopped;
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

    @Override
    public double getUtilization() {
        return peakUtilization;
    }

    /** Records that the thread of this loop has run for {@code cpuNanos} of the last {@code sampleNanos}. */
    void recordCpuTime(long cpuNanos, long sampleNanos) {
        double seconds = sampleNanos / 1e9;
        meanUtilization += Math.min(1, 2 * seconds) * ((double) cpuNanos / sampleNanos - meanUtilization);
        peakUtilization = Math.max(meanUtilization, peakUtilization - UTILIZATION_DECAY_PER_SECOND * seconds);
    }

    /** Runs {@code task} on the loop, unless the loop has stopped. Any thread may call it. */
    @Override
    public void execute(Runnable task) {
        try {
            eventLoop.execute(() -> runGuarded(task));
        } catch (RejectedExecutionException e) {
            if (!isStopped.get()) {
                throw e;
            }
        }
    }

    /** Returns the least time between two syncs of the log at the current load. Any thread may call it. */
    public long getMinSyncIntervalNanos(double logRecordsPerSecond) {
        ClientConcurrency concurrency = eventLoop.getConcurrency();
        return concurrency.scaleInterval(
                SyncIntervalPolicy.computeIntervalNanos(concurrency.getFramesPerSecond(), logRecordsPerSecond));
    }

    /** Runs no further task of the node, and sends no further frame. Any thread may call it. */
    public void stopTasks() {
        isStopped.set(true);
    }

    /** Stops the node for good. Any thread may call it. */
    public void reportFailure(Throwable failure) {
        stopTasks();
        onFailure.accept(failure);
    }

    /** Closes every socket and waits for the threads to end. */
    @Override
    public void close() {
        stopTasks();
        Channel listening = listener;
        listener = null;
        if (listening != null) {
            // A loop that is shutting down still accepts connections, and logs a stack trace for each.
            var _ = listening.close().awaitUninterruptibly();
        }
        var _ = eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
        ioLoops.forEach(NodeLoop::close);
    }

    /** Makes {@link #close} start with the server socket {@code channel}. */
    void setListener(Channel channel) {
        listener = channel;
    }

    /** Returns a further loop, which fails and closes together with this one. */
    NodeLoop createIoLoop() {
        NodeLoop ioLoop = new NodeLoop("arcstore-io", eventLoop.getConcurrency(), isStopped, onFailure);
        ioLoops.add(ioLoop);
        return ioLoop;
    }

    /** Runs {@code task} like the input of a socket: in order, after the next poll. Any thread may call it, and bounds what it has pending. */
    void postInput(Runnable task) {
        eventLoop.postInput(task);
    }

    PacedEventLoop getEventLoop() {
        return eventLoop;
    }

    /** Runs code of the node. Netty would log its exception and carry on with a broken invariant. */
    void runGuarded(Runnable task) {
        if (!isStopped.get()) {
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
        if (!isIterationEndQueued && !isStopped.get()) {
            isIterationEndQueued = true;
            eventLoop.execute(iterationEnd);
        }
    }

    private void flushConnections(Queue<Connection> connections) {
        while (!isStopped.get() && !connections.isEmpty()) {
            connections.remove().flushIfOwnedBy(this);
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
