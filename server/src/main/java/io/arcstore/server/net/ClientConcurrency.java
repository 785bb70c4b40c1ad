package io.arcstore.server.net;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/**
 * Counts the client connections that sent a frame in each period. Many of them are independent, so delaying one does not
 * lower the rate of the others, and batches form. A few may each wait for their answers, and a delay would only slow them.
 * The loops of a node share it.
 */
final class ClientConcurrency {
    static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    static final int MIN_CLIENT_COUNT = 8;
    static final int MAX_CLIENT_COUNT = 32;

    private final AtomicInteger activeCount = new AtomicInteger();
    private final AtomicLong periodNumber = new AtomicLong(1);
    private final AtomicLong periodStartNanos;
    private final LongAdder frameCount = new LongAdder();
    private volatile double level;
    private volatile double framesPerSecond;

    /** One connection. */
    final class Client {
        private long lastActivePeriod;

        void recordFrame() {
            frameCount.increment();
            long period = periodNumber.get();
            if (lastActivePeriod != period) {
                lastActivePeriod = period;
                activeCount.incrementAndGet();
            }
        }
    }

    ClientConcurrency(long nowNanos) {
        periodStartNanos = new AtomicLong(nowNanos);
    }

    Client createClient() {
        return new Client();
    }

    void advanceTime(long nowNanos) {
        long startNanos = periodStartNanos.get();
        if (nowNanos - startNanos >= PERIOD_NANOS && periodStartNanos.compareAndSet(startNanos, nowNanos)) {
            level = Math.clamp(
                    (double) (activeCount.getAndSet(0) - MIN_CLIENT_COUNT) / (MAX_CLIENT_COUNT - MIN_CLIENT_COUNT),
                    0,
                    1);
            framesPerSecond = frameCount.sumThenReset() * 1e9 / (double) (nowNanos - startNanos);
            periodNumber.incrementAndGet();
        }
    }

    /** Returns the rate of all clients in the last period. Any thread may call it. */
    double getFramesPerSecond() {
        return framesPerSecond;
    }

    /**
     * Returns 0 up to {@link #MIN_CLIENT_COUNT} clients in the last period, and {@code maxNanos} from
     * {@link #MAX_CLIENT_COUNT} on. Any thread may call it.
     */
    long scaleInterval(long maxNanos) {
        return (long) (level * maxNanos);
    }
}
