package io.arcstore.routing;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One address and its health.
 *
 * <p>A peer is <em>down</em> from a connection failure until its next answer, and gets only pings. It is <em>slow</em>
 * from a stalled read until it answers a ping in time, but at least for a penalty, and reads prefer other owners. The
 * penalty grows while no read succeeds in between, as on a node that reaches clients but not its confirming voters. A slow peer
 * that has stopped answering altogether is also <em>silent</em>, until its next answer.
 */
final class Peer {
    private static final long MIN_PENALTY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long MAX_PENALTY_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final int PENALTY_GROWTH = 4;

    final String address;
    final QueueEstimate queue = new QueueEstimate();

    @Nullable
    String nodeId;

    @Nullable
    String disconnectReason;

    long nextPingNanos;

    /** Whether its last topology belonged to a superseded history. It then counts as down. */
    boolean isForked;

    /** The mean latency of recent probes and tentative reads, which involve no other node. */
    long meanRoundTripNanos;

    private long lastAnswerNanos = -1;
    private long lastTimelyReadNanos = -1;
    private boolean isDown;
    private boolean isSlow;
    private boolean isSilent;
    private long penaltyNanos;
    private long penaltyEndNanos;
    private boolean hasReadSinceRecovery = true;

    Peer(String address) {
        this.address = address;
    }

    void onAnswer(long sentNanos, int queueLength, long nowNanos) {
        queue.recordAnswer(nowNanos - sentNanos, queueLength, nowNanos);
        lastAnswerNanos = nowNanos;
        isDown = false;
        disconnectReason = null;
        isSilent = false;
    }

    void onTimelyRead(long nowNanos) {
        lastTimelyReadNanos = nowNanos;
        hasReadSinceRecovery = true;
    }

    void onTimelyPing(long nowNanos) {
        if (isSlow && nowNanos >= penaltyEndNanos) {
            isSlow = false;
            hasReadSinceRecovery = false;
        }
    }

    void markDown() {
        isDown = true;
    }

    void markSlow(long nowNanos, long silenceNanos) {
        isSilent |= nowNanos - lastAnswerNanos >= silenceNanos;
        if (!isSlow) {
            isSlow = true;
            penaltyNanos = hasReadSinceRecovery
                    ? MIN_PENALTY_NANOS
                    : Math.min(PENALTY_GROWTH * penaltyNanos, MAX_PENALTY_NANOS);
            penaltyEndNanos = nowNanos + penaltyNanos;
        }
    }

    boolean needsPing(long nowNanos) {
        return isDown() || isSilent || (isSlow && nowNanos >= penaltyEndNanos);
    }

    /** Returns 0 for a healthy peer, and more the less likely it is to answer a read in time. */
    long getReadCost(Call call, long nowNanos) {
        if (isSilent) {
            return Long.MAX_VALUE;
        }
        return queue.isTooLong(call.getTimeoutNanos(), nowNanos) ? MAX_PENALTY_NANOS + 1 : isSlow ? penaltyNanos : 0;
    }

    boolean isDown() {
        return isDown || isForked;
    }

    boolean isSlow() {
        return isSlow;
    }

    boolean isSilent() {
        return isSilent;
    }

    boolean isConnected() {
        return lastAnswerNanos >= 0 && !isDown;
    }

    long getLastAnswerNanos() {
        return lastAnswerNanos;
    }

    long getLastTimelyReadNanos() {
        return lastTimelyReadNanos;
    }

    String describeFailure(boolean mayHaveArrived) {
        return (mayHaveArrived ? "lost the connection to " : "cannot reach ")
                + this
                + (disconnectReason == null ? "" : ": " + disconnectReason);
    }

    @Override
    public String toString() {
        return nodeId == null ? address : nodeId + " (" + address + ")";
    }
}
