package io.arcstore.client;

import io.arcstore.protocol.Scheduler;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Passes calls from any thread to one event loop. The loop polls its sockets after each small batch, so a saturated loop
 * completes the calls that it has started instead of only starting more.
 */
final class SubmissionQueue {
    static final int MAX_CALLS_PER_POLL = 128;

    private final Scheduler loop;
    private final Queue<Submission> queue = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isBatchScheduled = new AtomicBoolean();
    private final Runnable batchTask = this::startBatch;
    private volatile boolean isClosed;

    /** A call that is either started on the loop or, after {@link #close}, rejected on any thread. */
    abstract static class Submission {
        private final long creationNanos = System.nanoTime();

        final long getAgeNanos() {
            return System.nanoTime() - creationNanos;
        }

        abstract void startCall();

        abstract void rejectCall();
    }

    /** Any thread must be able to call {@link Scheduler#defer} on {@code loop}. */
    SubmissionQueue(Scheduler loop) {
        this.loop = loop;
    }

    /** Returns how long the oldest queued call has waited. */
    long getDelayNanos() {
        Submission oldest = queue.peek();
        return oldest == null ? 0 : oldest.getAgeNanos();
    }

    void submitCall(Submission call) {
        queue.add(call);
        if (isClosed) {
            close();
        } else if (!isBatchScheduled.get() && !isBatchScheduled.getAndSet(true)) {
            try {
                loop.defer(batchTask);
            } catch (RejectedExecutionException terminated) {
                close();
            }
        }
    }

    void close() {
        isClosed = true;
        for (Submission call = queue.poll(); call != null; call = queue.poll()) {
            call.rejectCall();
        }
    }

    private void startBatch() {
        try {
            for (int count = 0; count < MAX_CALLS_PER_POLL; count++) {
                Submission call = queue.poll();
                if (call == null) {
                    break;
                }
                call.startCall();
            }
        } finally {
            scheduleNextBatch();
        }
    }

    private void scheduleNextBatch() {
        isBatchScheduled.set(false);
        if (!queue.isEmpty() && !isBatchScheduled.getAndSet(true)) {
            // Netty polls the sockets before it looks at its timers again.
            loop.schedule(0, batchTask);
        }
    }
}
