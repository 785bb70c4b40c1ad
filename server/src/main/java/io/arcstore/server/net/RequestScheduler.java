package io.arcstore.server.net;

import io.arcstore.protocol.Scheduler;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the reads that a node works on at once, so that an overload cannot make started reads time out and waste their work.
 * The others wait in one queue for each connection, and the queues are served round-robin. Writes wait in the same order but
 * use no slot.
 *
 * <p>The backlog of a stall drains, and is served late. A queue that does not become empty indicates an overload, and gets
 * a shorter wait limit.
 *
 * <p>Each connection also has a window of active reads, which starts small and grows while it is used. It bounds the results
 * that are computed for a client before its socket shows that it has stopped reading.
 *
 * <p>A connection is read only while its queue has not doubled within a period. Most of a flood therefore stays in the socket,
 * at no cost, until it is known whether its client reads the responses. See journal/node-overload.md.
 */
final class RequestScheduler {
    static final int MAX_ACTIVE_READS = 2048;
    /** Far below the limit above, so that the node answers some reads while the probes of others are under way. */
    static final int MAX_READS_PER_DISPATCH = 256;

    private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** A queue is overloaded once it has not been empty for this long. */
    private static final long OVERLOAD_DETECTION_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final long MAX_OVERLOADED_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    /** While reads wait, the active ones stop counting this often, so that an unavailable arc cannot block the others. */
    private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A connection with fewer waiting requests than this is read. */
    private static final int MIN_INPUT_LIMIT = 512;

    private static final int INITIAL_READ_WINDOW = 32;
    private static final int MAX_READ_WINDOW = MAX_ACTIVE_READS / 2;

    private final Scheduler scheduler;
    private final int initialReadWindow;
    private final int maxReadWindow;
    /** Each queue with a request is either here or in {@link #suspendedQueues}. */
    private final Queue<ConnectionQueue> readyQueues = new ArrayDeque<>();

    private final Set<ConnectionQueue> suspendedQueues = new LinkedHashSet<>();
    private Period period = new Period();
    private boolean isDispatchDeferred;
    private boolean isPeriodEndScheduled;

    /** A read or write that gets exactly one of {@link #start} and {@link #refuse}. */
    interface WaitingRequest {
        long getArrivalNanos();

        boolean isRead();

        /** {@code onAnswered} runs at most once. */
        void start(Runnable onAnswered);

        void refuse();
    }

    /** Starts and stops the reading of one connection. */
    interface InputSwitch {
        void setReading(boolean isAllowed);
    }

    /** The waiting requests of one connection. The {@link RequestBudget} bounds their number. */
    final class ConnectionQueue {
        private final Queue<WaitingRequest> requests = new ArrayDeque<>();
        private final InputSwitch input;
        private long nonEmptySinceNanos;
        private int inputLimit = MIN_INPUT_LIMIT;
        private int readWindow = initialReadWindow;
        private ActiveReads activeReads = new ActiveReads(period);
        private boolean isBlocked;
        private boolean isSuspended;

        private ConnectionQueue(InputSwitch input) {
            this.input = input;
        }

        void submitRequest(WaitingRequest request) {
            if (requests.isEmpty()) {
                if (canStart() && readyQueues.isEmpty() && period.activeCount < MAX_ACTIVE_READS) {
                    startRequest(request);
                    return;
                }
                nonEmptySinceNanos = request.getArrivalNanos();
                if (canStart()) {
                    readyQueues.add(this);
                } else {
                    suspendDispatch();
                }
                schedulePeriodEnd();
            }
            requests.add(request);
            updateInput();
        }

        /** While {@code isNowBlocked}, the client would not receive a result, so none of its requests is started. */
        void setBlocked(boolean isNowBlocked) {
            isBlocked = isNowBlocked;
            resumeDispatch();
            updateInput();
        }

        private boolean canStart() {
            return !isBlocked && (activeReads.count < readWindow || activeReads.isOutdated());
        }

        private void suspendDispatch() {
            isSuspended = true;
            suspendedQueues.add(this);
        }

        private void resumeDispatch() {
            if (isSuspended && canStart()) {
                isSuspended = false;
                suspendedQueues.remove(this);
                readyQueues.add(this);
                deferDispatch();
            }
        }

        private void startRequest(WaitingRequest request) {
            if (!request.isRead()) {
                request.start(() -> {});
                return;
            }
            if (activeReads.isOutdated()) {
                activeReads = new ActiveReads(period);
            }
            activeReads.count++;
            period.activeCount++;
            request.start(activeReads);
        }

        private WaitingRequest removeOldest() {
            WaitingRequest request = requests.remove();
            if (requests.isEmpty()) {
                inputLimit = MIN_INPUT_LIMIT;
            }
            updateInput();
            return request;
        }

        private void renewInputLimit() {
            inputLimit = Math.max(MIN_INPUT_LIMIT, 2 * requests.size());
            updateInput();
        }

        private void updateInput() {
            input.setReading(!isBlocked && requests.size() < inputLimit);
        }

        private boolean isOldestExpired(long nowNanos) {
            boolean isOverloaded = nowNanos - nonEmptySinceNanos > OVERLOAD_DETECTION_NANOS;
            return nowNanos - requests.element().getArrivalNanos()
                    > (isOverloaded ? MAX_OVERLOADED_WAIT_NANOS : MAX_WAIT_NANOS);
        }

        /** The unanswered reads that this connection started in one period. It runs for each answer. */
        private final class ActiveReads implements Runnable {
            final Period startPeriod;
            int count;

            ActiveReads(Period startPeriod) {
                this.startPeriod = startPeriod;
            }

            boolean isOutdated() {
                return !startPeriod.equals(period);
            }

            @Override
            public void run() {
                readWindow = Math.clamp(2L * count, readWindow, maxReadWindow);
                count--;
                startPeriod.activeCount--;
                resumeDispatch();
                deferDispatch();
            }
        }
    }

    private static final class Period {
        int activeCount;
    }

    RequestScheduler(Scheduler scheduler) {
        this(scheduler, INITIAL_READ_WINDOW, MAX_READ_WINDOW);
    }

    RequestScheduler(Scheduler scheduler, int initialReadWindow, int maxReadWindow) {
        this.scheduler = scheduler;
        this.initialReadWindow = initialReadWindow;
        this.maxReadWindow = maxReadWindow;
    }

    ConnectionQueue createQueue(InputSwitch input) {
        return new ConnectionQueue(input);
    }

    private void deferDispatch() {
        if (!readyQueues.isEmpty() && !isDispatchDeferred) {
            isDispatchDeferred = true;
            // Unlike a deferred task, this runs at most once for each poll of the sockets.
            scheduler.schedule(0, () -> {
                isDispatchDeferred = false;
                dispatchRequests();
            });
        }
    }

    private void dispatchRequests() {
        long nowNanos = scheduler.getNanos();
        // Counted beforehand, because a request that is answered at once frees its slot again.
        for (int slotCount = Math.min(MAX_ACTIVE_READS - period.activeCount, MAX_READS_PER_DISPATCH);
                slotCount > 0 && !readyQueues.isEmpty(); ) {
            ConnectionQueue queue = readyQueues.remove();
            boolean isExpired = queue.isOldestExpired(nowNanos);
            if (!queue.canStart() && !isExpired) {
                queue.suspendDispatch();
                continue;
            }
            WaitingRequest request = queue.removeOldest();
            if (!queue.requests.isEmpty()) {
                readyQueues.add(queue);
            }
            if (isExpired) {
                request.refuse();
            } else {
                slotCount -= request.isRead() ? 1 : 0;
                queue.startRequest(request);
            }
        }
        if (period.activeCount < MAX_ACTIVE_READS) {
            deferDispatch();
        }
    }

    private void schedulePeriodEnd() {
        if (!isPeriodEndScheduled && !(readyQueues.isEmpty() && suspendedQueues.isEmpty())) {
            isPeriodEndScheduled = true;
            scheduler.schedule(PERIOD_NANOS, this::endPeriod);
        }
    }

    private void endPeriod() {
        isPeriodEndScheduled = false;
        period = new Period();
        // The dispatch refuses the expired requests of the blocked queues, which releases their budget.
        suspendedQueues.forEach(queue -> queue.isSuspended = false);
        readyQueues.addAll(suspendedQueues);
        suspendedQueues.clear();
        readyQueues.forEach(ConnectionQueue::renewInputLimit);
        dispatchRequests();
        schedulePeriodEnd();
    }
}
