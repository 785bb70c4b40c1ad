package io.arcstore.server.net;

import java.util.concurrent.TimeUnit;

/**
 * Counts the client connections that sent a frame in each period. Many of them are independent, so delaying one does not
 * lower the rate of the others, and batches form. A few may each wait for their answers, and a delay would only slow them.
 */
final class ClientConcurrency {
    static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    static final int MIN_CLIENT_COUNT = 8;
    static final int MAX_CLIENT_COUNT = 32;

    private long periodStartNanos;
    private long periodNumber = 1;
    private int activeCount;
    private volatile double level;

    /** One connection. */
    final class Client {
        private long lastActivePeriod;

        void recordFrame() {
            if (lastActivePeriod != periodNumber) {
                lastActivePeriod = periodNumber;
                activeCount++;
            }
        }
    }

    ClientConcurrency(long nowNanos) {
        periodStartNanos = nowNanos;
    }

    Client createClient() {
        return new Client();
    }

    void advanceTime(long nowNanos) {
        if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
            level = Math.clamp((double) (activeCount - MIN_CLIENT_COUNT) / (MAX_CLIENT_COUNT - MIN_CLIENT_COUNT), 0, 1);
            periodStartNanos = nowNanos;
            periodNumber++;
            activeCount = 0;
        }
    }

    /**
     * Returns 0 up to {@link #MIN_CLIENT_COUNT} clients in the last period, and {@code maxNanos} from
     * {@link #MAX_CLIENT_COUNT} on. Any thread may call it.
     */
    long scaleInterval(long maxNanos) {
        return (long) (level * maxNanos);
    }
}
