package io.arcstore.routing;

import io.arcstore.model.Arc;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.write.Statement;
import org.jspecify.annotations.Nullable;

/** One transmission of a request. */
final class Attempt {
    final long callId;
    final Call call;
    final Peer peer;
    final Request request;
    final long sentNanos;
    /** The descriptor that the request was built from, if it addresses an arc. */
    final @Nullable Arc arc;

    /** The number of pending attempts at the peer when this one was sent, itself included. */
    int queueLength;

    /** When its peer was first found to have answered a later request, or -1. */
    long overtakenNanos = -1;

    /** The score that judges this attempt, once a sweep has found it unanswered after the hedge delay. */
    private @Nullable TailScore lateScore;

    Attempt(long callId, Call call, Peer peer, Request request, @Nullable Arc arc, long sentNanos) {
        this.callId = callId;
        this.call = call;
        this.peer = peer;
        this.request = request;
        this.arc = arc;
        this.sentNanos = sentNanos;
    }

    boolean canTakeEffect() {
        return !(request instanceof Request.Write write) || (write.canTakeEffect() && !isReadOnly(write));
    }

    /** A lost answer to such a batch leaves no outcome unknown. */
    private static boolean isReadOnly(Request.Write write) {
        return !write.statements().isEmpty() && write.id().key() == null && !Statement.hasWrite(write.statements());
    }

    boolean isLate() {
        return lateScore != null;
    }

    void markLate(TailScore score) {
        lateScore = score;
    }

    /** Counts the attempt as slow if it is late, because its call has usually got the answer of a hedge. */
    void recordAbandonment(long nowNanos) {
        if (lateScore != null) {
            lateScore.recordAttempt(TailScore.SLOW, nowNanos);
        }
    }

    /** Returns when to consider a hedge: after {@code delayNanos}, and then at growing intervals. */
    long getNextCheckNanos(long delayNanos, long nowNanos) {
        return Math.max(sentNanos + delayNanos, nowNanos + (nowNanos - sentNanos) / 16);
    }
}
