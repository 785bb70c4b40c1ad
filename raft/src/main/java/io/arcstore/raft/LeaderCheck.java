package io.arcstore.raft;

import io.arcstore.raft.RaftMessage.LatencyProbe;
import io.arcstore.raft.RaftMessage.LatencyReply;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Lets the two followers of three voters replace a slow or silent leader within about 40 ms, while a request waits for it. Each
 * measures its round trips to the leader and to the other. A timely reply of the leader ends the check. If both find the leader
 * late, the first in voter order starts an election.
 *
 * <p>Safety: the check decides only when an ordinary election starts, which Raft allows at any time. No clock, and no wrong verdict,
 * can change which entries commit or what a read returns.
 *
 * <p>Stability: the agreement replaces the pre-vote, so one bad link or one slow follower deposes no leader. The limit grows with the
 * followers' own round trips, so a uniformly slow group keeps its leader. Successive replacements share a follower, whose backoff doubles.
 * See journal/split-root-leaders.md.
 */
final class LeaderCheck {
    private static final long MIN_LATE_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(12);
    private static final int LATE_ROUND_TRIP_RATIO = 4;
    private static final int MIN_FOLLOWER_REPLIES = 2;

    /** The late round trips must add up to this. Less costs the requests less than an election and the return of the leadership. */
    private static final long MIN_LATENESS_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** The sum continues across shorter gaps, because a node with a starved CPU answers some probes in time. */
    private static final long MAX_LATENESS_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final long MAX_DURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long MIN_REQUEST_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** For how long after a verdict an election counts as its result. */
    private static final long VERDICT_LIFETIME_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long MIN_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(64);
    private static final int BACKOFFS_UNTIL_RESET = 8;

    private final RaftNode replica;
    private final RaftHost host;

    private @Nullable Measurement measurement;
    private long latenessNanos;
    private long latenessExpiryNanos;
    private long nextRequestNanos;
    private long verdictExpiryNanos;
    private long replacementNanos;
    private long backoffNanos;

    private static final class Measurement {
        final String leaderId;
        final String otherFollowerId;
        final boolean isCandidate;
        final long startNanos;

        /** Whether a request waits on this node. Only then does it start the other's check, so that checks cannot sustain each other. */
        boolean isRequested;

        /** When the one outstanding probe of the leader was sent. */
        long leaderProbeNanos;

        long followerRoundTripSumNanos;
        int followerReplyCount;

        Measurement(String leaderId, String otherFollowerId, boolean isCandidate, long startNanos) {
            this.leaderId = leaderId;
            this.otherFollowerId = otherFollowerId;
            this.isCandidate = isCandidate;
            this.startNanos = startNanos;
        }

        boolean isLeaderProbeLate(long nowNanos) {
            long ageNanos = nowNanos - leaderProbeNanos;
            return ageNanos > MIN_LATE_ROUND_TRIP_NANOS
                    && ageNanos * followerReplyCount > LATE_ROUND_TRIP_RATIO * followerRoundTripSumNanos;
        }
    }

    LeaderCheck(RaftNode replica) {
        this.replica = replica;
        this.host = replica.host;
        this.nextRequestNanos = host.getNanos();
        this.verdictExpiryNanos = nextRequestNanos;
        this.latenessExpiryNanos = nextRequestNanos;
        this.replacementNanos = nextRequestNanos;
    }

    void requestCheck() {
        if (host.getNanos() - nextRequestNanos >= 0) {
            nextRequestNanos = host.getNanos() + MIN_REQUEST_INTERVAL_NANOS;
            startMeasurement(true);
        }
    }

    /** Returns whether a check is in progress. */
    boolean tick() {
        if (measurement != null && host.getNanos() - measurement.startNanos >= MAX_DURATION_NANOS) {
            measurement = null;
        }
        if (measurement != null) {
            probeOtherFollower(measurement);
        }
        return measurement != null;
    }

    void onProbe(String senderId, LatencyProbe probe) {
        if (probe.startsCheck()) {
            startMeasurement(false);
        }
        host.send(senderId, new LatencyReply(replica.getTerm(), probe.sentNanos(), updateVerdict()));
    }

    /** Returns whether this replica is to start an election now. */
    boolean onReply(String senderId, LatencyReply reply) {
        Measurement current = measurement;
        if (current == null || reply.sentNanos() - current.startNanos < 0) {
            return false;
        }
        if (senderId.equals(current.otherFollowerId)) {
            current.followerRoundTripSumNanos += host.getNanos() - reply.sentNanos();
            current.followerReplyCount++;
            return current.isCandidate && reply.isLeaderLate() && updateVerdict();
        }
        if (senderId.equals(current.leaderId) && reply.sentNanos() == current.leaderProbeNanos) {
            if (current.isLeaderProbeLate(host.getNanos())) {
                latenessNanos += host.getNanos() - reply.sentNanos();
                latenessExpiryNanos = host.getNanos() + MAX_LATENESS_GAP_NANOS;
                probeLeader(current);
            } else {
                measurement = null;
            }
        }
        return false;
    }

    /** Returns whether this replica has just found a leader late. */
    boolean hasRecentVerdict() {
        return host.getNanos() - verdictExpiryNanos < 0;
    }

    void onNewTerm() {
        if (measurement != null && hasRecentVerdict()) {
            boolean isRepeated = host.getNanos() - replacementNanos < BACKOFFS_UNTIL_RESET * backoffNanos;
            backoffNanos = isRepeated ? Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS) : MIN_BACKOFF_NANOS;
            replacementNanos = host.getNanos();
            host.onLateLeaderReplaced(measurement.leaderId);
        }
        latenessNanos = 0;
        measurement = null;
    }

    private void startMeasurement(boolean isRequested) {
        if (measurement != null) {
            measurement.isRequested |= isRequested;
            return;
        }
        String leaderId = replica.getLeaderId();
        if (leaderId == null || !canReplaceLeader()) {
            return;
        }
        List<String> followerIds = replica.getMembership().voters().stream()
                .filter(voter -> !voter.isDemoted() && !voter.nodeId().equals(leaderId))
                .map(Voter::nodeId)
                .filter(replica::isReachable)
                .toList();
        if (followerIds.size() == 2) {
            int ownIndex = followerIds.indexOf(replica.self.nodeId());
            Measurement started =
                    new Measurement(leaderId, followerIds.get(1 - ownIndex), ownIndex == 0, host.getNanos());
            started.isRequested = isRequested;
            measurement = started;
            latenessNanos = host.getNanos() - latenessExpiryNanos < 0 ? latenessNanos : 0;
            probeLeader(started);
            probeOtherFollower(started);
        }
    }

    /** Both followers must be able to lead, because the one with the longer log wins. */
    private boolean canReplaceLeader() {
        return host.getNanos() - replacementNanos >= backoffNanos
                && !replica.isLeader()
                && replica.isVoter()
                && !replica.getMembership().isJoint()
                && replica.getMembership().getVoterCount() == 3
                && host.canLead()
                && !host.hasApplyBacklog();
    }

    /** Returns whether the leader is late now. */
    private boolean updateVerdict() {
        long nowNanos = host.getNanos();
        boolean isLate = measurement != null
                && latenessNanos + (nowNanos - measurement.leaderProbeNanos) >= MIN_LATENESS_NANOS
                && measurement.followerReplyCount >= MIN_FOLLOWER_REPLIES
                && measurement.isLeaderProbeLate(nowNanos);
        if (isLate) {
            verdictExpiryNanos = nowNanos + VERDICT_LIFETIME_NANOS;
        }
        return isLate;
    }

    private void probeLeader(Measurement current) {
        current.leaderProbeNanos = host.getNanos();
        host.send(current.leaderId, new LatencyProbe(replica.getTerm(), current.leaderProbeNanos, false));
    }

    private void probeOtherFollower(Measurement current) {
        host.send(current.otherFollowerId, new LatencyProbe(replica.getTerm(), host.getNanos(), current.isRequested));
    }
}
