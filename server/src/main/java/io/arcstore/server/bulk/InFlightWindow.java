package io.arcstore.server.bulk;

import java.util.concurrent.TimeUnit;

/** The bytes that bulk writes may have in flight. On a slow link it keeps their queue much shorter than their timeout. */
final class InFlightWindow {
    private static final long MIN_BYTES = 64 << 10;
    private static final long INITIAL_BYTES = 256 << 10;
    private static final long TARGET_LATENCY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final long maxBytes;
    private long limitBytes = INITIAL_BYTES;
    private long inFlightBytes;

    InFlightWindow() {
        this(ThrottledWriter.MAX_IN_FLIGHT_BYTES);
    }

    /** {@code maxBytes} is at least {@link #INITIAL_BYTES}. */
    InFlightWindow(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** A batch above the limit is admitted when no other is in flight. */
    boolean tryAcquire(long byteCount) {
        if (inFlightBytes > 0 && inFlightBytes + byteCount > limitBytes) {
            return false;
        }
        inFlightBytes += byteCount;
        return true;
    }

    /** The limit doubles or halves in each round trip, depending on {@code latencyNanos}. */
    void releaseBytes(long byteCount, long latencyNanos) {
        inFlightBytes -= byteCount;
        long changeBytes = latencyNanos < TARGET_LATENCY_NANOS ? byteCount : -byteCount / 2;
        limitBytes = Math.clamp(limitBytes + changeBytes, MIN_BYTES, maxBytes);
    }
}
