package io.arcstore.storage.space;

import java.util.concurrent.TimeUnit;

/**
 * Decides whether another program is taking every free byte. That is assumed from the moment the disk is exhausted, until a
 * small release of the ballast stays free. Meanwhile the store must free nothing. It is not thread-safe.
 */
final class ContentionProbe {
    /** With less free space, the disk is exhausted. */
    static final long EXHAUSTED_BYTES = 128 << 10;

    static final long PROBE_BYTES = 1 << 20;

    private static final long OBSERVATION_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    /** The node's own writes can take every probe too. So compactions then run for as long. */
    private static final long MAX_CONTENTION_NANOS = TimeUnit.SECONDS.toNanos(15);

    private State state = State.UNCONTENDED;
    private long startNanos;
    private long nextStepNanos;
    private boolean isProbeLost;

    private enum State {
        UNCONTENDED,
        AWAITING_PROBE,
        OBSERVING_PROBE
    }

    ContentionProbe(long nowNanos) {
        nextStepNanos = nowNanos;
    }

    boolean isContended() {
        return state != State.UNCONTENDED;
    }

    /** Returns whether a probe was taken, and no space has stayed free since. */
    boolean isProbeLost() {
        return isProbeLost;
    }

    /** Returns whether the caller must release {@link #PROBE_BYTES} of its {@code releasableBytes} now. */
    boolean recordMeasurement(long freeBytes, long releasableBytes, long nowNanos) {
        boolean isExhausted = freeBytes < EXHAUSTED_BYTES;
        isProbeLost &= isExhausted || isContended();
        if (nowNanos - nextStepNanos < 0) {
            return false;
        }
        switch (state) {
            case UNCONTENDED -> {
                if (isExhausted && releasableBytes >= PROBE_BYTES) {
                    startNanos = nowNanos;
                    enterState(State.AWAITING_PROBE, nowNanos + OBSERVATION_NANOS);
                }
            }
            case AWAITING_PROBE -> {
                if (releasableBytes >= PROBE_BYTES && nowNanos - startNanos < MAX_CONTENTION_NANOS) {
                    enterState(State.OBSERVING_PROBE, nowNanos + OBSERVATION_NANOS);
                    return isExhausted;
                }
                enterState(State.UNCONTENDED, nowNanos + MAX_CONTENTION_NANOS);
            }
            case OBSERVING_PROBE -> {
                isProbeLost = isExhausted;
                if (isExhausted) {
                    enterState(State.AWAITING_PROBE, nowNanos + PROBE_INTERVAL_NANOS - OBSERVATION_NANOS);
                } else {
                    enterState(State.UNCONTENDED, nowNanos);
                }
            }
        }
        return false;
    }

    private void enterState(State newState, long newNextStepNanos) {
        state = newState;
        nextStepNanos = newNextStepNanos;
    }
}
