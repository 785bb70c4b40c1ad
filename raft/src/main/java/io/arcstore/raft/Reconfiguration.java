package io.arcstore.raft;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Steers the membership toward the goal. A move, the admission of a restarted replica and the demotion of a dead one
 * are all the same joint change, so each needs a majority of the old seats, in which a restarted node does not count.
 */
final class Reconfiguration {
    /** A replica has caught up once it holds what was committed about this long ago. */
    private static final long CATCH_UP_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final Replica replica;
    private final Leader leader;
    private long catchUpIndex;
    private long catchUpIndexNanos;

    Reconfiguration(Replica replica, Leader leader) {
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
        Goal goal = replica.getGoal();
        if (goal.epoch() > current.epoch()) {
            List<Voter> seats = chooseSeats(goal.owners(), current);
            if (seats != null) {
                return new Membership(goal.epoch(), seats, current.voters());
            }
        }
        if (isEverySeatLive(current)) {
            return null;
        }
        List<Voter> seats = chooseSeats(current.getNodeIds(), current);
        return seats == null || seats.equals(current.voters())
                ? null
                : new Membership(current.epoch(), seats, current.voters());
    }

    private boolean isEverySeatLive(Membership current) {
        for (Voter seat : current.voters()) {
            if (!seat.equals(leader.findInstanceAt(seat.nodeId(), 0))) {
                return false;
            }
        }
        return true;
    }

    /** Returns the seats for {@code nodeIds}, or null if a new node has not caught up or they would lack a live majority. */
    private @Nullable List<Voter> chooseSeats(List<String> nodeIds, Membership current) {
        List<Voter> seats = new ArrayList<>();
        for (String nodeId : nodeIds) {
            Voter seat = leader.findInstanceAt(nodeId, Math.max(catchUpIndex, replica.log.getMembershipIndex()));
            if (seat == null) {
                seat = current.voters().stream()
                        .filter(voter -> voter.nodeId().equals(nodeId))
                        .findFirst()
                        .orElse(null);
                if (seat == null) {
                    return null;
                }
                // A new owner may become the leader, and would start to time the absence afresh.
                boolean isAbsentFromMove =
                        !replica.isReachable(nodeId) && !current.getNodeIds().containsAll(nodeIds);
                if (isAbsentFromMove || replica.host.getPeerState(nodeId) == PeerState.DEMOTABLE) {
                    seat = new Voter(nodeId, Voter.VACANT);
                }
            }
            seats.add(seat);
        }
        return new Membership(0, seats, List.of()).hasQuorum(leader::canVote) ? seats : null;
    }
}
