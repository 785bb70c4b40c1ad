package io.arcstore.raft;

import io.arcstore.raft.RaftMessage.TimeoutNow;
import java.util.Comparator;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Hands the leadership to the preferred leader, or to any voter when this node is removed or should not lead. Proposals
 * stop until the target holds the whole log, so that it wins at once and no write is left in doubt. A target with an
 * apply backlog is the last choice, and only of a leader that must leave.
 */
final class LeadershipTransfer {
    private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(150);
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final RaftNode replica;
    private final Leader leader;
    private @Nullable String targetId;
    private boolean isTimeoutSent;
    /** The end of the transfer in progress, or else the earliest start of the next one. */
    private long deadlineNanos;

    LeadershipTransfer(RaftNode replica, Leader leader) {
        this.replica = replica;
        this.leader = leader;
        this.deadlineNanos = replica.host.getNanos();
    }

    boolean isInProgress() {
        return targetId != null;
    }

    /** Starts or abandons a transfer, and returns whether one is in progress or due. */
    boolean tick() {
        long nowNanos = replica.host.getNanos();
        if (targetId != null) {
            if (nowNanos - deadlineNanos >= 0) {
                targetId = null;
                deadlineNanos = nowNanos + RETRY_NANOS;
            }
            return true;
        }
        String candidateId = findTarget();
        if (candidateId != null && nowNanos - deadlineNanos >= 0) {
            targetId = candidateId;
            isTimeoutSent = false;
            deadlineNanos = nowNanos + TIMEOUT_NANOS;
        }
        return candidateId != null;
    }

    void sendTimeoutIfReady() {
        long lastIndex = replica.log.getLastIndex();
        if (targetId != null
                && !isTimeoutSent
                && replica.log.getCommitIndex() == lastIndex
                && leader.findInstanceAt(targetId, lastIndex) != null) {
            isTimeoutSent = true;
            replica.contactFollower(targetId);
            replica.host.send(targetId, new TimeoutNow(replica.getTerm()));
        }
    }

    private @Nullable String findTarget() {
        Membership membership = replica.getMembership();
        String preferredId = replica.getTargetConfiguration().preferredLeader();
        boolean mustLeave = !replica.host.canLead() || !membership.hasNode(replica.self.nodeId());
        boolean isPreferredReady = preferredId != null
                && !preferredId.equals(replica.self.nodeId())
                && replica.host.getPeerState(preferredId) == PeerState.STABLE;
        if ((!mustLeave && !isPreferredReady) || !leader.isMembershipCommitted() || membership.isJoint()) {
            return null;
        }
        return membership.voters().stream()
                .filter(voter -> !voter.equals(replica.self)
                        && voter.equals(leader.findInstanceAt(voter.nodeId(), replica.log.getCommitIndex())))
                .map(Voter::nodeId)
                .filter(nodeId -> mustLeave || (nodeId.equals(preferredId) && !leader.hasApplyBacklog(nodeId)))
                .min(Comparator.comparing(leader::hasApplyBacklog).thenComparing(nodeId -> !nodeId.equals(preferredId)))
                .orElse(null);
    }
}
