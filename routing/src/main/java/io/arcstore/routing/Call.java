package io.arcstore.routing;

import io.arcstore.protocol.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** An operation that makes attempts until it has an answer or reaches its deadline. The {@link Dispatcher} drives it. */
abstract class Call {
    private static final long MAX_TIMEOUT_NANOS = TimeUnit.DAYS.toNanos(365);

    final Dispatcher dispatcher;
    final long startNanos;
    final long deadlineNanos;
    /** That of the operation which has started this call. */
    final @Nullable CallScope scope;

    /** The attempts that still await an answer, oldest first. */
    final List<Attempt> pendingAttempts = new ArrayList<>(2);

    long wakeNanos;
    long sequenceNumber;
    boolean isFinished;
    boolean hasAttempted;

    /** Whether the call was started by {@link Dispatcher#startPoll}. */
    boolean isPoll;

    Call(Dispatcher dispatcher, long timeoutNanos) {
        this(dispatcher, dispatcher.getNanos(), timeoutNanos);
    }

    Call(Dispatcher dispatcher, long startNanos, long timeoutNanos) {
        this.dispatcher = dispatcher;
        this.scope = dispatcher.findScope();
        this.startNanos = startNanos;
        this.deadlineNanos = startNanos + Math.min(timeoutNanos, MAX_TIMEOUT_NANOS);
    }

    /** Makes the attempt that is due, if any, and returns when to be called again. It also follows every event. */
    abstract long advance(long nowNanos);

    /** Handles the answer to an attempt, which is no longer pending. */
    abstract void onResponse(Attempt attempt, Response response, long nowNanos);

    /** Handles an attempt that will get no answer. Unless {@code mayHaveArrived}, it never left this process. */
    abstract void onFailure(Attempt attempt, boolean mayHaveArrived);

    /** Reports the end of a call without an answer. {@code cause} completes a sentence such as "no answer ...". */
    abstract void onAbort(String cause);

    /** Returns whether the call may use a node whose history diverges from the known one. */
    boolean acceptsDivergentHistory() {
        return false;
    }

    /** Returns the peer that a {@link HedgedSelection} tries first whatever its score, or null. */
    @Nullable
    Peer findPreferredReader(Route route) {
        return null;
    }

    /** Returns the follower that takes the attempts for a leader which does not answer this router, or null. */
    @Nullable
    Peer findRelay(Route route, long nowNanos) {
        return null;
    }

    /** Returns the age below which an {@link OwnerSelection} does not count an attempt as late. */
    long getMinHedgeDelayNanos(Route route) {
        return 0;
    }

    /** Returns the bytes of documents that each attempt carries. */
    long getRequestBytes() {
        return 0;
    }

    final int compareWakeOrder(Call other) {
        return wakeNanos != other.wakeNanos
                ? Long.compare(wakeNanos, other.wakeNanos)
                : Long.compare(sequenceNumber, other.sequenceNumber);
    }

    final @Nullable Attempt findPendingAttempt(Peer peer) {
        for (int index = pendingAttempts.size() - 1; index >= 0; index--) {
            if (pendingAttempts.get(index).peer == peer) {
                return pendingAttempts.get(index);
            }
        }
        return null;
    }

    final Attempt getNewestAttempt() {
        return pendingAttempts.get(pendingAttempts.size() - 1);
    }

    final long getTimeoutNanos() {
        return deadlineNanos - startNanos;
    }
}
