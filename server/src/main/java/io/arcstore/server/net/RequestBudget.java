package io.arcstore.server.net;

/**
 * Bounds the client requests that a node holds, over all connections. A node need not answer every request, so one that
 * stays unanswered for two periods stops counting.
 */
final class RequestBudget {
    /** Added to the size of each request, for its objects. It also bounds the number of requests. */
    static final int REQUEST_OVERHEAD_BYTES = 1024;

    private static final int PERIOD_TICKS = Connection.TRANSFER_TIMEOUT_TICKS;

    private final long limitBytes;
    private Period current = new Period();
    private Period previous = new Period();
    private int tickCount;

    private static final class Period {
        long usedBytes;
    }

    /** The share of one request. Releasing it again has no effect. */
    static final class Reservation {
        private final Period period;
        private long byteCount;

        private Reservation(Period period, long byteCount) {
            this.period = period;
            this.byteCount = byteCount;
            period.usedBytes += byteCount;
        }

        void release() {
            period.usedBytes -= byteCount;
            byteCount = 0;
        }
    }

    RequestBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** Large requests leave a quarter of the limit to small ones, so that bulk writes cannot shut out reads. */
    boolean canAdmit(int frameBytes) {
        long usableBytes = frameBytes > Connection.LARGE_FRAME_BYTES ? limitBytes - limitBytes / 4 : limitBytes;
        return current.usedBytes + previous.usedBytes + frameBytes <= usableBytes;
    }

    Reservation reserve(int frameBytes) {
        return new Reservation(current, (long) frameBytes + REQUEST_OVERHEAD_BYTES);
    }

    void onTick() {
        if (++tickCount % PERIOD_TICKS == 0) {
            previous = current;
            current = new Period();
        }
    }
}
