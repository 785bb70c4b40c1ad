package io.arcstore.raft;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Steers the membership toward the target configuration. A move, the admission of a restarted replica and the demotion of a dead one
 * are all the same joint change, so each needs a majority of the old voters, in which a restarted node does not count.
 */
final class Reconfiguration {
    /** A replica has caught up once it holds what was committed about this long ago. */
    private static final long CATCH_UP_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final RaftNode replica;
    private final Leader leader;
    private long catchUpIndex;
    private long catchUpIndexNanos;

    Reconfiguration(RaftNode replica, Leader leader) {
        this.replica = replica;
        this.leader = leader;
        this.catchUpIndex = replica.log.getLastIndex();
        this.catchUpIndexNanos = replica.host.getNanos();
    }

    /** Appends the next membership if one is due, and returns whether a change is in progress. */
    boolean tick() {
        if (!leader.isMembershipCommitted() || leader.isTransferring()) {
            return true;
        }
        Membership current = replica.getMembership();
        Membership next = current.isJoint()
                ? new Membership(current.epoch(), current.voters(), List.of())
                : findJointMembership(current);
        if (next != null) {
            replica.appendControlEntry(next);
        }
        if (replica.host.getNanos() - catchUpIndexNanos >= CATCH_UP_LAG_NANOS) {
            catchUpIndex = replica.log.getCommitIndex();
            catchUpIndexNanos = replica.host.getNanos();
        }
        return next != null;
    }

    private @Nullable Membership findJointMembership(Membership current) {
        TargetConfiguration targetConfiguration = replica.getTargetConfiguration();
        if (targetConfiguration.epoch() > current.epoch()) {
            List<Voter> voters = chooseVoters(targetConfiguration.owners(), current);
            if (voters != null) {
                return new Membership(targetConfiguration.epoch(), voters, current.voters());
            }
        }
        if (isEveryVoterLive(current)) {
            return null;
        }
        List<Voter> voters = chooseVoters(current.getNodeIds(), current);
        return voters == null || voters.equals(current.voters())
                ? null
                : new Membership(current.epoch(), voters, current.voters());
    }

    private boolean isEveryVoterLive(Membership current) {
        for (Voter voter : current.voters()) {
            if (!voter.equals(leader.findInstanceAt(voter.nodeId(), 0))) {
                return false;
            }
        }
        return true;
    }

    /** Returns the voters for {@code nodeIds}, or null if a new node has not caught up or they would lack a live majority. */
    private @Nullable List<Voter> chooseVoters(List<String> nodeIds, Membership current) {
        List<Voter> voters = new ArrayList<>();
        for (String nodeId : nodeIds) {
            Voter voter = leader.findInstanceAt(nodeId, Math.max(catchUpIndex, replica.log.getMembershipIndex()));
            if (voter == null) {
                voter = current.voters().stream()
                        .filter(member -> member.nodeId().equals(nodeId))
                        .findFirst()
                        .orElse(null);
                if (voter == null) {
                    return null;
                }
                // A new owner may become the leader, and would start to time the absence afresh.
                boolean isAbsentFromMove =
                        !replica.isReachable(nodeId) && !current.getNodeIds().containsAll(nodeIds);
                if (isAbsentFromMove || replica.host.getPeerState(nodeId) == PeerState.DEMOTABLE) {
                    voter = new Voter(nodeId, Voter.DEMOTED);
                } else if (voter.isDemoted()) {
                    // Pacing ends when the quorum needs a voter, but a demoted one cannot be admitted without a quorum.
                    voter = Objects.requireNonNullElse(leader.findPacedInstance(nodeId), voter);
                }
            }
            voters.add(voter);
        }
        return new Membership(0, voters, List.of()).hasQuorum(leader::canVote) ? voters : null;
    }
}
