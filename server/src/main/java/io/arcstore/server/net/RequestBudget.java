package io.arcstore.server.net;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the client requests that a node holds, over all connections. A node need not answer every request, so one that
 * stays unanswered for two periods stops counting.
 *
 * <p>The last quarter is reserved for small requests of connections that hold little, so that neither bulk writes nor a
 * flooding client can shut out the others.
 *
 * <p>It is thread-safe. An account and its reservations belong to the loop of their connection.
 */
final class RequestBudget {
    /** Added to the size of each request, for its objects. It also bounds the number of requests. */
    static final int REQUEST_OVERHEAD_BYTES = 1024;

    /** The heap of one decoded scan or mutation beyond its encoding. The overhead of a request covers the first few. */
    private static final int ELEMENT_OVERHEAD_BYTES = 128;

    private static final int PERIOD_TICKS = Connection.TRANSFER_TIMEOUT_TICKS;

    /** In the reserved quarter, a connection may hold the free bytes divided by this, so some always remain. */
    private static final int FREE_BYTES_DIVISOR = 4;

    private final long limitBytes;
    private volatile Period current = new Period();
    private volatile Period previous = new Period();
    private int tickCount;

    private static final class Period {
        final AtomicLong usedBytes = new AtomicLong();
    }

    /** The requests of one connection. */
    final class Account {
        private long usedBytes;

        private Account() {}

        /** Returns null if there is no room for a request of {@code frameBytes}. */
        @Nullable
        Reservation tryReserve(int frameBytes) {
            if (frameBytes <= Connection.LARGE_FRAME_BYTES) {
                // Each further loop can exceed the limit by one such request.
                return reserveIfFree(frameBytes);
            }
            synchronized (RequestBudget.this) {
                return reserveIfFree(frameBytes);
            }
        }

        private @Nullable Reservation reserveIfFree(int frameBytes) {
            long freeBytes = limitBytes - current.usedBytes.get() - previous.usedBytes.get() - frameBytes;
            boolean isAdmitted = freeBytes >= limitBytes / 4
                    || (frameBytes <= Connection.LARGE_FRAME_BYTES && usedBytes * FREE_BYTES_DIVISOR <= freeBytes);
            return isAdmitted ? new Reservation(this, current, (long) frameBytes + REQUEST_OVERHEAD_BYTES) : null;
        }
    }

    /** The share of one request. Releasing it again has no effect. */
    static final class Reservation {
        private final Account account;
        private final Period period;
        private long byteCount;

        private Reservation(Account account, Period period, long byteCount) {
            this.account = account;
            this.period = period;
            addBytes(byteCount);
        }

        /** Adds the objects of a request that was decoded to {@code elementCount} scans or mutations. */
        void addElements(int elementCount) {
            addBytes(Math.max(0, (long) elementCount * ELEMENT_OVERHEAD_BYTES - REQUEST_OVERHEAD_BYTES));
        }

        void release() {
            addBytes(-byteCount);
        }

        private void addBytes(long delta) {
            byteCount += delta;
            account.usedBytes += delta;
            period.usedBytes.addAndGet(delta);
        }
    }

    RequestBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    Account createAccount() {
        return new Account();
    }

    void onTick() {
        if (++tickCount % PERIOD_TICKS == 0) {
            // In this order, a concurrent reservation never counts a period twice.
            Period ended = current;
            current = new Period();
            previous = ended;
        }
    }
}
