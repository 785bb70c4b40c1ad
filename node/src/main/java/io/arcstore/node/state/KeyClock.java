package io.arcstore.node.state;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Measures the age of the idempotency keys of an arc from their commit, without a wall clock.
 *
 * <p>A tick is a log entry. A leader proposes it at least {@link #TICK_NANOS} of its monotonic clock after it has applied or loaded
 * the previous one, so their commits are at least that far apart. A key is committed before each later tick of the log, and expires
 * {@link #RETENTION_TICK_COUNT} intervals after the first of them. An outage, a restart or a change of leader can only delay that.
 */
public final class KeyClock {
    private static final long TICK_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** The promised 10 minutes, and 5% for a clock that runs fast. */
    static final int RETENTION_TICK_COUNT = 21;

    private final Deque<Long> tickIndexes;
    private final LongSupplier nanoClock;

    /** It is not stored, so replicas differ in it. */
    private long intervalStartNanos;

    KeyClock(List<Long> tickIndexes, LongSupplier nanoClock) {
        this.tickIndexes = new ArrayDeque<>(tickIndexes);
        this.nanoClock = nanoClock;
        this.intervalStartNanos = nanoClock.getAsLong();
    }

    /** Returns false before the first tick. */
    public boolean isRunning() {
        return !tickIndexes.isEmpty();
    }

    public boolean isTickDue() {
        return nanoClock.getAsLong() - intervalStartNanos >= TICK_NANOS;
    }

    /** Returns the next tick. If it is lost, it is due again after another interval. */
    public Command.TickKeyClock createTick() {
        intervalStartNanos = nanoClock.getAsLong();
        return new Command.TickKeyClock(getLastTickIndex());
    }

    List<Long> getTickIndexes() {
        return List.copyOf(tickIndexes);
    }

    /** Makes the entry {@code index} the first tick, unless the clock is running. */
    void startAt(long index) {
        applyTick(new Command.TickKeyClock(0), index);
    }

    /** Applies the entry {@code index}, and returns the log index up to which it makes keys expire, or 0. */
    long applyTick(Command.TickKeyClock tick, long index) {
        if (tick.previousIndex() != getLastTickIndex()) {
            return 0;
        }
        intervalStartNanos = nanoClock.getAsLong();
        tickIndexes.addLast(index);
        return tickIndexes.size() > RETENTION_TICK_COUNT ? tickIndexes.removeFirst() : 0;
    }

    long getLastTickIndex() {
        return isRunning() ? tickIndexes.getLast() : 0;
    }
}
