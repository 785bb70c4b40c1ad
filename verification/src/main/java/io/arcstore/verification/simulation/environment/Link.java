package io.arcstore.verification.simulation.environment;

import java.util.ArrayList;
import java.util.List;

/** One direction between two hosts. While it is blocked, what arrives is dropped or buffered. */
final class Link {
    final String name;
    final NetworkInterface sender;
    private final EventQueue events;
    private final List<Runnable> bufferedArrivals = new ArrayList<>();
    private int droppingBlockCount;
    private int bufferingBlockCount;
    private long lastArrivalNanos;

    Link(String name, NetworkInterface sender, EventQueue events) {
        this.sender = sender;
        this.name = name;
        this.events = events;
    }

    /** Runs {@code arrival} after {@code delayNanos} and after everything sent in order before it, unless it is dropped. */
    void sendInOrder(long delayNanos, boolean isDroppable, Runnable arrival) {
        lastArrivalNanos = Math.max(lastArrivalNanos, events.getNanos() + delayNanos);
        send(lastArrivalNanos - events.getNanos(), isDroppable, arrival);
    }

    void send(long delayNanos, boolean isDroppable, Runnable arrival) {
        events.schedule(delayNanos, () -> {
            if (!isBlocked()) {
                arrival.run();
            } else if (droppingBlockCount == 0 || !isDroppable) {
                bufferedArrivals.add(arrival);
            }
        });
    }

    /** Adds a block for a {@code delta} of 1, and removes one for -1. */
    void changeBlockCount(boolean isBuffering, int delta) {
        bufferingBlockCount += isBuffering ? delta : 0;
        droppingBlockCount += isBuffering ? 0 : delta;
        if (!isBlocked()) {
            List<Runnable> arrivals = List.copyOf(bufferedArrivals);
            bufferedArrivals.clear();
            arrivals.forEach(Runnable::run);
        }
    }

    private boolean isBlocked() {
        return droppingBlockCount + bufferingBlockCount > 0;
    }
}
