package io.arcstore.verification.simulation.environment;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** The simulated time, and every future event. Events run by time, and then in the order of scheduling. */
public final class EventQueue {
    public static final long MICROSECOND = 1000;
    public static final long MILLISECOND = 1000 * MICROSECOND;
    public static final long SECOND = 1000 * MILLISECOND;

    /** A run with more events than this is in a loop that takes little or no simulated time. */
    private static final long MAX_EVENT_COUNT = 30_000_000;

    private static final long POLL_INTERVAL_NANOS = 10 * MILLISECOND;

    private record Event(long nanos, long sequence, Runnable task) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return nanos != other.nanos ? Long.compare(nanos, other.nanos) : Long.compare(sequence, other.sequence);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private long nowNanos;
    private long eventCount;
    private long maxEventCount = MAX_EVENT_COUNT;

    public long getNanos() {
        return nowNanos;
    }

    public long getEventCount() {
        return eventCount;
    }

    /** Gives the rest of a long measurement as many events as a whole run has. */
    public void renewEventLimit() {
        maxEventCount = eventCount + MAX_EVENT_COUNT;
    }

    public void schedule(long delayNanos, Runnable task) {
        if (++eventCount > maxEventCount) {
            throw new AssertionError("the run exceeded " + maxEventCount + " events");
        }
        events.add(new Event(nowNanos + Math.max(0, delayNanos), eventCount, task));
    }

    public void runFor(long durationNanos) {
        long endNanos = nowNanos + durationNanos;
        while (!events.isEmpty() && events.peek().nanos() <= endNanos) {
            Event event = events.remove();
            nowNanos = event.nanos();
            event.task().run();
        }
        nowNanos = endNanos;
    }

    /** Runs until {@code condition} holds, which is tested every 10 ms. Returns false after the timeout. */
    public boolean runUntil(BooleanSupplier condition, long timeoutNanos) {
        long deadlineNanos = nowNanos + timeoutNanos;
        while (!condition.getAsBoolean()) {
            if (nowNanos >= deadlineNanos) {
                return false;
            }
            runFor(POLL_INTERVAL_NANOS);
        }
        return true;
    }
}
