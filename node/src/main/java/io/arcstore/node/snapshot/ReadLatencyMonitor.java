package io.arcstore.node.snapshot;

import io.arcstore.protocol.Response;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Tells whether over 1% of the recent reads of a node were slow. It times reads only while somebody is asking. It is thread-safe. */
public final class ReadLatencyMonitor {
    /** A read is slow at this multiple of the median, which makes the threshold follow the network's round trip. */
    private static final int SLOW_READ_RATIO = 4;

    private static final long MIN_THRESHOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** Half the budget of a page. It applies when saturation has raised the median too. */
    private static final long MAX_THRESHOLD_NANOS = TimeUnit.MICROSECONDS.toNanos(7500);

    /** The estimate of the median moves toward each sample by this factor. */
    private static final double MEDIAN_STEP = 1.02;

    /** A slow read adds this much to the score and any other subtracts 1, so the score grows above 1% of slow reads. */
    private static final int SLOW_READ_SCORE = 100;

    private static final int MAX_SCORE = 2 * SLOW_READ_SCORE;
    private static final long SCORE_EXPIRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long MEASUREMENT_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final LongSupplier clock;
    private volatile boolean isMeasuring;
    private volatile long lastQueryNanos;
    private long lastSlowReadNanos;
    private double medianNanos = MIN_THRESHOLD_NANOS;
    private int score;

    public ReadLatencyMonitor(LongSupplier clock) {
        this.clock = clock;
    }

    /** Returns the responder to use for a read that arrives now. */
    public Consumer<Response> observeRead(Consumer<Response> responder) {
        if (!isMeasuring) {
            return responder;
        }
        long startNanos = clock.getAsLong();
        if (startNanos - lastQueryNanos >= MEASUREMENT_EXPIRY_NANOS) {
            isMeasuring = false;
        }
        return response -> {
            recordLatency(clock.getAsLong() - startNanos);
            responder.accept(response);
        };
    }

    synchronized boolean areReadsSlow() {
        lastQueryNanos = clock.getAsLong();
        isMeasuring = true;
        if (lastQueryNanos - lastSlowReadNanos > SCORE_EXPIRY_NANOS) {
            score = 0;
        }
        return score > SLOW_READ_SCORE;
    }

    private synchronized void recordLatency(long latencyNanos) {
        if (latencyNanos
                > Math.clamp((long) (SLOW_READ_RATIO * medianNanos), MIN_THRESHOLD_NANOS, MAX_THRESHOLD_NANOS)) {
            score = Math.min(MAX_SCORE, score + SLOW_READ_SCORE);
            lastSlowReadNanos = clock.getAsLong();
        } else {
            score = Math.max(0, score - 1);
        }
        medianNanos = latencyNanos >= (long) medianNanos ? medianNanos * MEDIAN_STEP : medianNanos / MEDIAN_STEP;
    }
}
