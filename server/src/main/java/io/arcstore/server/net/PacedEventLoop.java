package io.arcstore.server.net;

import io.arcstore.storage.common.BatchPacer;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An event loop that, under load, sleeps between two polls instead of waking for each packet. A system call costs more
 * than a cached page, so this trades about a millisecond for larger batches; see journal/page-path.md.
 */
final class PacedEventLoop extends SingleThreadIoEventLoop {
    private static final long MAX_INTERVAL_NANOS = 1_500_000;

    /** Above the rate of a client that waits for each answer, which would gain nothing from the delay. */
    private static final int MIN_FRAMES_PER_SECOND = 8_000;

    private static final int MAX_FRAMES_PER_SECOND = 40_000;

    /** The interval at any rate of frames, if they come from many clients; see journal/event-loop.md. */
    private static final long CONCURRENT_INTERVAL_NANOS = 1_000_000;

    /** With many clients, the interval doubles between these rates of frames; see journal/io-threads.md. */
    private static final int MIN_DOUBLING_FRAMES_PER_SECOND = 3_000;

    private static final int MAX_DOUBLING_FRAMES_PER_SECOND = 6_000;

    /** Urgent input ends a delay at most this often, so that a stream of it still forms batches. */
    private static final long MIN_INTERRUPTION_INTERVAL_NANOS = 2_000_000;

    private final ClientConcurrency concurrency;
    private final Consumer<Runnable> inputRunner;
    private final InputQueue inputs = new InputQueue();
    private final InputQueue priorityInputs = new InputQueue();
    private final BatchPacer pacer =
            new BatchPacer(MAX_INTERVAL_NANOS, MIN_FRAMES_PER_SECOND, MAX_FRAMES_PER_SECOND, System.nanoTime());
    private final BatchPacer concurrentPacer = new BatchPacer(
            CONCURRENT_INTERVAL_NANOS,
            MIN_DOUBLING_FRAMES_PER_SECOND,
            MAX_DOUBLING_FRAMES_PER_SECOND,
            System.nanoTime());
    private volatile @Nullable Thread delayedThread;
    private volatile boolean hasUrgentInput;
    private volatile long interruptionNanos = System.nanoTime();
    private int frameCount;
    private long wakeUpNanos = System.nanoTime();

    PacedEventLoop(String threadName, ClientConcurrency concurrency, Consumer<Runnable> inputRunner) {
        super(null, new DefaultThreadFactory(threadName, true), EpollIoHandler.newFactory());
        this.concurrency = concurrency;
        this.inputRunner = inputRunner;
    }

    /** Unlike tasks, which can keep the loop from its sockets for a second, inputs that arrive during an iteration wait for the next. */
    void postInput(Runnable input) {
        inputs.addInput(input);
    }

    /**
     * Like {@link #postInput}, but {@code input} runs before the next poll, or at the end of the current one. It can overtake other
     * inputs. Before a poll the node has applied what it has committed, so a read of a busy root does not wait for the rest of the iteration.
     */
    void postPriorityInput(Runnable input) {
        priorityInputs.addInput(input);
    }

    /** Ends the delay before the next poll, for input that a page waits for. Any thread may call it. */
    void interruptDelay() {
        long nowNanos = System.nanoTime();
        if (nowNanos - interruptionNanos >= MIN_INTERRUPTION_INTERVAL_NANOS) {
            interruptionNanos = nowNanos;
            hasUrgentInput = true;
            LockSupport.unpark(delayedThread);
        }
    }

    @Override
    protected boolean hasTasks() {
        return inputs.hasInput() || priorityInputs.hasInput() || super.hasTasks();
    }

    void countFrame() {
        if (frameCount++ == 0) {
            wakeUpNanos = System.nanoTime();
        }
    }

    ClientConcurrency getConcurrency() {
        return concurrency;
    }

    @Override
    protected int runIo() {
        long nowNanos = System.nanoTime();
        concurrency.advanceTime(nowNanos);
        long concurrentNanos =
                concurrency.scaleInterval(CONCURRENT_INTERVAL_NANOS + concurrentPacer.getIntervalNanos());
        delayPoll(Math.max(pacer.getDelayNanos(nowNanos), concurrentNanos - (nowNanos - wakeUpNanos)));
        long startNanos = System.nanoTime();
        priorityInputs.runInputs();
        int eventCount = super.runIo();
        inputs.runInputs();
        priorityInputs.runInputs();
        if (frameCount > 0) {
            pacer.recordBatch(startNanos, frameCount);
            concurrentPacer.recordBatch(startNanos, frameCount);
            frameCount = 0;
        } else {
            wakeUpNanos = System.nanoTime();
        }
        return eventCount;
    }

    private void delayPoll(long delayNanos) {
        delayedThread = Thread.currentThread();
        if (!hasUrgentInput) {
            LockSupport.parkNanos(delayNanos);
        }
        delayedThread = null;
        hasUrgentInput = false;
    }

    private final class InputQueue {
        private final Queue<Runnable> queue = new ConcurrentLinkedQueue<>();
        private final AtomicInteger inputCount = new AtomicInteger();

        void addInput(Runnable input) {
            queue.add(input);
            if (inputCount.getAndIncrement() == 0 && !isShuttingDown()) {
                wakeup(inEventLoop());
            }
        }

        boolean hasInput() {
            return inputCount.get() > 0;
        }

        /** Inputs that arrive meanwhile wait for the next call. */
        void runInputs() {
            for (int count = inputCount.getAndSet(0); count > 0; count--) {
                countFrame();
                inputRunner.accept(queue.remove());
            }
        }
    }
}
