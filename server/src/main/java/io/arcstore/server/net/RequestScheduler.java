package io.arcstore.server.net;

import io.arcstore.protocol.Scheduler;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the reads that a node works on at once, so that an overload cannot make started reads time out and waste their work.
 * The others wait, and connections take turns. A burst is served late; only a request that has waited too long is refused.
 * Writes wait in the same order but use no slot, so both kinds are refused in equal proportion. See journal/node-overload.md.
 */
final class RequestScheduler {
    static final int MAX_ACTIVE_READS = 512;
    static final int MAX_WAITING_REQUESTS_PER_CONNECTION = 8192;
    static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    /** While reads wait, the active ones stop counting this often, so that an unavailable arc cannot block the others. */
    static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Scheduler scheduler;
    private final Queue<Queue<WaitingRequest>> nonEmptyQueues = new ArrayDeque<>();
    private Period period = new Period();
    private boolean isDispatchDeferred;
    private boolean isPeriodEndScheduled;

    /** A read or write that gets exactly one of {@link #start} and {@link #refuse}. */
    interface WaitingRequest {
        long getArrivalNanos();

        boolean isRead();

        /** Returns false if the client would not receive the result now. */
        boolean isDeliverable();

        /** {@code onAnswered} runs at most once. */
        void start(Runnable onAnswered);

        void refuse();
    }

    private final class Period implements Runnable {
        int activeCount;

        @Override
        public void run() {
            activeCount--;
            if (!nonEmptyQueues.isEmpty() && !isDispatchDeferred) {
                isDispatchDeferred = true;
                scheduler.defer(RequestScheduler.this::dispatchRequests);
            }
        }
    }

    RequestScheduler(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** {@code queue} belongs to the connection of {@code request}, and only this object modifies it. */
    void submitRequest(WaitingRequest request, Queue<WaitingRequest> queue) {
        if (nonEmptyQueues.isEmpty() && period.activeCount < MAX_ACTIVE_READS) {
            startRequest(request);
        } else if (queue.size() >= MAX_WAITING_REQUESTS_PER_CONNECTION) {
            request.refuse();
        } else {
            if (queue.isEmpty()) {
                nonEmptyQueues.add(queue);
            }
            queue.add(request);
            schedulePeriodEnd();
        }
    }

    private void startRequest(WaitingRequest request) {
        if (request.isRead()) {
            period.activeCount++;
            request.start(period);
        } else {
            request.start(() -> {});
        }
    }

    private void dispatchRequests() {
        isDispatchDeferred = false;
        long nowNanos = scheduler.getNanos();
        // Counted beforehand, because a request that is answered at once frees its slot again.
        for (int slotCount = MAX_ACTIVE_READS - period.activeCount; slotCount > 0 && !nonEmptyQueues.isEmpty(); ) {
            Queue<WaitingRequest> queue = nonEmptyQueues.remove();
            WaitingRequest request = queue.remove();
            if (!queue.isEmpty()) {
                nonEmptyQueues.add(queue);
            }
            if (nowNanos - request.getArrivalNanos() > MAX_WAIT_NANOS || !request.isDeliverable()) {
                request.refuse();
            } else {
                slotCount -= request.isRead() ? 1 : 0;
                startRequest(request);
            }
        }
    }

    private void schedulePeriodEnd() {
        if (!isPeriodEndScheduled && !nonEmptyQueues.isEmpty()) {
            isPeriodEndScheduled = true;
            scheduler.schedule(PERIOD_NANOS, () -> {
                isPeriodEndScheduled = false;
                period = new Period();
                dispatchRequests();
                schedulePeriodEnd();
            });
        }
    }
}
