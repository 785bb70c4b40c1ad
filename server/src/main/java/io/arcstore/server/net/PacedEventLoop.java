package io.arcstore.server.net;

import io.arcstore.storage.common.BatchPacer;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.locks.LockSupport;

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

    private final ClientConcurrency concurrency = new ClientConcurrency(System.nanoTime());
    private final BatchPacer pacer =
            new BatchPacer(MAX_INTERVAL_NANOS, MIN_FRAMES_PER_SECOND, MAX_FRAMES_PER_SECOND, System.nanoTime());
    private int frameCount;
    private long wakeUpNanos = System.nanoTime();

    PacedEventLoop() {
        super(null, new DefaultThreadFactory("arcstore-node", true), EpollIoHandler.newFactory());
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
        LockSupport.parkNanos(Math.max(
                pacer.getDelayNanos(nowNanos),
                concurrency.scaleInterval(CONCURRENT_INTERVAL_NANOS) - (nowNanos - wakeUpNanos)));
        long startNanos = System.nanoTime();
        int eventCount = super.runIo();
        if (frameCount > 0) {
            pacer.recordBatch(startNanos, frameCount);
            frameCount = 0;
        } else {
            wakeUpNanos = System.nanoTime();
        }
        return eventCount;
    }
}
