package io.arcstore.node.transaction;

import io.arcstore.protocol.DeferredTask;
import io.arcstore.protocol.Scheduler;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Bounds the transactions that one leader decides at once. Each one in progress lengthens the turns of the event loop and adds rows that
 * pages must read, and a slow one is repeated and queried, so an excess would lower the throughput. It waits here instead, at no cost.
 *
 * <p>On a slow network, many transactions are in progress without loading the event loop. So while some wait and the loop runs its timers
 * on time, each completion raises the limit. Several late timers in a row lower it, and so does a slow transaction, which indicates that another arc is overloaded. See journal/busy-decider.md.
 */
final class TransactionAdmission {
    private static final int MIN_LIMIT = 256;
    private static final int MAX_LIMIT = 4096;
    private static final int MAX_QUEUE_LENGTH = 8192;

    /** An older transaction waits for a lock or an unavailable arc, and must not stop the others. */
    private static final long MAX_ACTIVE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** Clients take a longer delay for an overload of the whole node, and then refuse its pages too. */
    private static final long MAX_QUEUE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The backlog of a stall or a failover may wait longer, as long as the queue has been empty within {@link #MAX_BURST_NANOS}. */
    private static final long MAX_BURST_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(800);

    private static final long MAX_BURST_NANOS = TimeUnit.SECONDS.toNanos(4);

    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** Above the delay with which an event loop batches its input. */
    private static final long MAX_POLL_LATENESS_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

    /** A slower transaction lowers the limit by {@link #SLOW_COMPLETION_WEIGHT}, so under overload a quarter of them are slower. */
    private static final long MAX_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

    private static final int SLOW_COMPLETION_WEIGHT = 3;

    /** A lower limit shortens the turns of the loop only once the running transactions have ended. */
    private static final long MIN_DECREASE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Fewer late polls in a row indicate a stall, which a lower limit would prolong. */
    private static final int MIN_LATE_POLLS = 4;

    /** They lower the limit by this fraction. */
    private static final int LIMIT_DECREASE_DIVISOR = 8;

    private final Scheduler scheduler;
    private final DeferredTask pollTask;

    /** Oldest first. */
    private final SequencedSet<Permit> permits = new LinkedHashSet<>();

    private final Queue<WaitingTask> waitingTasks = new ArrayDeque<>();

    private int limit = MIN_LIMIT;
    private long decreaseNanos;
    private long queueStartNanos;
    private long pollRequestNanos;
    private int latePollCount;
    private int completionsSincePoll;

    private record WaitingTask(long arrivalNanos, Consumer<Runnable> task) {}

    private static final class Permit {
        final long startNanos;

        Permit(long startNanos) {
            this.startNanos = startNanos;
        }
    }

    TransactionAdmission(Scheduler scheduler) {
        this.scheduler = scheduler;
        this.decreaseNanos = scheduler.getNanos();
        this.pollTask = new DeferredTask(scheduler, POLL_NANOS, this::startWaitingTasks);
    }

    /** Runs {@code task} in its turn, with the action that ends that turn. Returns false if the queue is full. */
    boolean submitTask(Consumer<Runnable> task) {
        if (waitingTasks.isEmpty() && hasFreePermit()) {
            startTask(task);
        } else if (hasQueueCapacity()) {
            if (waitingTasks.isEmpty()) {
                queueStartNanos = scheduler.getNanos();
                latePollCount = 0;
                requestPoll();
            }
            waitingTasks.add(new WaitingTask(scheduler.getNanos(), task));
        } else {
            return false;
        }
        return true;
    }

    private void requestPoll() {
        pollRequestNanos = scheduler.getNanos();
        completionsSincePoll = 0;
        pollTask.request();
    }

    private void startWaitingTasks() {
        boolean isLate = scheduler.getNanos() - pollRequestNanos > POLL_NANOS + MAX_POLL_LATENESS_NANOS;
        latePollCount = isLate ? latePollCount + 1 : 0;
        if (latePollCount < MIN_LATE_POLLS) {
            setLimit(limit + completionsSincePoll);
        } else if (scheduler.getNanos() - decreaseNanos >= MIN_DECREASE_INTERVAL_NANOS) {
            decreaseNanos = scheduler.getNanos();
            setLimit(limit - limit / LIMIT_DECREASE_DIVISOR);
        }
        while (!waitingTasks.isEmpty() && hasFreePermit()) {
            startTask(waitingTasks.remove().task());
        }
        if (!waitingTasks.isEmpty()) {
            requestPoll();
        }
    }

    private void startTask(Consumer<Runnable> task) {
        Permit permit = new Permit(scheduler.getNanos());
        permits.add(permit);
        task.accept(() -> endPermit(permit));
    }

    private void endPermit(Permit permit) {
        permits.remove(permit);
        if (scheduler.getNanos() - permit.startNanos > MAX_LATENCY_NANOS) {
            setLimit(limit - SLOW_COMPLETION_WEIGHT);
        } else if (!waitingTasks.isEmpty()) {
            completionsSincePoll++;
        } else if (limit > 2 * permits.size()) {
            // A limit that is far above its use says nothing about the present capacity.
            setLimit(limit - 2);
        }
    }

    private void setLimit(int requestedLimit) {
        limit = Math.clamp(requestedLimit, MIN_LIMIT, MAX_LIMIT);
    }

    boolean hasQueueCapacity() {
        if (waitingTasks.isEmpty()) {
            return true;
        }
        long nowNanos = scheduler.getNanos();
        long maxDelayNanos =
                nowNanos - queueStartNanos < MAX_BURST_NANOS ? MAX_BURST_DELAY_NANOS : MAX_QUEUE_DELAY_NANOS;
        return waitingTasks.size() < MAX_QUEUE_LENGTH
                && nowNanos - waitingTasks.element().arrivalNanos() < maxDelayNanos;
    }

    private boolean hasFreePermit() {
        while (permits.size() >= limit && scheduler.getNanos() - permits.getFirst().startNanos >= MAX_ACTIVE_NANOS) {
            permits.removeFirst();
        }
        return permits.size() < limit;
    }
}
