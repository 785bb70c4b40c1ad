package io.arcstore.raft;

import io.arcstore.raft.RaftMessage.TimeoutNow;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Hands the leadership to the preferred leader, to a faster voter when this node is slow, or to any voter when this node is
 * removed or should not lead. Proposals stop until the target holds the whole log, so that it wins at once and no write is
 * left in doubt. No step waits for this node's disk. A target with an apply backlog is the last choice, and only of a leader
 * that must leave.
 */
final class LeadershipTransfer {
    private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    /** Allows for retransmissions and stalls. The writes that wait meanwhile would be slow anyway. */
    private static final long SLOW_NODE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final RaftNode replica;
    private final RaftHost host;
    private final Leader leader;
    private @Nullable String targetId;
    private boolean isTimeoutSent;
    /** The end of the transfer in progress, or else the earliest start of the next one. */
    private long deadlineNanos;

    LeadershipTransfer(RaftNode replica, Leader leader) {
        this.replica = replica;
        this.host = replica.host;
        this.leader = leader;
        this.deadlineNanos = host.getNanos();
    }

    boolean isInProgress() {
        return targetId != null;
    }

    /** Starts or abandons a transfer, and returns whether one is in progress or due. */
    boolean tick() {
        long nowNanos = host.getNanos();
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
            deadlineNanos = nowNanos + (replica.isSlow() ? SLOW_NODE_TIMEOUT_NANOS : TIMEOUT_NANOS);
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
            host.send(targetId, new TimeoutNow(replica.getTerm()));
        }
    }

    private @Nullable String findTarget() {
        Membership membership = replica.getMembership();
        String preferredId = replica.getTargetConfiguration().preferredLeader();
        boolean mustLeave = !host.canLead() || !membership.hasNode(replica.self.nodeId());
        boolean isSlow = replica.isSlow();
        boolean isBlocked = host.isBlockedByDamage();
        boolean isPreferredReady =
                preferredId != null && !preferredId.equals(replica.self.nodeId()) && isStable(preferredId);
        if (!(mustLeave || isSlow || isBlocked || isPreferredReady)
                || !leader.isMembershipCommitted()
                || membership.isJoint()) {
            return null;
        }
        List<String> candidateIds = listCurrentFollowers(membership);
        if (!mustLeave) {
            candidateIds.removeIf(nodeId -> leader.hasApplyBacklog(nodeId)
                    || !(isBlocked
                            || (isPreferredReady && nodeId.equals(preferredId))
                            || (isSlow && host.getSpeed(nodeId) == NodeSpeed.NORMAL)));
        }
        if (isSlow) {
            // Spreads the leaderships over equally good targets.
            Collections.rotate(candidateIds, host.getRandom().nextInt());
        }
        return candidateIds.stream()
                .min(Comparator.comparing(leader::hasApplyBacklog)
                        .thenComparing(nodeId -> host.getSpeed(nodeId) == NodeSpeed.SLOW)
                        .thenComparing(nodeId -> !isStable(nodeId))
                        .thenComparing(nodeId -> !nodeId.equals(preferredId)))
                .orElse(null);
    }

    /** Returns the other voters that hold all committed entries. */
    private List<String> listCurrentFollowers(Membership membership) {
        List<String> nodeIds = new ArrayList<>();
        for (Voter voter : membership.voters()) {
            if (!voter.equals(replica.self)
                    && voter.equals(leader.findInstanceAt(voter.nodeId(), replica.log.getCommitIndex()))) {
                nodeIds.add(voter.nodeId());
            }
        }
        return nodeIds;
    }

    private boolean isStable(String nodeId) {
        return host.getPeerState(nodeId) == PeerState.STABLE;
    }
}
