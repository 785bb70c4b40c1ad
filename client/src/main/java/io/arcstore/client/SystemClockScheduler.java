package io.arcstore.client;

import io.arcstore.protocol.Scheduler;

/** A scheduler on the clocks of the operating system, for the event loops of clients and nodes. */
public interface SystemClockScheduler extends Scheduler {
    @Override
    default long getNanos() {
        return System.nanoTime();
    }

    @Override
    default long getWallClockMillis() {
        return System.currentTimeMillis();
    }
}
