package io.arcstore.routing;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One address and its health.
 *
 * <p>A peer is <em>down</em> from a connection failure until its next answer, and gets only pings. It is <em>stalled</em> from
 * a late attempt, during which it answered nothing else in time, until its next timely answer. Reads then prefer other
 * owners, so that answer is usually to a ping. A stalled peer that has stopped answering altogether is also <em>silent</em>,
 * until its next answer.
 */
final class Peer {
    private static final long MIN_PING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long MAX_PING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A node that was silent or down for this long first has to catch up, and to accept the connections of all clients. */
    private static final long MIN_SCORED_ABSENCE_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final double SCORE_AFTER_ABSENCE = 0.5;

    /** Longer than the other nodes need to replace a leader that is silent for them too. */
    private static final long UNREACHABLE_AFTER_NANOS = TimeUnit.SECONDS.toNanos(1);

    final String address;
    final QueueEstimate queue = new QueueEstimate();
    final TailScore readScore = new TailScore();

    /** The score of probes, which a node answers from memory. */
    final TailScore probeScore = new TailScore();

    @Nullable
    String nodeId;

    @Nullable
    String disconnectReason;

    long nextPingNanos;

    /** When bytes last arrived that completed no response. */
    long lastPartialResponseNanos = -1;

    /** Not null while its last answer is from another cluster, or from a divergent history. It then counts as down. */
    @Nullable
    String mismatchReason;

    /** Whether the node has called itself slower than its peers, in its last tentative result or probe result. */
    boolean isReportedSlow;

    /** Whether its score has turned a read away since its last ping. Pings then keep the score current. */
    boolean isAvoided;

    /** Whether a call other than a poll has used the current connection, which then stays open. */
    boolean isConnectionRetained;

    private long lastAnswerNanos = -1;

    /** When the first request after its last answer was sent, or -1. */
    private long firstUnansweredNanos = -1;

    private long newestAnsweredSentNanos = -1;
    private long lastTimelyAnswerNanos = -1;
    private long silenceDetectionNanos;
    private long failureNanos;
    private boolean isDown;
    private boolean isStalled;
    private boolean isSilent;
    private long recoveryPingNanos;
    private long recoveryPingIntervalNanos = MIN_PING_INTERVAL_NANOS;

    Peer(String address) {
        this.address = address;
    }

    void onSend(long nowNanos) {
        firstUnansweredNanos = firstUnansweredNanos < 0 ? nowNanos : firstUnansweredNanos;
    }

    boolean isUnreachable(long nowNanos) {
        return firstUnansweredNanos >= 0
                && nowNanos - Math.max(firstUnansweredNanos, lastPartialResponseNanos) >= UNREACHABLE_AFTER_NANOS;
    }

    void onAnswer(long sentNanos, int queueLength, long nowNanos) {
        firstUnansweredNanos = -1;
        queue.recordAnswer(nowNanos - sentNanos, queueLength, nowNanos);
        if ((isSilent && nowNanos - silenceDetectionNanos >= MIN_SCORED_ABSENCE_NANOS)
                || (isDown && nowNanos - failureNanos >= MIN_SCORED_ABSENCE_NANOS)) {
            readScore.raiseTo(SCORE_AFTER_ABSENCE, nowNanos);
            probeScore.raiseTo(SCORE_AFTER_ABSENCE, nowNanos);
        }
        lastAnswerNanos = nowNanos;
        newestAnsweredSentNanos = Math.max(newestAnsweredSentNanos, sentNanos);
        isDown = false;
        disconnectReason = null;
        isSilent = false;
    }

    void recordSlowness(TailScore score, double slowness, long nowNanos) {
        score.recordAttempt(slowness, nowNanos);
        if (slowness == 0) {
            lastTimelyAnswerNanos = nowNanos;
            isStalled = false;
        }
    }

    /** The peer is no longer connected, and its health is unchanged. */
    void onConnectionReleased() {
        lastAnswerNanos = -1;
    }

    void markDown(long nowNanos) {
        failureNanos = isDown ? failureNanos : nowNanos;
        isDown = true;
    }

    /** Takes note that the attempt that was sent at {@code sentNanos} is late. */
    void onLateAttempt(long sentNanos, long nowNanos) {
        if (!isStalled && lastTimelyAnswerNanos <= sentNanos) {
            isStalled = true;
            recoveryPingNanos = nowNanos;
            recoveryPingIntervalNanos = MIN_PING_INTERVAL_NANOS;
        }
        if (!isSilent && lastAnswerNanos <= sentNanos) {
            isSilent = true;
            silenceDetectionNanos = nowNanos;
        }
    }

    /** Returns whether the peer is silent, and was found to be so after {@code nanos}. */
    boolean hasBecomeSilentAfter(long nanos) {
        return isSilent && silenceDetectionNanos > nanos;
    }

    /** Returns whether a ping is due. The intervals grow for a peer that still answers, so that many clients do not add to its load. */
    boolean admitPing(long nowNanos) {
        if (isDown() || isSilent) {
            return true;
        } else if (!(isStalled || isReportedSlow || isAvoided)
                || nowNanos < Math.max(recoveryPingNanos, nextPingNanos)) {
            return false;
        }
        isAvoided = false;
        recoveryPingNanos = nowNanos + recoveryPingIntervalNanos;
        recoveryPingIntervalNanos = Math.min(2 * recoveryPingIntervalNanos, MAX_PING_INTERVAL_NANOS);
        return true;
    }

    boolean isDown() {
        return isDown || mismatchReason != null;
    }

    boolean isStalled() {
        return isStalled;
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

    boolean hasAnsweredRequestSentAfter(long nanos) {
        return newestAnsweredSentNanos > nanos;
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
